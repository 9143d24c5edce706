# The other targets at full size

## The first questions for many machines

Five rows of the targets have never been measured at full size. Each depends on machines that have their own disks, memory and links, and on nodes that hold 136 million transfers each.

1. What does the loss of the **leader's** site cost, and its return after the log has grown for a quarter of an hour?
2. What share of the rate is left at 16 bytes a copy, when each node has a disk to itself?
3. Does an upgrade of 38 nodes under load refuse or time out anything?
4. How long does an empty disk take under load?
5. Do 33 graph nodes carry half as much again as 16? A quarter of the data fits both.
