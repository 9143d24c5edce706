# A change that got 504 was saved however late, and undid newer ones

**Found by** independent testers (models) of resends and of connectors, on five real nodes with one follower cut off.

**How it showed.** A short retention that got 504 landed after its correction, and 60 of 60 acknowledged transfers were forgotten.
A late `reopen` undid a confirmation of fraud, which was then released. Late removals cleared newer mule flags, rules and countries.

**Cause.** After 5 s the node answered 504, but the batch stayed in its `Outbox`, and was saved whenever the node came back.

**Fix.** Every change and every imported chunk goes through `Amendments`, and carries a `Proviso`: the term, and the leader's monotonic
clock in the last entry that the node had seen, plus 3 s (10 s for a chunk). Past that, or in another term, the ledger lets the batch lapse.
The node says 504 only a second after that life has ended by its own clock. So whatever is sent after the 504 is dated past the bound, and the old
copy lies below it or has lapsed. No two clocks' readings are compared, only their rates. A batch that lapses while its sender still waits,
as at an election, is offered again.

A request can also wait in front of its node. So a barrier goes before the offer, and nothing is offered for a sender that has hung up
by then, or for a request that was read within a second of a long pause. The barrier also turns most 504s of a cut-off node into 429s.

| Other design | Why not |
| --- | --- |
| Replace the batch by an empty one before giving up | A copy that is already on the wire can still win |
| Lapse if any change was saved since the node's read | Needs no clock, but of all the analysts at work only one would succeed in each trip |
| The same for each key | Every key of every import would have to be in the ledger and its checkpoints |
| A bound on the log's index | An idle log hardly moves, so the bound would not have passed at the 504 |

**What this left.** A sender that stops waiting has no answer to order anything by, so a change that was already offered could land for up
to 3 s. [A later fix](a-change-held-up-in-the-network.md) closed that with the third design above, on hashes of one minute's keys.
A resend of a flag or a row is a new request, which nothing can tell from a new wish.

**Tests.** `LateChangesTest` and `HangUpTest`.

**Cost.** One more trip through the log for each change, and none for a transfer or a chunk. A new kind of proposal, in format 6. The batches of older
releases have no proviso, and replay as before. A node that wakes from a pause refuses changes for a second.
