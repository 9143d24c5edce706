# When a member gives up its log

## The problem

A member that lacks a segment fetches it from the others. If that fails it sets its log aside, which makes an empty disk, and three empty disks end the service.
An independent tester (a model) ended it twice on five real nodes, though every entry was on two disks:

- Three members miss one segment, and the two sound ones start 9 s late. The three hear each other, and give up after 5 s.
- Three miss one segment and two the next, at a change of leader. [No log has both ends of a gap](bugs/storage/neighbouring-gaps-cost-all-logs.md), so nobody trusts what it is offered.

## Whom to wait for

The old rule gave up once two others lacked the entries, "since with fewer in reach the log stands still anyway". But three that have just started cannot run the log either. Their guards wait for all five.

| Option | Outcome |
| --- | --- |
| Wait longer | Any time is too short for a machine under repair |
| Never give up | A member whose segment the others have trimmed would need an operator, while four run |
| Wait for every node | A dead spare would hold up a start that the guard lets pass |
| **Wait for whom the guard would** | Chosen. Giving up sooner never brought the log back sooner, [with five seats](bugs/cluster/a-rotten-segment-made-six-wait.md) |

So a member gives up once three that count lack the entries, or all other members lack them or are declared lost. It takes the seats from the others' reports.
If some node has seen further than every log in reach, or a member is declared lost, the seats may have moved, and it waits for every node. `status` names them, and `nodes lost` works as for the guard.
The 5 s now run from the last member's first answer, since that one may be mending the same entries.

## How to know a lost entry

An entry is known by its index and term. Within a term the neighbours give the term. At a change of leader they do not, and the entries on offer may be a fallen leader's.

| Option | Outcome |
| --- | --- |
| Two members vouch for one end each | Unsafe, as the earlier entry shows |
| Believe the entries if all who have them agree | Serves a fallen leader's entries where the true ones are gone |
| A hash chain through the entries | Sound, but a new format, a hash on the leader's path, and no proof until the chain is walked back from the gap's far end. Ratis writes some entries itself |
| A file of where each *committed* term begins | Built first, and failed `neighbouringGapsAreFilled`. The test stops its members within 50 ms of a term's first commit, and a start does not know the commit. So no term was ever noted |
| **A file of where each term begins in the member's log** | Chosen |

We had guessed that only committed entries could be noted safely. But a log that ends in some term is a prefix of the log of that term's leader, which never changes. So the file is true even on an old disk, and after its entries were cut.
If it has the entries at both ends of a gap, it gives the term of each one between. A start writes it before the first election.

It is about 10 bytes for each untrimmed term, written once a term by the keeper's thread. The terms come from Ratis's public index, by binary search. No message changes, and 0.3.0 ignores the file, so it works in format 5.

## Results

| On five real nodes | 0.3.0, in the tester's runs | Now, in one run each | By |
| --- | --- | --- | --- |
| Two sound members are late | Three logs set aside, and no service | The three wait 45 s. Service 5 s after the two start, with all 138 rows | The wait |
| Neighbouring gaps | All logs set aside | None, and all 138 rows | The file. With the wait alone, all five still gave up in `BadDisksTest` |

## What is left

- A log that 0.3.0 wrote has no such file until its first start here. Neighbouring gaps from before that still cost the logs, which stay in `log/damaged`.
- A member whose lost segment all others have trimmed still gives up its whole log, and so does one with damage that no fetch mends, such as overlapping segments. Three such at once end the service.
- Since then, a member [gives up only once a majority runs without it](bugs/storage/failing-reads-cost-all-logs.md). So those cases keep their files, and wait.
- For neighbouring gaps in such an old log we looked again, and found no proof in the files that tells a sound member from [a fallen leader that lost its trim point](bugs/storage/neighbouring-gaps-cost-all-logs.md).
