# After a site is declared lost, another holds three seats (no cure exists)

**Found by** a reader of the journal (a model), who missed it among the guarantees' limits.

**How it shows.** One of three sites is declared lost. Its seats move, so one of the two that are left has three of five. Losing that site too ends the log, and may lose saved transfers.

**Why it stays.** If two sites could each go on alone, a cut between them would make two histories. So with any seats, the loss of one of the two ends the log.

| Seats | Outlasts two dead nodes | Outlasts the loss of |
| --- | --- | --- |
| 3 and 2 | Yes | The smaller site |
| 2 and 2 | No | Neither |
| 3 and 3 | Yes | Neither |

With even seats the surviving site's disks would hold every entry, but no majority could serve them, and the way back would be a restore all the same. The seats spread again as soon as a third site has a node. The guarantees now name the limit.
