# A node that had been cut off saved a transfer a second time

**Found by** an independent tester (a model) of the core, on five real nodes.

**How it showed.** Under a retention of 15 s, a bank got 504 from a node that was cut off, and its row from another. The cut ended 20 s later.
The feed then had the id twice, with two decisions and two alerts, though nobody had sent anything.

**Cause.** A node offered each batch until the log showed it, however long that took. By then the retention had freed the id.
Changes had been given a life for the same reason, but transfers had not: a second copy is harmless while the first is remembered.

**Fix.** From 5 s after their deadline, a node sends an empty batch in the place of its transfers. Their senders have had 504 by then.
The empty batch has the same number, so the sender's order has no gap, and the log takes whichever of the two it gets first.

| Other design | Why not |
| --- | --- |
| A position in each batch, which the ledger holds against its cutoff | It would also catch bytes that lay in a socket. But it changes the format of the log's most frequent entry, and a node that is behind would lose new transfers. Built later, see below |
| Drop the batch | The sender's later batches would be out of turn for ever |
| A life that follows `records` | One rule for all clusters is tested by every long cut |

**The fix's own bug.** An independent tester (a model) of this fix cut a node off for about 5.5 s in the middle of `submit`. The lines under way lapsed, those that waited behind them were saved, and the resend put the earlier ones last.
Rings without `time` were then missed. We had thought of each batch alone. Now all of a node's transfers that are out lapse together, and the waiting lines of their requests are refused.

**What lay in a socket.** That tester then froze the member through which a node [reached the leader](a-bridged-partition-timed-out.md). When it woke, it passed the old batch on, in 5 of 5 runs on seven nodes.
A member that has stood still for 1.5 s now passes nothing on until it has run for a second. A frozen leader, and a bank's request to a frozen node, gave one row in that tester's runs.

**What lay in the network.** The first test below later failed in the simulator, with the second copy just as the cut was mended.
A simulated cut holds its first frames in half of all cases, as a connection does that outlives it, and the batch had left before it lapsed. The test had passed by that draw, which unrelated changes moved.
No rule of the sender can reach such bytes, so the log now judges too. From format 7, every batch of transfers cites its node's last position, in the field that format 5 made for look-ups.
The ledger gives the batch up if a later position is both forgotten and over 5 s old. The second condition keeps a short retention from refusing prompt transfers.
It costs up to 10 bytes a batch, by the layout; the speed was not measured. Until `upgrade --finish`, only the earlier defences hold.

**Tests.** `RetentionTest.aNodeThatWasCutOffForLongerDoesNotSaveAgainWhatItWasGivenBefore`, `LargeRequestsTest.noLineIsSavedBehindOneThatWasGivenUpInACut`, and `DetoursTest.aMemberThatWakesPassesOnNoTransferThatARetentionHasForgottenMeanwhile`.

**Cost.** After an outage of over 5 s, a transfer that got 504 and was never sent again is now mostly not saved. Before, it mostly was. Neither is promised.
