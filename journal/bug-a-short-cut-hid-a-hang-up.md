# A cut of under a second hid a hang-up

**Found by** an independent tester (a model) of the fixes for [held-up changes](bug-a-change-held-up-in-the-network.md).

**How it showed.** A follower read a flag's removal with no position, and was cut off for 0.6 s. The client gave up after 0.5 s, closed, and set the flag at another node. The removal was saved above it, 4 times of 4.

**Cause.** What a barrier of under a second brought was not held against the request. That exception dated from when a contradiction meant a refusal.

**Fix.** The exception is gone. Any contradiction that the node learns of after the request came needs a sign of life.

**Test.** `LateChangesTest.whenItsNodeWasCutOffBeforeItCouldBeOffered`. The sender in `aChangeThatFollowsItsOppositeIsSavedByANodeThatHadNotSeenThat` now answers when it is asked, as a real one does.

**Measured** with the tester's script on five nodes, in one run: 0 of 4 flags were removed.

**Cost.** One round trip for a change with no position that follows its opposite to a node that is behind.

**Still open.** A sign of life counts for a second. If the link fails again just after one, and the sender gives up and corrects within that second, the old change is saved.
Asking anew after each contradiction would refuse some of many who change one thing at once, since HTTP/1 has only seven bytes to ask with. We have not tried it.
`LateChangesTest.whenItsSenderGivesUpJustAfterASignOfLife` shows it, as a known bug.
