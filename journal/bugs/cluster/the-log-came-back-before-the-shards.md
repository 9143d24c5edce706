# After three nodes were killed, the log came back before the shards

**Found by** the promise check: one run of `promises/run long` had 211 alerts over 5 s late, some after more than 9 s. An independent tester (a model) later saw survivors answer `/readyz` with 200 seconds before any transfer was decided.
A developer (a model) reproduced it, by killing all three holders of some shards just after an import.

**Cause.** A node takes its seat in the log before it has loaded its stores and replayed. So the two survivors were in touch again, said that they were ready, and took transfers until one had been unannounced for 1.25 s.
Those whose id lay on a survivor's shard got 200 with `timeout`. But nothing could be announced or checked until one of the three had replayed, which has no bound.
In the traced run the log was back after 8 s, and the first copy after 32.

It needs three nodes that share a shard, which half of all choices among five do, and enough to replay. The earlier stories in the simulator had too little to replay.

**Fix.** A node that has been unready takes transfers, and tells clients that it is ready, only once it or a node that it hears reaches every shard. A copy now counts for that only once its node says that it can answer for it. Before, any sign of life did.
Admins and analysts are not refused, so `nodes lost` works meanwhile. A node that has stayed ready [still does so](a-ready-node-that-shows-no-alert.md), and a stall refuses no sooner than it did.

**On five real nodes**, on six cores of a machine whose load was about 100 on 32, with 520 transfers a second. Times are from the start of the three, and delays from the first 200.

| | Before the kill | Survivors ready, s | First 200, s | Slowest alert, s | Over 5 s |
| --- | --- | ---: | ---: | ---: | ---: |
| As it was, four kills on a quieter machine | Nothing | 7 to 9 | 8 to 11 | 0.4 to 3.7 | none |
| As it was | 2 million rows imported | 8 | 11 | 22.0 | 242 |
| As it was | The same | 13 | 22 | 1.2 | none |
| **Now** | The same | 21 | 21 | 0.6 | none |
| **Now** | The same | 23 | 24 | 0.3 | none |

Four *kill three* faults of the promise check, after a flood, did not show it on the old code. The first run's record was not at hand, so that it had this cause is an inference.

**Test.** `ReturnFromAnOutageTest`. The alert took 11.9 s.

**Cost.** Until a copy of each shard is back, the survivors give 429 where they gave 200 with `timeout`, 202 or 504 for 1.25 s. If a shard's three copies never return, no node becomes ready after a start.
