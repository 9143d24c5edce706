# Long reads

## The problem

`/v1/report` gave up after 15 s, which was a few hundred thousand stops. A day at peak has 1.2 million, so the console's page failed on the span that it opens with.
After a start, `/v1/waiting` has to pass all of a bank's resolved stops once. One query could look at 300,000 before it looked at the time, so it was given up after 8 s, with the false cause that no copy had answered.

## Where the time goes

A flight record of one node during a report had 145 samples of the query loop. 90 were reads of a stop's transfer, row number and row, each of which unpacks a block. Real stops are one row in 2,000, so a cache of blocks would have helped only the benchmark.
The node that is asked does most of the work, at 94 percent of a core against 36 on two others. It probably prefers its own copies, of which it has three in five.

| Option | Verdict |
| --- | --- |
| Sums by day, kept as cases close | The cure for weeks, but a new format |
| The amount and the row in the list of stops | It would spare every block, but changes stored bytes, and the writer would look up each timeout's transfer |
| Sums by shard and hour, in memory | An hour of one shard has a few hundred stops over 40 banks, so the sums are hardly smaller than the stops |
| A partial report with a cursor | A client that misses the mark shows too little money |
| An empty page with a later cursor, for `/v1/waiting` | An empty page means that nothing waits |
| Keep the resolved stretches in a file | It would bound the first search. But a wrong stretch would then hide a waiting payment across restarts, and a moved shard begins cold all the same. Not built |
| **Go on while the caller waits, in short queries that take turns** | Taken. It ends at a hang-up, or after four minutes, which is less than a connection may be silent |
| **Read the row by the number that the list has, and only if the transfer may count** | Taken. Two blocks for a stop, and one for a resolved one that is passed, where each took three |

## Figures

Five nodes with heaps of 1 GiB shared six cores with other work, on a machine at a load of about 200. They had 1.2 million held payments, and outcomes had ended the first 596,000 of one bank. Each run began with a restart, old and new in turns.

| | Old | New |
| --- | --- | --- |
| The bank's first page | 503 two, four and four times, then 200 after 34, 56 and 53 s in all | 200 after 9.9, 15.6 and 20.2 s |
| The query loops' processor time for it | 46, 50 and 47 s | 12, 18 and 16 s |
| The day's report | 400 after 15 s (two tries, in one run) | Exact, after 52, 68 and 67 s |
| The feed of alerts meanwhile: median, and worst | | 0.29 to 0.43 s, and 1.05 s |

Those runs were before the turns. With them, and 20 reports at once on one node, twelve reads of the feed took 0.18 to 0.6 s. After all 20 hung up, the loop was idle within 12 s. The console showed the day after 58 s.

**We had left a report's first round out of the turns.** With 60,000 stops and 100 reports at once, a read of the feed got 503 after 8 s. With that round in turn, on four cores, the slowest took 2.9 s. Each was tried once.

## What is left

The first round of `/v1/waiting/total` takes no turn, so that the overview does not queue behind reports. A hundred of those at once still got a feed 503. Reads need shares by token, as transfers have.

Both still cost what they read. A week at peak gets 400 on so small a cluster, and a bank with months of resolved stops needs several calls after a start.
