# A replaced segment was closed before the node noticed

**Found by** an independent reviewer (a model) of [the fix for replaced segments](a-segment-was-replaced-under-a-running-node.md), by reading it.

**Cause.** `ReadBack` trusted the name of a closed segment. If Ratis closed a replaced one within about 2 s, the copy got a name that claimed the missing entries, and the member ran on.

**Fix.** Each segment that is closed after the start is read to its end once. Two rules spare a member that need not end:

- A look that passes a further segment is no miss, since a busy log may rename its newest file during every look.
- A closed segment lacks entries only if they stop at zeros or at the file's end. Anything else is rot, which the scrub mends while the node runs.

**Left.** A copy that ends in the middle of an entry, and is closed within those 2 s, counts as rot too.

**Test.** `BadDisksTest.aMemberStopsWhenOneOfItsSegmentsIsReplaced`, whose two cases with later segments fail without the fix.

**Cost.** Every byte of the log is now read back once from the page cache, on the keeper's thread. We did not measure it.
