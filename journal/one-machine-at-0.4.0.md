# One machine at 0.4.0

Five nodes and their client shared a virtual machine with 32 AMD EPYC cores and 128 GiB, without TLS. Each table had a machine of its own, so only figures within one compare.

## Three builds in turns

`bench/one_build.py LAUNCHER 60317 0.001 20000 50000` ran three times for each build, in turns. No tuning used that seed. Each run makes a new cluster, and goes down the table with that build's own commands, default rules and the admin's token.
Rates are measured for 10 s, and pacs.008 for 5. No approval was searched again. `13e33dce` is 0.4.0, `6998cc44` is 0.3.0, and `396b2e0` the first version that worked. The host took 0.35 of a core in the first run of `396b2e0`, and under 0.1 in all others.

| Way in | | `13e33dce` | `6998cc44` | `396b2e0` |
| --- | --- | --- | --- | --- |
| `up` | s | 17.3, 13.9, 14.1 | 13.8, 12.0, 11.8 | 7.2, 7.2, 6.7 |
| `import` of 1.5 million transfers and their accounts | s | 15.3, 13.7, 13.1 | 13.1, 13.1, 12.4 | 14.1, 15.1, 12.9 |
| Single JSON, 20,000 a second | p50 ms | 20, 20, 20 | 20, 20, 20 | **1,075**, 32, 30 |
| | p99 ms | 55, 42, 40 | 40, 39, 39 | **8,749**, 83, 58 |
| | Timeouts, % | 0.000 | 0.000 | **5.8**, 0.015, 0.000 |
| | The nodes' cores | 10.6, 10.0, 10.0 | 10.2, 8.9, 9.8 | **20.3**, 20.0, 19.7 |
| NDJSON of 100, 20,000 a second | p50 ms | 40, 42, 39 | 38, 39, 38 | 46, 48, 46 |
| | p99 ms | 78, 66, 62 | 56, 58, 56 | 78, 82, 76 |
| | Timeouts, % | 0.001, 0.001, 0.000 | 0.000 | 0.000 |
| | The nodes' cores | 7.9, 11.2, 8.3 | 7.0, 7.9, 6.8 | 16.6, 14.7, 14.3 |
| pacs.008 of 1, 2,000 a second | p50 ms | 18, 17, 18 | 16, 18, 16 | 25, 24, 24 |
| | p99 ms | 39, 38, 40 | 37, 40, 37 | 148, 120, 94 |
| | Timeouts of 10,000 | 0 | 0 | 29, 0, 5 |
| pacs.008 of 100, 2,000 a second | p50 ms | 41, 39, 42 | 38, 40, 38 | 32, 28, 27 |
| | p99 ms, with no timeout | 64, 62, 61 | 51, 59, 59 | 48, 46, 41 |
| `submit` of 50,000, by the Java client | s | 5.3, 4.7, 5.8 | 6.6, 8.2, 7.3 | 16.7, 16.3, 15.4 |
| | Timeouts | 9, 0, 0 | 0 | 0 |
| Single JSON, 50,000 a second, reached in 15 s | p50 ms | **45**, 38, 43 | 41, 39, 36 | Collapsed in all three |
| | p99 ms | **1,106**, 70, 85 | 85, 74, 65 | |
| | Timeouts, % | **0.090**, 0.000, 0.002 | 0.001, 0.001, 0.000 | |
| | The nodes' cores | **21.0**, 18.1, 20.9 | 18.8, 17.6, 15.7 | |

The bold runs missed, with 331,583 refusals for `396b2e0` and 5,171 for `13e33dce`. No plant got a wrong answer.

**On one machine 0.4.0 is no faster than 0.3.0, and by the medians takes a fifth more processor time at 50,000 a second.** Only `submit` is quicker. It runs more checks. These clusters were also about two minutes old, so their compilers count. We did not profile the difference.

## Ten minutes

`13e33dce` loaded scale 0.05 from the new seed 92861 in 178 s, and was restarted. It then ran `bench --banks --rate 45000 --warm-up 60 --approvals 10` once. **It sustained 45,000 a second. The target of 80,000 is missed.**

| p50 ms | p99 ms | Timeouts | Refused | Slowest alert | Cores, with the client | Taken by the host |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 37 | 68 | 0.002% | 0 | 0.7 s | About 19 | 0.05 of a core |

No answer was wrong among 109,437 plants, the evidence of 4,769 alerts, 10 approvals that were searched again (9 exhaustively), and 199 that were judged for `pass_through`.
We had time for one run, and chose 45,000 since 50,000 had missed once above. So **45,000 is not shown to be the highest**, and 0.2.0's 50,000 was not tried again.

## The Kafka bridge

**30,000 a second with real nodes is still not measured.** Four runs of `BridgeBenchmark` hung before the bridge had started. We gave it a relative class path, and its broker runs in another folder, so that never found its classes.
A small trial had hung the same way, and we had wrongly blamed a busy machine. In one run with the right path the host took 11 cores, and it gave no result.

## Flags, and checkpoints

`bench/ramp 7741 0.003 100000 100` ran twice for each setting, in turns, on a build just before `13e33dce`. **We kept nothing.**

| Setting | Knee, thousands a second | At 49,000, µs: all; the optimising compiler | In time in the 6 s after the fall's first, thousands a second | Taken by the host over the run, core-seconds |
| --- | --- | --- | --- | --- |
| As it is | 57.4, 61.1 | 385, 364; 43, 30 | 19, 48 | 14, 70 |
| `-XX:Tier3DelayOn=100000` | 59.0, 63.8 | 351, 337; 20, 23 | 47, 56 | 11, 3 |
| Checkpoints ten times as rare | 52.3, 48.4 | 386, 385; 41, 47 | 23, 23 | 55, 19 |

- **The flag is the next thing to try.** The compilers took less under load, and the falls were shallower. But the knees overlap, its runs had the quietest host, and we did not time a cold step or a machine of four cores.
- Without checkpoints the cluster fell too, so a fall does not need them. But the host took 2 to 5 cores in the second before both of those falls. So we still cannot say whether checkpoints set the knee on a quiet host.
- An earlier series also tried a touched heap, less inlining, four check loops and the parallel collector. Its host took 4 to 7 cores throughout, and the unchanged build's knees were 36,600 and 6,500. It shows nothing.
