# One rotten segment made six members wait for a dead one (mended)

**Found by** an independent tester (a model) of the log, on real nodes.

**How it shows.** After a power cut one machine stays dead, and another has a rotten segment that the rest have trimmed. The log waits until `nodes lost`. With an empty disk it would not.

**Cause.** The damaged member waited for the dead one, which might have had the segment, and answered no guard meanwhile. So the other four heard only four of six.

**Fix.** Once nobody in reach can mend it, it answers as an empty disk, and keeps its files. The others go on, and it gives its log up when a majority runs without it.
Answering so from the first moment would have been simpler. But a log that can be mended in a second would then count as one of the two bad disks.

**Test.** The log's `BadDisksTest.fourOfSixDoNotWaitWithOneWhoseRottenSegmentOnlyTheDeadSixthMayHave`.
