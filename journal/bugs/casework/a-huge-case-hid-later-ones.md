# A huge open case hid the later cases of its shard

**Found by** the developer (a model) who mended [the same for closed alerts](closed-alerts-hid-open-cases.md), by reading.

**How it showed.** Behind open cases with over 240,000 alerts in all, a queue lacked the other cases however often it was asked. So did `oldest` and `newest` behind as many alerts that failed their filter.

**Cause.** Only closed alerts were remembered as passed. Each query spent its budget on the same open ones.

**Fix.** A copy remembers, for each of its last 16 filters, every stretch at which no case stands. Those also hold the alerts that fail the filter, and those behind the alert that their case is listed for.
Before each scan it checks that each such alert is still open and kept, since a retention can end it with no action on the case. Every alert that needs no look-up counts as a tenth of a step.

**Cost.** A question reads the history of each case that its stretches rest on, 1,000 at most. A new filter of `oldest` or `newest` walks over the closed alerts anew.

**Tests.** In `QueuesTest`: `openCasesOfAnySizeHideNoOtherAndAreWalkedOverOnlyOnce`. `whatIsRememberedAsClosedHidesNothingThatIsOpenedLater` now also has filters and a moving cutoff.

**Still open.** The first query after a start gives up behind 240,000 closed cases or 2.4 million alerts, and says so (`theFirstQueryFindsACaseBehindAnyNumberOfClosedOnes`). The walk also begins anew when a case with over 10,000 open alerts is worked, or loses its listed alert to a retention.
We did not build either cure. A stored index of open cases would need facts that are rewritten. Walking all queues at each start would read every strong alert on every node, just when it is slowest.
