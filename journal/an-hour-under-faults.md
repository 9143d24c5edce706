# An hour under faults

This run is older than release 0.1.0, and has not been repeated. It asked whether a retention keeps disk and memory level, and what each fault costs.

The figures are from one run of [`bench/soak`](figures-of-the-manual.md#an-hour-under-faults) on five machines, at `63fd7b5` with seed 1 and TLS. Five AMD EPYC virtual machines each ran a node with four
processors and a heap of 1 GiB. Node 0 was never restarted, and its machine had four more cores for the client and the commands. The cluster
loaded 1.5 million transfers of history, and then took 3,000 a second for an hour. The [retention](../docs/operations.md#keep-disks-from-filling) kept edges for 5 minutes and records for 10.

![Disk, memory and latency over the hour](img/soak.png)

| median | minutes 20 to 40 | minutes 40 to 60 |
| --- | --- | --- |
| Files of node 0 | 219 MB | 220 MB |
| Of those, edges; facts | 51; 153 MB | 51; 155 MB |
| Resident memory of node 0, without mapped files | 2,048 MB | 2,102 MB |
| Each second's p50; p99 | 43; 71 ms | 47; 74 ms |

The p50 was about 36 ms until minute 27. From then on the hypervisor took more time from most of the machines, which may be why it rose.

A fault lasts from its start until 2 s after all nodes are ready again.

| during | times | seconds | decided | timeouts | refusals |
| --- | ---: | ---: | ---: | ---: | ---: |
| Calm | | 2,580 | 7,737,444 | 560 | 0 |
| A backup | 4 | 107 | 320,939 | 37 | 0 |
| An audit | 3 | 254 | 762,063 | 1,604 | 0 |
| A gentle stop, once of the leader | 3 | 115 | 344,954 | 9 | 752 |
| A freeze | 3 | 23 | 69,037 | 6 | 0 |
| One node killed | 3 | 117 | 350,820 | 3 | 0 |
| Two killed | 3 | 141 | 422,928 | 95 | 0 |
| One killed and its disk emptied | 3 | 205 | 615,008 | 2,407 | 0 |
| The leader killed | 3 | 59 | 176,939 | 5,851 | 0 |

Timeouts came to 0.025 percent outside faults and 0.098 percent in all. All 10.8 million transfers were decided, with a p99 of 96 ms, and no alert
took over 2.7 s. All 38,268 planted cases got their answer, and `audit` passed each time and at the end. `bench` calls the run a miss, since it allows no refusal.

About 500 transfers timed out just after each audit ended. The cause is not known; the audit ran on the machine of node 0 and the client.
