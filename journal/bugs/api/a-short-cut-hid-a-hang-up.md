# A cut of under a second hid a hang-up

**Found by** an independent tester (a model) of the fixes for [held-up changes](a-change-held-up-in-the-network.md).

**How it showed.** A follower read a flag's removal with no position, and was cut off for 0.6 s. The client gave up after 0.5 s, closed, and set the flag at another node. The removal was saved above it, 4 times of 4.

**Cause.** What a barrier of under a second brought was not held against the request. That exception dated from when a contradiction meant a refusal.

**Fix.** The exception is gone. Any contradiction that the node learns of after the request came needs a sign of life.

**Test.** `LateChangesTest.whenItsNodeWasCutOffBeforeItCouldBeOffered`. The sender in `aChangeThatFollowsItsOppositeIsSavedByANodeThatHadNotSeenThat` now answers when it is asked, as a real one does.

**Measured** with the tester's script on five nodes, in one run: 0 of 4 flags were removed.

**Cost.** One round trip for a change with no position that follows its opposite to a node that is behind.

## A sign of life counted for a second

**Found by** the developer (a model) of the fix above. If the link failed again just after a sign of life, and the sender gave up and corrected within that second, the old change was saved.
Two more holes of the kind showed in reading. A new connection passed for proof that its request was new, though a broken link can hold up the end of the handshake too.
And what an action's reads or a request's earlier parts let pass was never held against it.

**Cause.** Proof that the sender was there was kept as a time, and trusted for a while after it.

**Fix.** It is kept as a position (`Author.Watch`): the one that the node had reached *before* it asked, or before it sent the connection's last answer. The change is saved above nothing
that contradicts it beyond that position, exactly as if its sender had named it. Only a new sign of life moves the position. The first request of a connection is always asked.

That alone starves: a sign takes up to 40 ms, in which newer changes land, and HTTP/1 has seven bytes to ask with. So a contradicted change puts its wishes in the log, and all nodes let those that
contradict each other go in that order (`Turns`). A turn ends when its change is offered, or after a second. The ledger keeps nothing of it, and no safety rests on it.

| Other design | Why not |
| --- | --- |
| Answer a contradicted change as if it had been saved just before the other | It has no such position, and the other may have been acknowledged before it was sent |
| Let it pass changes that had reached their nodes before its sign of life | Those that come later still starve it |
| Ask on a new connection only if the last minute has a contradiction | Each such request would read the whole minute's changes on the `front` loop |

**Tests.** In `LateChangesTest`: `whenItsSenderGivesUpJustAfterASignOfLife`, `whenItsSenderGivesUpBeforeItIsHandedOver` and `manyWhoChangeOneThingAtOnceAreAllSavedWithFewSignsOfLife`.
`HangUpTest.aChangeThatMayBeOldIsSavedOnlyIfItsSenderShowsASignOfLife` has a new connection too.

**Measured** on five nodes in a network namespace, on six cores of a busy machine. One run each.

| | Before | Now |
| --- | --- | --- |
| Newer flags removed when the link fails again after a sign of life | 4 of 4 | 0 of 4 |
| Newer flags removed when the handshake is held up | 4 of 4 | 0 of 4 |
| 20 senders on HTTP/1.1 each give one account ten customers | 2.7 s, all saved | 11.7 s, all saved |
| Median of 200 changes, each on a new connection | 33 ms | 34 ms |

**Cost.** A round trip for a change with no position that is its connection's first request, or uses HTTP/2. Two more small entries for a contested change. A change can wait a second behind one whose sender or node is gone, and 4 s behind many.

**A bug in the turns.** An independent tester (a model) of this fix killed a node with 54 changes of one row in line. Each place took its own second to end, so that row got 429 on every node for 53 s.
Now a place also ends 4 s after it joined, and a change that still waits there goes out of turn. Ending all of a node's places with its first would be quicker, but one slow sender would then cost its neighbours their turns.
`LateChangesTest.thePlacesOfADeadNodeKeepNobodyFromChangingTheSameThing` shows it.
A new kind of proposal, in format 6.
