# Shedding that ends

Once [full size](sixty-thousand.md#full-size) had begun to shed load, it never stopped. One client's share fell from 20,000 a second to 9,000, while the median stayed at 60 to 70 ms.
The limits were steered to a latency that less load did not bring, and ended at their floor: 30 ms of the best rate, on a cluster whose answers take twice that. They now always leave room for the rate that the cluster has proven.
