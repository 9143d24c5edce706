# Only the ledger lifts the rule of sites

## The problem

No site may have three of the log's five seats, until an operator declares a whole site lost. In 0.3.0 each node stored that declaration by itself, and ended it only by hearing the lost node.
An independent tester (a model) lost 33 acknowledged transfers on nine real nodes, with no bad disk:

1. Site C is declared lost. Member N is down while C returns, so it keeps its declaration.
2. Later C is away. N leads, takes C for lost, and gives site A a third seat.
3. A is cut off, acknowledges transfers alone, and is lost.

[Storing the declaration](bugs/cluster/a-restart-forgot-a-lost-node.md) had caused it. We had written that a stale one "only moves copies and seats". Moving a seat is the harm.
No simulated story declared a whole site lost, and the checker would have refused even the rightful third seat.

## Options

Only the chosen one was built.

| Option | Outcome |
| --- | --- |
| Store nothing, as in 0.2.0 | A frozen or cut-off member misses the return just as well |
| Let the feed's item of a loss lift the rule, and add an item for its end | A node offers that item until the log has it, however late. If it alone was told, the stale word gets in that way |
| Refuse a declaration older than the last logged end | The same: a loss that was never logged has no end |
| Log a loss once three members hold the word | Needs no clock, but each status must carry a list, and a further argument about who has heard whom |
| Let the word age by the log's own time | A node that has just started knows only its checkpoint's time, and would drop a true word |
| **A list in the placement, which a leader fills from a fresh word and empties when it hears the node** | Chosen |

A placement counts only as the successor of the one it was made from. So the list needs no new proposal and no change to the ledger, and a leader with an old list can place nothing.
A node on the list counts as gone, so it gets no seat or copy before its loss has ended.

A word is *fresh* for a minute of the start that was told, and ends when the node is heard or the placement has it. The command exits with 0 only if every node runs or is declared lost, and then the log is back in seconds.
Within that minute a leader may still enter a site that came and went unseen. That is the operator's own command, a minute late, and `status` shows it.

## Format 5

Nodes of 0.3.0 cannot read the list. So there our nodes never lift the rule for a declaration: it only spares the wait for a silent node, as `--rebuild-after` would.
The cost is one empty seat while a site is lost in the middle of an upgrade. `nodes remove` of that site ends it, and `upgrade --finish` needs that anyway.
A leader that still runs 0.3.0 has the bug, and its followers cannot tell its third seat from a rightful one.

## The rest of the kind

We read each place where something that one node remembers decides a placement or a quorum.

| Memory | Danger | Now |
| --- | --- | --- |
| The declaration, in the trim point | It let the log be trimmed with a shard in one site | By the placement |
| The declaration, in `nodes remove` | A stale one for site C let a removal in site B end the rule | It excuses only the nodes of the declared site |
| The seats that a node last named to its log | A new leader got one second to catch up. A slower one moved seats to an old placement, perhaps one with a third seat | They carry the term of the last applied entry, and only the leader's own term counts |
| A lagging leader's placement | A trim, unlike a placement, names no version | It proposes nothing before it has applied an entry of its term |
| The guard's word on a spare | It ended when the member counted, which a spare never does. Weeks later the spare would take a seat with it | It ends once a leader says that the node has no seat |
| The guard's word on a waiting member | It outlived the node's return | It ends when that node asks or answers |
| Who keeps a parcel, failed offers of seats, landmarks | None: these add copies or waits | Unchanged |

The last five of the mended rows were found by reading. We staged no lost transfer for them.

## Results

| | 0.3.0 | Now |
| --- | --- | --- |
| The tester's story on nine real nodes: seats by site under N | Three in one | 2, 2 and 1 |
| Transfers that site A acknowledges alone | 33 | 0 |
| After A's loss | No service | Service at once, with every row |
| `LostSitesTest`: N was down, frozen, cut off or given an old disk, and was told with the others or alone | All give a third seat | None, in format 5 or 6 |

The first column's real runs are the tester's, and ours is one run. At first only the stories in which N was down failed on 0.3.0. The simulated network held C's packets for a frozen or cut-off N, which so heard it after all.
The old disk's story got its teeth once no member trimmed its log. `DeclaredLostTest` fails on 0.3.0 for both of the guard's words, and `SeatsTest` has the lagging leader. The trim has no test of its own.
