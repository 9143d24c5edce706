# A node that gave up its seat kept its whole log for good

**Found by** reading how a lent seat goes back, and shown by `LongTrimTest`.

**Cause.** A member trimmed only once it had applied the entry at the trim point. A former member gets no more entries, so it never did.
That cost little while seats moved with a short log. But a seat that is lent while a site is away goes back as soon as the site's members have caught up, which can be before the first trim.
The graph node that had it then kept the log of the whole outage, and would have gone on refusing if that had nearly filled its disk.

**Fix.** Once a leader has told it that it has no seat, a node trims up to the trim point or to its own last entry but one, whichever is lower.
It keeps its vote, its last entry and the seats, on which the guard relies. Deleting the folder would have made it an empty disk.
