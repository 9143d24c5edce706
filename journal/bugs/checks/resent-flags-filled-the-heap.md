# Resending an unchanged list of mules filled every heap

**Found by** an independent tester (a model) of aging. After 110 sendings of 20,000 flags, nodes of 384 MiB refused everything, also after a restart.

**Cause.** The account table took an entry for each version of a flag, and a start loaded them all again.

**Fix.** The table keeps only changes, of all three flags. Versions load newest first, and the oldest of equal ones must stay, so the loader holds a page's last version back until it has seen the next.
The shards keep every version. The format of the stored table rose to 6, so an upgraded node neither reads nor copies a swollen one.

**Tests.** `RepeatedFlagsTest`: a table of 1,525 bytes grew to 547,935 before.

**Cost.** At the upgrade, a node builds its table and filter from the shards, or copies an upgraded peer's.

**Left.** A flag that is really removed and set again still takes an entry each time. Loading still scans every version on the shards.
