# A full mule filter made every check dearer, for good

**Found by** a run at full size, and reproduced by an independent tester (a model) of aging, on nodes of 384 MiB.
After 60,000 payments to mules, an innocent check asked 10.8 questions instead of 2.8. After 200,000, it took 35 times the processor time. Neither a restart nor a retention helped.

**Cause.** Each transfer of a mule took entries. A full filter gave up all links beyond the neighbours, so every check listed its payee's. Later it made every mule a hub, and each check went through all their sketches.
Forgotten transfers never counted as stale.

**Fix.** A full filter goes on with [marks in Bloom filters](../../../docs/searches.md#mules), and only a check that meets one asks more. A neighbour's shard confirms a mark, by a probe for transfers with any mule.
A node of 0.2.0 would answer that probe with "none", so transfers are marked only from format 5 on. A filter is built anew when half of its transfers are forgotten, and when it has needless hubs from before the upgrade.

| On five real nodes, before and after the payments | Without the fix, by the tester | With it |
| --- | --- | --- |
| Questions for a check, 80,000 payments | 2.8, 10.8 | 2.8, 2.8 |
| Milliseconds for a check, 200,000 payments | 0.3, 9 to 11 | 0.36, 0.37 |
| Questions, 800,000 payments | Not run | 2.8, 2.8, and 2.8 after a restart |
| Milliseconds, 2 million payments | Not run | 0.36, 0.39 |

Those runs probe only innocent payees.

**What failed.** The comparison with brute force caught two mistakes in my first draft. The strong search ignored marks, so a strong path passed for weak.
And a pass read a name again each time that it reached it, so in dense worlds some checks did not end in time.

**Tests.** Two known bugs in `AgedFilterTest` now pass, beside new stories of a retention, an upgrade and a flood. `MuleOracleTest.agreesWhileFiltersOverflow` runs 400 seeded worlds whose filters fill at once.
I broke the code in eight ways, and those worlds caught six. `MarkedNeighboursTest` catches the other two.

**Cost.**

- A check of a marked neighbour asks its shard, where a kept transfer needed no question.
- A full filter goes on reading links, and does so at each transfer of a marked neighbour with a mule. Building one waits for those reads too. I did not time that.
- Each checkpoint stores the changed pages of the newest marks again.
- The files' format rose to 7, so an upgraded node builds or copies its filter.

**Left.** See [A mule filter for a year](../../a-mule-filter-for-a-year.md#what-remains).
