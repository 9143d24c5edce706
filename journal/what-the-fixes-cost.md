# What the fixes cost the main job

**Question.** Some of the fixes of [bugs](bugs/README.md) lie on every transfer's path: a ref in each probe and slice, a walk over each request's headers, the client's handler for signs of life,
stricter names and IBANs, the median of clocks and one more proposal in each entry, and a term in each span of the feed. Do they show?

**Method.** `bench/costs 9307 0.003` on a virtual machine with 32 AMD EPYC cores that ran nothing else: five nodes and the client, `fd837d6` and `9def077` in turns, three times each. The runs are in their order.

| | `fd837d6` | `9def077` |
| --- | --- | --- |
| Cores at 15,000 a second | 6.94, 6.14, 6.78 | 6.86, 6.68, 6.41 |
| Cores at 3,000 a second | 3.27, 3.17, 3.44 | 3.25, 3.44, 3.31 |
| p99 ms at 15,000 | 48.1, 46.6, 45.5 | 47.0, 46.2, 46.4 |
| p99 ms at 3,000 | 40.4, 40.3, 41.2 | 40.6, 41.1, 41.1 |
| Processor seconds of the whole run, with its start and import | 1,371, 1,256, 1,257 | 1,348, 1,357, 1,289 |

No run had a timeout, a refusal or a wrong answer. Every median of the new code lies inside the old code's range. The whole run's median is 7 percent higher, which three runs cannot tell from noise.

**Later fixes** added a stored reference for each check's partial verdict, a comparison for each request and a check for each entry against late changes, a stricter window at the door, and a
scan of unusual account ids. The same method gave this for `f522d12`:

| | `fd837d6` | `f522d12` |
| --- | --- | --- |
| Cores at 15,000 a second | 7.20, 8.81, 7.70 | 7.05, 7.01, 7.39 |
| Cores at 3,000 a second | 3.77, 4.04, 3.79 | 3.35, 3.52, 3.46 |
| p99 ms at 15,000 | 51.7, 58.9, 47.0 | 46.4, 45.5, 47.5 |
| p99 ms at 3,000 | 41.9, 42.1, 42.2 | 40.7, 41.2, 41.3 |
| Processor seconds of the whole run | 1,489, 1,328, 1,363 | 1,369, 1,342, 1,396 |

That is no gain: the old code's first two runs waited 53 and 65 s for the host's processors, and all others under 5 s. Its second had 0.001 percent timeouts. No other run had any, and none had a refusal or a wrong answer.

**Still later** came a longer probe, a comparison for each edge of a slice, checks that begin by their deadline, a choice of routes to the leader, and one more optional field in each transfer. For `5d4070e`:

| | `fd837d6` | `5d4070e` |
| --- | --- | --- |
| Cores at 15,000 a second | 7.82, 7.13, 6.58 | 7.85, 6.46, 7.24 |
| Cores at 3,000 a second | 3.70, 3.58, 3.17 | 4.21, 3.18, 3.59 |
| p99 ms at 15,000 | 52.8, 47.4, 46.6 | 48.1, 46.0, 47.4 |
| p99 ms at 3,000 | 42.3, 41.4, 40.8 | 42.4, 41.0, 41.7 |
| Processor seconds of the whole run | 1,452, 1,364, 1,228 | 1,443, 1,309, 1,347 |

Every median of the new code lies inside the old code's range. Its worst run, with 4.21 cores, waited 19 s for the host's processors. No run had a timeout, a refusal or a wrong answer.

**Then** came a life for each offer of transfers, a guard on relays, and caches that follow the heap. For `a6ec2d2e`:

| | `fd837d6` | `a6ec2d2e` |
| --- | --- | --- |
| Cores at 15,000 a second | 6.44, 8.12, 6.79 | 6.67, 6.60, 6.44 |
| Cores at 3,000 a second | 3.38, 3.43, 3.55 | 3.25, 3.19, 3.41 |
| p99 ms at 15,000 | 49.0, 48.4, 46.2 | 46.0, 45.9, 46.1 |
| p99 ms at 3,000 | 41.1, 41.3, 42.1 | 41.2, 40.6, 41.3 |
| Processor seconds of the whole run | 1,381, 1,340, 1,290 | 1,385, 1,342, 1,343 |

No cost shows. No run had a timeout, a refusal or a wrong answer.

**Last** came one account for hubs and filters, a fixed order for taking checks over, and a test of whether a copy stands still. For `93fa53cb`:

| | `fd837d6` | `93fa53cb` |
| --- | --- | --- |
| Cores at 15,000 a second | 7.44, 6.66, 6.81 | 8.25, 6.42, 7.19 |
| Cores at 3,000 a second | 3.73, 3.43, 3.51 | 3.80, 3.72, 3.84 |
| p99 ms at 15,000 | 48.3, 46.6, 46.1 | 48.9, 46.0, 47.0 |
| p99 ms at 3,000 | 41.8, 42.3, 42.0 | 41.9, 42.2, 42.3 |
| Processor seconds of the whole run | 1,508, 1,322, 1,281 | 1,476, 1,403, 1,356 |

At 15,000 a second the new median is 6 percent higher, and inside the old code's range. At 3,000 it is 8 percent higher, and each new run cost more than the old one before it, so about 0.3 cores may be a real cost.
The worst run waited 51 s for the host's processors, and had 0.001 percent timeouts. No other run had any, and none had a refusal or a wrong answer.

**Not measured:** each fix by itself, an overload, pacs.008, a cluster that was upgraded or restored and so looks up former names, and many machines.
