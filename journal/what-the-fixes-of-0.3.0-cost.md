# What the fixes of 0.3.0 cost

Several fixes lie on a transfer's path, and their own entries say that they were not timed. These runs time them together, so they cannot tell one from another.

## The ways in

`bench/ways_in.py`, one round at scale 0.002, on five nodes of one idle machine with 32 cores. 0.2.0 and `6f25782d` took turns, three times each.
That commit has the proof at a search's end, alerts in the ledger, the barrier before a UETR is looked up, and the mended transport. It lacks the marks of the mule filter, and the judging of unknown fields by their values.

| Request | Median in ms, 0.2.0 | With the fixes | p99 in ms, 0.2.0 | With the fixes |
| --- | --- | --- | --- | --- |
| NDJSON of 1 | 15, 16, 15 | 16, 15, 15 | 35, 35, 35 | 35, 35, 35 |
| pacs.008 of 1 | 16, 17, 16 | 17, 16, 16 | 35, 36, 36 | 37, 35, 36 |
| pacs.008 of 1, with a UETR | 20, 21, 20 | **24, 23, 23** | 39, 39, 37 | 41, 43, 40 |
| NDJSON of 100 | 37, 38, 37 | 38, 38, 38 | 47, 51, 50 | 49, 48, 47 |
| pacs.008 of 100 | 39, 40, 38 | 41, 39, 37 | 51, 48, 52 | 50, 58, 57 |
| pacs.008 of 100, with UETRs | 39, 40, 39 | 40, 39, 38 | 85, 62, 53 | 65, 91, 54 |

A single payment with a UETR takes about 3 ms longer, which fits its barrier. No other median moved by more than the runs differ.
The processor time of a whole run was 1,413, 1,329 and 1,368 s before, and 1,361, 1,379 and 1,408 s after.

## Processor time

`bench/costs 11 0.002 3000 15000`, on such a machine. 0.2.0 and `a5b5e765`, which has the marks and the judging of fields too, took turns, three times each. No run had a timeout or a wrong answer.

| | 0.2.0 | With the fixes |
| --- | --- | --- |
| The nodes' cores at 3,000 a second | 3.59, 2.99, 3.13 | 3.88, 4.35, 3.39 |
| At 15,000 a second | 6.59, 6.77, 7.15 | **7.89, 8.08, 7.38** |
| Median at 15,000, in ms | 18.0, 18.6, 19.1 | 20.0, 20.2, 18.9 |
| p99 at 15,000, in ms | 37.4, 37.9, 38.6 | 39.6, 39.3, 38.1 |
| Seconds that the machine waited for its host | 1.2, 3.6, 3.0 | 23.2, 8.6, 5.6 |

The median at the high rate is 17 percent higher, and every run with the fixes took more than every run without. The host was busier during those runs, so some of that may not be ours. We have not traced it to a fix.

The same command then timed `cf360f68` against `a91bbf73`, which adds the index of alerts by account, the ledger's recent UUIDs and the reading back of the log. Again no run had a timeout or a wrong answer.

| | Before | After |
| --- | --- | --- |
| The nodes' cores at 3,000 a second | 3.28, 3.07, 3.36 | 3.56, 3.82, 3.25 |
| At 15,000 a second | 6.81, 6.75, 7.64 | 7.60, 7.92, 6.69 |
| p99 at 15,000, in ms | 44.5, 37.6, 38.8 | 38.5, 39.7, 37.5 |

That median is 12 percent higher, but within the range of the runs before.

It then timed `fb3a680f` against `4f01bf34`, which adds the mended admission, the position of a batch's look-up, hubs that are read ahead, and the compilers' new priorities. No run had a wrong answer.

| | Before | After |
| --- | --- | --- |
| The nodes' cores at 3,000 a second | 4.44, 3.23, 3.40 | 3.70, 2.96, 3.49 |
| At 15,000 a second | 11.61, 6.94, 6.91 | 7.00, 7.50, 6.98 |
| p99 at 15,000, in ms | 106.0, 38.3, 38.1 | 37.8, 38.3, 37.7 |

That median is 1 percent higher. In the very first run the machine waited 1,161 s for its host, and only that run had timeouts.

## The fixes after the release

`bench/costs 8231 0.002 3000 15000` timed `6998cc44` against `c4571879`, in turns.

| | `6998cc44` | `c4571879` |
| --- | --- | --- |
| The nodes' cores at 3,000 a second | 3.70, 3.93, 3.77 | 3.44, 3.55, 4.03 |
| At 15,000 a second | 7.65, 7.72, 6.74 | 7.21, 7.24, 8.35 |
| p99 at 15,000, in ms | 42.0, 38.8, 37.6 | 38.3, 38.2, 39.8 |

All ranges overlap. But the later build scored fewer plants, because [a look-up let legs overtake each other](history-and-id-spaces.md#the-look-up-before-saving-lost-alerts).
