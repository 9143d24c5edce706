# Six seats, five, or four

## The problem

With five seats [the guard](old-disks.md) waited for an operator in three cases, though enough sound members ran. An independent tester (a model) staged the first two on real nodes.

1. A site with two seats is lost while a third member restarts, as in any upgrade.
2. Two members crash beside one that is dead, and was declared lost long ago.
3. Power fails everywhere, and one member stays dead.

And while a site was away, [every commit waited for all three](bugs/cluster/a-lost-site-leaves-no-member-to-spare.md) that were left, until a graph node had copied the log.

## Why five cannot

A commit is on a majority. It can hide from a starting member if that majority consists of silent members, and of two that have just started on old disks.

| Seats | Majority | May be silent if all have just started | If only one has |
| --- | --- | --- | --- |
| 4 | 3 | 0 | 1 |
| 5 | 3 | 0 | 1 |
| 6 | 4 | 1 | 2 |

With one more silent there are [two runs that look the same](bugs/cluster/a-start-waits-for-a-dead-member.md), and in one of them going on loses an entry. That holds for any rule.
`GuardModelTest.doingWithoutOneMoreMemberLosesAnEntry` finds such a run for each row. Cleverer quorums of five do not help case 1: after a site is lost, two seats of one site and the lone third must be able to commit. The same three could have done so before.

## Options

| Option | Cures | Verdict |
| --- | --- | --- |
| Six seats at all times | All three | With a site away, all four others must sync every commit |
| Shrink to four when a member is declared lost | 2, and 3 after a declaration | All that five nodes can have |
| Shrink to four whenever a member stays away | 2 and 3, after some minutes | A is away with a sound disk, and B and C burn. Two of four can elect nobody, ever, though only two disks are lost |
| Six, and four while a site is away | All three, and a power cut during the absence | If the site returns and another burns before it has its seats again, two of four are left for good |
| Seven seats | As six | A majority is four too, but three sites cannot share seven with two in each |
| **Six; five while a site is away; four only by declaration** | All three with six nodes | Chosen |

So every state can outlast two more lost disks or a site, where a declared loss counts as one of the two.

- **Giving up a seat copies nothing,** so it happens 1 s after a site falls silent, and a new leader does not wait to settle. What is left is the state that [lending](a-fourth-seat.md) reached after 5 s and a copy of the log. Lending stays for format 5.
- **A lost node keeps its seat in the placement,** and the log is told the seats without the lost. So the entry that ends the loss also seats it, and the old rule of readiness makes it wait for that.
- **A log is still founded on five.** The first placement names the sixth, so `up` waits for it. No stored format and no message changes.
- **With two sites it stays five.** Three and three would stop at the loss of either.
- **Members that have just started now obey a fence too.** Five of six may all be new, and the silent sixth may be a leader with two forgotten acknowledgements.
- **The rule for planned stops stays with five seats.** Its proof needs each start to ask three of four.

## The model

`GuardModel` runs the real `GuardRule` inside a small Raft, breadth first, with like nodes interchangeable. It has three terms, any two bad disks at a time, and any number one after another.

| Seats | Worlds, with every kind of old disk | With only the oldest disk |
| --- | --- | --- |
| 6 | 220,000 | |
| 5 to 4; 4 to 5 | 2.2 million; 2.1 million | In the test |
| 6 to 5 | 12 million | In the test |
| 5 to 6 | 8.7 million | In the test |
| One of 4, of 5, of 6 moves | Not run | 68,000, in the test; 520,000; 1.3 million |

It finds a loss with three bad disks, without the fence, and with one more silent member. It also found two things that our argument had missed:

| Found | Cure |
| --- | --- |
| **A newcomer's fence could be forgotten.** It has no seat in the old set, so two of four, or three of six, were enough to show every entry. But they are no majority. One of them goes back to an old disk, hears only the leader's side, and helps commit the move with the newcomer's forgotten acknowledgement. Later a leader lacks it. That took 15 steps | The fence must reach a majority. With five seats it always had, by chance |
| A leader that moves its own seat away holds entries where no guard looks | None needed, since ours never does. Nothing had said that safety depends on it |

Our first model had elections only up to the fence's term, so it could not have seen a loss after a fence. It now also asks in each world who could win a later one.
Elections and rounds of questions are single steps, so the guard's wait for forgotten votes is not modelled. Nor are planned stops, or the operator's word.

## What the fourth sync costs

| Where | Five seats | Six |
| --- | --- | --- |
| 33 graph machines at 60,000 a second, one run each on different hosts. From an entry's seal to its commit, p50 and p99, ms | 4.2; 8.9 | 3.4; 9.0 |
| Nine nodes on six cores, 7 ms between sites, 1,200 a second, two runs each. A decision's p50, ms | 80, 86 | 86, 89 |
| The mean second's p99 there, ms | 108, 117 | 117, 128 |
| Timeouts there, of 48,000 | 0, 0 | 2, 67 |

So on machines of their own no cost shows. Where all share a few cores, the sixth member's work costs some milliseconds. Those runs were not made in turns, and the third pair not at all.

## Losing the leader's site

It had two seats, and the sites were 7 ms apart on one machine. This is the first of three losses on twelve nodes and twelve cores, at 3,000 a second.

| After the cut, ms | |
| --- | --- |
| 140 | A member stands, backed by all three others |
| 155 | It has won |
| 180 to 225 | The nodes know it |
| 1,015 | The placement gives up a seat |
| 1,160 | The log does, and a member may be slow again |

| Setup | Rate | Timeouts | Normal again | Refusals |
| --- | --- | --- | --- | --- |
| That one, three times | 3,000 | 496, 332, 344 | In the next second | 0 |
| Nine nodes on six cores, twice | 1,200 | 483, 478. With five seats 446, 323 | After 2 s | 0 |
| **33 + 6 machines at scale 0.25, steal 0.55, once** | 30,000 | **About 60,000:** 12,468, 28,814, 14,850, 3,146 and 323 by second | Then 0.1 to 2% | 0 |

**So the target of 10,000 is missed on busy hosts.** Two of the four members that were left were starved, and one of those won. It had lost two of its four cores. No entry came for 0.5 s, and then the log went in fits for 2 s.
A member whose loop is held up for 40 ms begins its patience anew, and the election needs it. We take that for the cause of the late start.

We tried a cure, in the commit "log: let a starved member bid later, and back another sooner", and took it back in the next. On shared cores, with one survivor stopped half of the time, five losses took 360 to 550 ms with it and 430 to 790 without.
The starved member won twice with it, and once without. That shows no clear gain, and a more willing backer could mean more elections on busy hosts. [A later cure](a-starved-member.md) did gain, and also gives up the seat sooner.

A site's return first gave the sixth seat to a graph node in two runs of three, which copied the log only to give it back. The seat now waits for a log-only node that is getting ready.

## What is left

- Six seats wait after a power cut with two members dead, or during a site's absence. `nodes lost` ends that.
- A cut of three against three leaves no side a majority. Cuts between sites are two against four.
- Ratis ignores the vote of an empty log. So if the member that restarts as a site is lost also comes back empty, the other three wait. That is three missing disks.
