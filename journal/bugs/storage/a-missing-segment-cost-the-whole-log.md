# A missing or emptied segment still cost a member its whole log

**Found by** the developer (a model) who [mended rotten segments](a-rotten-segment-cost-the-whole-log.md), as limits of that fix. The third case was a lead from reading it.

**How it showed.** A member set its log aside if a segment was missing, if the last one of a term had no sound entry, or if all five had rot somewhere in the same segment. With three such members the log ended, though every entry was on some disk.

**Cause.** A fetched entry was taken only if the member's own files told its term. And a member gave only the entries before its own first damage.

**Fix.** The request names the member's next sound entry. A log that has that entry agrees with it in all earlier ones (Raft, section 5.3), whatever their terms. A gap is filled one segment at a time, each with one term.
The entries after a file's last damage are found again by their term, index and checksum, and only if they run on to the file's end. A member uses its own too.

**A trap.** A gap may follow stale entries, if the trim point that replaced them was lost. Filling it would make them look committed. So for a gap the other log must also have the entry before it.

**Left.** An entry that is rotten on all five is lost to the log. Entries between two rotten places of one file are not used.

**Tests.** In the log's `BadDisksTest`: `threeMembersKeepTheirLogsThoughTheSegmentsOfTwoTermsAreGone`, `membersWithRotInDifferentEntriesOfTheSameSegmentMendEachOther` and `aGapAfterAnEntryThatNobodyElseHasIsNotFilled`.

**Cost.** Two fields in messages of format 5. An answer reads up to five segments instead of one. A start with a gap that cannot be filled takes 5 s longer.
