# A change that the network held up undid a newer one, though its sender did as the manual said

**Found by** an independent tester (a model) of changes that get no answer, with a client's link down for 10 s.

**How it showed.** The client timed out, closed its connection, waited 6 s and sent the opposite change to another node. When the link came back, the first change
was saved: 10 of 10 newer mule flags were removed, and a short retention landed above its correction and forgot 60 of 60 transfers.

**Cause.** After a plain close the kernel goes on sending. A change's life begins when its node reads it, and the close arrives too late to stop it.

**First try.** The Java client closes with a reset, which drops what is unsent. That left plain closes, proxies, clients that stay open, and the 3 s of an offer's life.

**Fix.** It has four parts.

1. The ledger keeps hashes of what the last minute's changes set, and to which value (`RecentChanges`). An offer lapses if a change since then gave one of its things another value. It is made again only after a sign of life, as in part 4. That closes the 3 s.
2. Every answer names a position, and a change may carry one. The node then holds it against all changes above that position, and answers 412. No clock is involved, and nobody has to wait before a correction.
   The Java client, and so every command, always sends it. The console's actions have `seen` already, or cannot be undone.
3. A shorter retention must carry it. So no client, however plain, can make the cluster forget by a late copy.
4. Without it, a node asks for a sign of life unless the connection's last answer is under a second old (`SignOfLife`). HTTP/2 has a ping. For HTTP/1 the node sends the `H` of `HTTP/1.1` ahead,
   and waits until the kernel has that acknowledged. A closed socket answers with a reset instead.

| Other design | Why not |
| --- | --- |
| A deadline in the cluster's time | A correction that is sent before the deadline can still be undone, and the client needs a round trip to learn the time |
| Refuse if any change at all lies above the position | One writer would succeed in each trip |
| Compare the retention with the value that was read | The correction sets just that value again |
| An unasked `100 Continue` | Some clients take it for the final answer |
| Always ask for a sign of life | A delayed acknowledgement can add 40 ms to each change of a loader that sends row by row |
| Hold a plain request against all that its node's barrier brought | That includes changes that were acknowledged before the request was sent. It was left out at first, which was [a bug](a-short-cut-hid-a-hang-up.md) |
| Answer 429 to a plain request that was contradicted while it was being saved | That was built first. An admin and an analyst who act on one account at once would be refused, the more often the higher the load |
| One window for all changes | An import of accounts would push out the flags, and fail every action. There are four |

**Measured** on five nodes in a network namespace, with the client's packets dropped for about 10 s, and ten changes of each sort. One run each.

| The held-up request | Newer flags removed before | Now |
| --- | --- | --- |
| HTTP/1.1 with no position, closed plainly | 10 | 0 |
| HTTP/2 with no position, closed plainly | 0, so this case proves nothing about the ping | 0 |
| With a position where there is one, left open | 10 | 0, all 412 |
| With no position, left open and still waiting | 10 | 10, all 200 |

Three short retentions that were held up with them forgot 60 of 60 transfers before, and none now. No TLS was in the path.
The Java client, left open behind a proxy that held its bytes for 10 s, got 412 for ten removals and a short retention, and nothing was lost.

**What cannot be closed.** Take a request with no position whose connection is alive when the node reads it: a proxy holds it, or its sender walked away without closing.
The node sees the same bytes, and the same answers to anything that it sends, as from a sender that wrote it this moment and waits. The second must be saved, since the calls for reference data and
rules need no header. So the first is saved too.
`HangUpTest.aChangeThatAProxyHeldUpUndoesNoNewerOne` shows it, as a known bug.

**Tests.** `LateChangesTest`, `RecentChangesTest`, `HangUpTest`, `DoubtTest`, and `StaleViewsIT.aShorterRetentionNeedsAPositionAndUndoesNoCorrectionAboveIt`.

**Cost.** A program that shortens a retention over HTTP must send the header. Each node hashes every row of reference data, and keeps up to 6 MiB in each of four windows, in memory and in checkpoints, for a minute.
Backups leave them out. A new Java client mostly sends its first change twice, since it knows no position yet. Of two plain requests that contradict each other at the same moment, one takes further trips.
A transfer's path gains one comparison of its route's name, and each entry one volatile write.
Importing a million accounts and a million flags took 13.9 and 7.6 s, and 12.3 and 6.7 s before: one run each, on different cores of a busy machine.
