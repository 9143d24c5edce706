# `audit` judges again

**Problem.** `audit` held rows, alerts and cases against each other. A ring that was approved with no alert is consistent, so it printed "The promises hold". It timed nothing, and checked the evidence of 20,000 alerts.

## Missed findings

| Option | Sees | Misses |
| --- | --- | --- |
| The oracle, on transfers that are looked up by id | A fault in the nodes' search or edges | History, flags and links, which no feed lists |
| A backtest at each position | All that was saved, so a race, a stale cache or a false flag | A fault in the search that it shares |
| The oracle, on a backup | Both | Not built: it needs the whole cluster in one heap, and a backup is a change |

We took the first two, since each is blind where the other is not. Both take the newest rows: a ring needs its legs side by side, and a backtest builds a filter for each million positions.

The trap is a false alarm. A row is held to the window of its own time, which the feed of changes gives. Legs that have left the graph are left out, and then a reason that is not found again proves nothing.
Rows from before accounts were respelt are not judged, since two spellings that became one account can close a ring after the fact.

## Late alerts

The records have no time of saving, but a row is no older than that. "Over 5 s after its row" would fail every audit after a drill, since the promise runs from the return of service, and no record names an outage.
Rows that did not time out show service. So an alert is late if six seconds in a row before it each have one. On an idle cluster a slow search looks like an outage: such alerts are counted in the report, and do not fail it.

## Bounds

Each step has `--sample` items and `--time` seconds. The oracle's search has no bound and cannot be interrupted, so it runs on threads that are left behind. What was not finished is not counted, and the claim is then marked `partly`.

Tests: `AuditTest`. Every test on real nodes that ends in an audit now judges its rows again.
