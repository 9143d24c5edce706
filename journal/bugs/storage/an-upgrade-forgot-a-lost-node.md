# An upgrade forgot that a node had been declared lost

**Found by** an independent tester (a model) of the operator's tools. Four of five nodes were upgraded, and the log waited for the dead fifth until `nodes lost`. 40 s after the four were ready, 36 shards still had two copies, and none was moving.

**Cause.** A node that finds old spellings starts again inside its process. The operator's word was kept by a part that each start builds anew, so the rebuild waited for the usual ten minutes.
A node that sets damaged files aside starts again in the same way.

**Fix.** The process hands the word from one start to the next.

**Test.** `OldNamesIT.aMemberThatIsDeclaredLostBeforeTheRespellingIsReplacedWithoutAWait`.

**Cost.** None.
