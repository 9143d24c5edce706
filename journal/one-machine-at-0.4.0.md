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
