# A move of seats that outlives its leader

## The problem

An independent tester (a model) of the log [left real clusters with no leader](bugs/cluster/a-move-of-seats-left-nobody-to-elect.md) in three ways, each by an allowed fault within about one commit of a move.
`GuardModel` had shown that moves lose nothing. It had never asked whether anybody can be elected, and it knew only one of the rules that Ratis adds to Raft:

| Ratis 3.3.0 | Raft, in section 4.1 of Ongaro's thesis |
| --- | --- |
| A member that starts, and is not in both sets of its newest seats, neither votes nor stands until a leader calls | It does both |
| A voter refuses a candidate that is not among its own new seats. It also refuses an equal log while it has no seat itself | A voter ignores the seats |
| A member whose seat is ending cannot stand | It stands |
| A new leader's first entry names the new seats alone | It names both until the move is committed |

The last is [a way to lose entries](bugs/cluster/a-new-leader-skipped-the-old-seats.md). We met it while reading how to cure the third.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
| --- | --- |
| Make no move while its member runs | `nodes remove` must, and a newcomer always runs |
| Add first and remove later, in place of a swap | With five seats in three sites, either order passes through a state that a site's loss ends |
| The leaver votes for any log that has the move's beginning | Safe, but no cure when one of five is swapped: the leaver can hold the last copy of an entry |
| The leader sends the movers an entry only after the others | With two dead, the leaver waits for the newcomer and the newcomer for the leaver. And it frees no cluster that is stuck already |
| Without a leader, members copy the longest log from each other | It would cure all three. But Ratis takes entries only from one that it then holds for the term's leader, and a trimmed log needs a second path |
| A patched build of Ratis | The plainest code, but a fork to build and ship |
| **Our own vote, and a leaver that stands to take the move back** | Chosen |

- **`Voter`** replaces Ratis's vote, our pre-vote and the false candidate that moved a member to a term. It compares terms and logs, and nothing else. So an old disk from a time without a seat can now be fenced too.
- **A leaver stands only if the guard's round shows that it must:** no leader answers, and its log is longer than that of each member that stays. It swaps the two sets in its memory. Elections and commits need a majority of both, so Raft sees no difference. If it wins, it goes back to the old seats, passes the lead on, and the move is made again.
- **The guard relied on every leader having a seat.** That still holds in the leader's own log. But the old leader may have written the move's end to a few members, and a guard that sees it asks only the new seats. So until a majority has that entry, the guard fences even when all have answered. We found this by argument: the model has only one author of entries, and cannot show it.

No message or file changes. A member of 0.4.0 still votes by its old rules, so the cure is whole once all members run this code.

## Which automatic moves stay

| Move | Verdict |
| --- | --- |
| A site that was stopped in order gives up a seat | Removed. It [made a planned stop worse than a power cut](bugs/cluster/a-planned-stop-shrank-the-log.md) |
| A site that is away lends one of five seats | Removed. Wherever a spare could take it, the log has six seats |
| A site that falls silent gives up one of six | Kept. Without it [every commit waits for the slowest of four](bugs/cluster/a-lost-site-leaves-no-member-to-spare.md) |
| The sixth seat returns; a node that is gone is replaced; a site's third seat moves | Kept. Promises rest on each |
| A graph node gives its seat to a log-only node | Kept. Otherwise each fault would leave checks on a member's machine for good |

## The tests

`HaltedMovesTest` runs real members in one process. A follower gets heartbeats, but each of the leader's entries only when the test says so. It halts five kinds of move after each member's write of the beginning, in two orders, and after each write of the end.
Before the move an entry is committed on as few disks as will do, among them the leaver's. The movers get one entry more than the rest, so their logs are the longest.
Then the leader's site is lost, or the leader dies with the last writer, or the power fails and the leader's disk goes back. That makes 213 trials, each on a new cluster.

| Code | Trials with no leader in 30 s |
| --- | --- |
| Our first build, in which a new leader's first entry threw on a method that reflection could not reach | Dozens. Those trials each wait out the 30 s, so the run took 435 s |
| Now | None, in 213 s on 20 cores with a load of over 100 from other work |
| The same, at a load of over 200 | Clusters failed to elect their very first leader, before any move, and the run was stopped after 560 s. The test then ran ten clusters at once on 20 cores, and now runs five |
| Five at once, at a load that fell from 200 to 120 | None, in 276 s |

Two single trials were also run with the old code, and failed: in one nobody was elected, and in the other three of the new seats led alone.
On whole nodes the tester's three scripts now get service. Two of them were also run on 0.4.0 until the cluster was stuck, which was then started with this code: it served every row. The third missed its moment on busy cores.

`GuardModel` now also asks, in each world and for each set of dead members up to two faults in all, whether one with the longest log can win. With Ratis's rule for candidates it finds a world where none can, for joining, leaving and swapping.

Six whole nodes in three sites ran twice under load and random faults, beside other work. The first run was stopped after a power cut: one node was ready a second later than the 100 s that it allows, at a load of 120 in which the guard alone took 40 s from the cut.
The second, with only the first compiler, had four rounds of faults. It kept all 2,070 rows and 1,002 alerts, and passed `audit`.

## What is left

- The moves to and from four seats are in the model, but not among the halted ones.
- Ratis still ignores the vote of an empty log. Within two faults that costs nothing.
- A move's two sets are each guarded. So a power cut within the moment in which five become six, or six five, is outlasted with all members back, but not with one of the five dead.
