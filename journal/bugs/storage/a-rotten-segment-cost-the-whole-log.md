# One rotten segment cost a member its whole log

**Found by** an independent tester (a model) of disks and recovery, and left open when the scrub learnt to mend segments.

**How it showed.** A member that met a rotten segment in a read stopped, and one that met it at a start moved its whole log aside. With two others down, the first ended the service. Three members with one bad block each, all in different segments, would have ended the log.

**Cause.** Only the scrub could fetch a segment, since it took the entries' terms from the running Ratis, which does not start on such damage.

**Fix.** A read that fails is put off, and the scrub takes its segment next. A start fetches before Ratis opens the files, and meanwhile answers others that do the same.
It takes the term from the segment's first or last entry, or from the entry after it. An entry of the same index and term is the same entry.

**Left.** The log is still moved aside if the others have trimmed the segment, and under format 4, whose nodes know no such request. [Three more cases](a-missing-segment-cost-the-whole-log.md) were mended later.

**Tests.** In the log's `BadDisksTest`: `membersThatAllStartWithARottenSegmentMendEachOther`, `theLastSegmentOfATermIsMendedThoughItsFirstEntryIsLost` and `aSegmentThatAReaderFailsOnIsMendedWhileOnlyThreeMembersRun`.

**Cost.** A start that cannot be helped takes 5 s longer. While fewer than two others answer it waits, as its guard would.
