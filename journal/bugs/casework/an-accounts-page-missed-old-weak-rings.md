# An account's page missed old weak rings

**Found by** the developer (a model) of [the first fix](an-accounts-page-lost-its-rings.md), who left it as a failing test.

**How it showed.** A weak ring that only passed through an account left its page once each shard had 1,000 newer alerts. So did a strong one through a transfer that the page no longer listed.

**Cause.** No index led from an account to an alert, since weak alerts are so many.

**Fix.** From format 5 on, the writer stores a key for each account that an alert names (`Mentions`). They are a new list in an old table, because a node of 0.2.0 could not be asked for a new table when a shard is copied.
They run in blocks of four million alerts, so that a retention's sweep can stop after the forgotten ones. We rejected paging back through the feed, which would read billions of alerts at full size.

**Cost.** About 6 percent more processor time by the medians, which is within the noise. Five nodes on 32 cores ran `bench --seed 11 --scale 0.002 --rate 15000 --warm-up 35 --seconds 20 --approvals 0 --banks --costs`, with and without it in turns:

| | Without | With |
| --- | --- | --- |
| The nodes' cores | 8.34, 6.75, 7.09 | 7.53, 7.54, 7.56 |
| Median, in ms | 19.7, 17.9, 18.0 | 19.0, 19.2, 19.4 |

Such short runs show neither the compactions nor the disk that a large index takes.

**Not closed.** Alerts from before `upgrade --finish` are not indexed. While any is kept, the page claims only the last 1,000 of each shard as searched.

**Tests.** In `OldAlertsTest`: `soIsAWeakOne` and `theLatestAreFoundAcrossTheWholeFeedAndOnlyIndexedAlertsCountAsSearched`.
