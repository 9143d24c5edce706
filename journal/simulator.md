# Testing a whole cluster from a seed

## The problem

The promises are about rare orders of events: a node dies between two writes while a shard moves and a leader changes. Real
processes reach few such orders in an hour and cannot repeat one. So the core touches the world only through `Machine`, and
the simulator runs five to nine real `Node`s on a fake one. `docs/developing.md` says how to use it.

## Choices

**A fake log, not Ratis.** Ratis starts its own threads. The fake runs no consensus. It keeps the one true list of committed
entries and commits only when a real log could have. Ratis and its guard are therefore not tested here at all.

**A witness inside the log.** Clients alone cannot say where an event with an unknown outcome landed, and the oracle needs
every position. So a witness reads each entry as it commits. It borrows the production `Ledger` to number the events, but works
out resends and decisions itself, and other checkers hold the numbering against what clients were told.

**Faults aimed at work in progress.** The first runs had up to six faults in their first four seconds, and 2,200 seeds found
nothing but mistakes in the simulator. A leader trims and moves shards only after three seconds in office, so most runs healed
before either happened. Now some runs are longer, a burst of requests comes just before a fault, and moves draw faults of
their own.

## The oracle's ring search

Measured on a made-up graph of a million transfers with nine hubs, the largest three with about 26,000 edges each way.

| Search | Result |
| --- | --- |
| Distances from both ends, then depth-first from one end | 2,000 transfers not done in 90 s on 4 threads |
| The same, short rings first | About 25 ms a transfer at a glance, with a long tail; 2,000 not done in 35 s |
| Each account's list scanned once a level | 2,000 still not done in 35 s |
| Depth-first at whichever end has fewer choices | 20,000 transfers in 40 s on 8 threads |

Two guesses that the breadth-first part was to blame were wrong. A stack dump showed the depth-first part, and the likely cause
was walks that leave a hub and must come back through it. Growing both ends claims that hub early.

## Bugs found

None gave a wrong answer or lost data. Each has a story that fails without its fix.

| Bug | Found by | Fix |
| --- | --- | --- |
| A wiped node began from the first entry of a seat that was old or had not trimmed, met a member that had, and wiped itself again, over and over. | A story that expected one wipe and saw five. Then 7 of 600 seeds, once a checker looked for it. | Read only from seats that have caught up, and ask all members for 300 ms before giving up the data. |
| If a new cluster lost its first entry, it never started: no node proposes before it has seen one. | Seed 12665; three more of 27,000 hung with the same message | A leader appends until an entry of its term gets through. |
| One stalled writer caused a timeout. A mule check waited for a question in the slow lane, which waited 100 ms at the stalled copy. | Seed 9877 | A first try moves as soon as its copy is known to lag. |
| Under ten times the capacity, a pause for want of headroom looked like calm, so each pause ended in a new burst. At a capacity of 2,000 a second, 126 transfers were decided in time in 4 s. | The overload story | Such refusals keep a node crowded. |

Seeds 306, 368, 4179, 6477, 9638 and 74535 were faults of the simulator. The last shows a real limit. A file was corrupt for 2.3 s
before anyone read it, two other disks were emptied meanwhile, and a shard was lost. Nothing scrubs files, so damage that is never
read counts as one of the two bad disks for as long as it lies there.

## Overload is still not met at its onset

Five nodes with a capacity of 4,000 transfers a second get 40,000 a second from idle. They let in about 6,000 in the first half
second, nearly all of which time out, because a calm node allows 1,000 under way. They then refuse almost everything for 1.5 s.
For another 1 to 1.5 s about a fifth of what they let in times out; the guess, not confirmed, is that one node's check loop still
has a backlog while the node calls itself prompt. After that timeouts are rare.

The story first asked for no timeout after 2 s at a capacity of 2,000. After seeing these numbers it was eased to 3 s at 4,000, which
was met on the story's seed but not on most others.

Commit cc79fc3 made the bound grow more readily, and the story failed: up to 1.6 percent of a half second's transfers timed out
long after the onset. Halving the bound when a tenth of the answers were late changed almost nothing. What helped was to grow only
slowly once answers pass 80 ms, and not to give a late answer's place to another transfer while a queue stands. These were tried
only in the simulator.

With the [steered bound](admission.md) the story is back at 2 s, which seeds 1 to 6 all meet at a capacity of 4,000. At 2,000 all six
still miss it: 21 to 215 transfers time out in the third second, and 0 to 17 in the fourth. The capacity stayed eased
until the [third design](admission.md#the-third-design), which brought it back to 2,000.

## The long search

Seeds 0 to 99,999 ran at commit 66b6a8a in 15 minutes on 8 threads of a busy machine (87 minutes of CPU). One failed: 74535, above.
`ThreeDisksHoldEachShard` came later, and ran in seeds 100,000 to 129,999 at commit cc79fc3, of which none failed.

## Breaking the code on purpose

Each line is one change to the production code, and how many of seeds 0 to 199 then failed.

| Promise | Breakage | Failed | First caught by |
| --- | --- | --- | --- |
| Saved | Acknowledge reference rows after 200 ms, saved or not | 54 | `AcknowledgedIsSaved` |
| Saved | Checkpoint without flushing the facts | 75 | `CopiesAgree`, the nodes' own invariants |
| Saved | Trim when one disk holds a shard | 5 | `ThreeDisksHoldEachShard` |
| Saved | Say "missing" without a barrier | 9 | `AcknowledgedIsSaved` |
| One row | Write a second row after a timeout | 133 | The fact store's rule of one value a key |
| One row | Approve at the deadline | 99 | `OneRightRow` |
| One row | Answer checks' questions before the notice | 200 | The edge store's invariant |
| One row | Report no voids | 200 | `AcknowledgedIsSaved`, `NoticesComeFirst` |
| Notices | Record an older notice in an alert | 200 | `NoticesComeFirst` |
| Notices | Show the committed position without a barrier | 46 | `NoticesComeFirst` |
| Alerts | Raise no alert after a timeout | 99 | `AlertsAreInTime` |
| Latency | Take over a check only after 4 s | 22 | `CalmIsPrompt` |
| Latency | Ignore a writer's lag | 7 | `CalmIsPrompt` |
| Refusals | Call an unknown outcome a refusal | 1 | `RefusedIsNotSaved` |
| Imports | Save a chunk again | 179 | `RefusedIsNotSaved` |
| Order | Let stamps follow the clock | 101 | `PositionsKeepOrder` |
| Order | Save a request's lines backwards | 163 | `PositionsKeepOrder` |
| Trimming | Never trim | 200 | The wait for the trim |
| Rebuilding | Skip transfers announced during a rebuild | 2 | `CopiesAgree` |
| Rebuilding | Skip those still unannounced at its end | 1 | `CopiesAgree` |
| Restarts | Take replies meant for an earlier start | 1 | An exception |

Trimming at one disk first failed only 1 seed, by a cluster that never came back, which is why `ThreeDisksHoldEachShard` exists.

Four breakages failed none of the 200: ending a move without waiting for the new copy's checkpoint, answering before a restart has
caught up, accepting a notice after a gap, and expiring nothing at a new term. The first two are gaps in the simulator: its rebuilds
take milliseconds, so the windows hardly open. The last two look guarded twice in the code, though that is not proven.

## Open

After the fixes to chunks and hand-overs, seeds 200,000 to 219,999 all passed. With disks counted as good from readiness, one of seeds 300,000 to
307,999 failed: in 303219 an alert was recorded 0.1 s after its transfer, but a reader on a node that had been cut off, and then frozen, had not
seen it 5 s after service returned.

Other reads on that node were answered meanwhile, and the stuck one ended a millisecond after a frozen peer woke. Only a question's first
try left a copy that was known to be away. Later tries went round all copies and waited at each: about 1 s at a dead node, and 2 s at one that
had lost the question and was answering others. Now every try leaves a copy that has been silent for 750 ms if another is prompt, or is repeated when that copy
comes back. At first any silence counted, which on a starved machine could resend every open question many times a second. Of the twelve runs of the story in `ReadsTest`, one failed before the change.

Seed 37 later failed by a fault of the simulator. Its last reads were the first to meet a file that it had corrupted, and it took the node's
restart for a missing answer. Such a read is now sent again.
The traces of seeds 520241 and 520250 showed the same. A node is excused only for giving no answer, never for saying that a record is missing.

## A leader whose own loop stood still

In seed 722905 the leader's front loop stalled for 3.6 s. Its log still answered the followers, so nobody replaced it, and an alert came late. A watchdog on
another loop now gives up the lead after half a second.

Seed 770718, on a draft that was not kept, showed a fault of the simulator that is still there: a slow sync can outlast its cure, and the cluster counts as calm meanwhile.

## The search after the hot path was rebuilt

On 85d2bd2, seeds 7,000,000 to 7,019,999 of `SeedsTest` all pass. One of seeds 7,001,000 to 7,001,999 of `RestoringTest` failed.

In 7001453 a backup held a transfer with no decision. Such a transfer has no owner and no deadline, so only `Takeover` checks it, a little over a
second after a node starts. Three nodes of the restored cluster were killed before then, and the check ran 1.2 s after they came back. `CalmIsPrompt`
already counted the cluster as calm, and a resend of that transfer waited 154 ms for its row, where 150 are allowed. Now a node takes over
at once the checks that were announced before it came up, and the seed is kept as a test.

On c6a77bb, with head starts, relays and the new rationing, seeds 8,000,000 to 8,099,999 all pass.
