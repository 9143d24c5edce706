# Checking the promises from outside

The simulator and the oracle were written beside the system, so they can share its misreadings. They also fake the log, the
sockets and the disks. The promise check was written from the documents alone, and drives real processes.

## Choices

**Record first, judge later.** No client knows what answer to expect. The judge works it out afterwards from the positions
that came back, so legs can race through different nodes and flags can change while a mule is paid. The same record can be
made on other machines and checked again.

**One record for all faults.** A record for each fault would have been easier to read, but could not show that a lost disk
took with it the legs saved three faults earlier. About a third of the planted rings keep one leg back for later.

**Reference rows whose reply is lost.** A transfer's position can be looked up afterwards, but a flag's cannot, and a stray
copy can land after the retry. So a story never undoes a row that had an unknown attempt, and the judge accepts the answers
for its earliest and its latest possible position.

**A network namespace for each node.** On loopback all nodes have one address, so a rule cannot tell who sent a packet. With a
namespace each, `ip rule ... blackhole` drops one direction of one link, no firewall package is needed, and every run uses TLS.

**Time is binding only when asked.** This was settled before the first run, with the limits and what they are counted over.
On a shared machine at a load of 150, four in five transfers timed out, and every answer was still right.

## What went wrong in the check itself

- The calm run was six seconds by the clock. On an overloaded machine it ended before any mule had been paid, and the guard
  against an empty record failed it. It now starts each kind of story three times, and its clock starts after the set-up.
- A fault was held until the count of decisions rose, but the check asks for a decision that is no timeout. On an overloaded
  machine the fault was lifted before there was one. It is now held until five probes are approved, for up to 60 s. The check stayed.
- In the first run three frozen nodes were found dead. They had died while stopped, at the moment when the shell that had
  started the suite in the background ended. It did not recur once runs were detached from their shell.
- The first load, 100 transfers and about 200 reads a second, made five nodes on two cores time out every transfer before any
  fault. The load now follows the cores, and nodes with under two cores each use only the quick compiler. Two slow or shared cores
  can still fail the rule that decisions go on without timeouts. That rule was left as it is.

## What it found

No run gave a wrong decision, alert or lookup. The check did find:

- Two bugs in the fifth run on eight machines, whose figures are in [the manual](../docs/promise-check.md#eight-machines). Nodes 2 and
  3 were cut off while 2 led. Node 2 was ready 0.2 s after the heal, and node 3 only 24 s later, just after the next election. Its
  writer kept up all the while, but its status named leader 2 in the term in which the others named 1. The cut of 4 and 5 fell into
  that time, and notices stopped, since eight shards lived on 3, 4 and 5. That showed the second bug: five ready nodes ended the feed
  of decisions at the last announced row, though later rows had been returned. The four earlier runs had the same faults and met neither.
- A lost shard, on `e0868a5`. Node 2 came back with an old disk, fetched its shards, and said that it was ready 0.2 s after shard 55
  arrived. About 1.5 s later the next fault killed all nodes and emptied the disks of 0 and 1, the shard's other holders. Node 2
  returned without the last three shards that it had fetched. It got two from nodes 3 and 4, but no node had 55, and six minutes
  later none was ready. That also failed the checks of feeds and cases, which need a final read. The short suite and the runs on eight machines never lose disks in two faults so close together.
- A node that dropped its data to fetch it again bound its HTTP port before the old server had let go, and exited. This happened
  four times, after an old disk or a long freeze. In the same window one client got 500.
- A one-way cut of the leader, just after another cut had healed, stopped all decisions for 5.3 s, and for 4.5 s in a second run,
  though a new leader was elected within a second. After the log began to replace silent connections, it took 0.4 s.
- In the first two seconds of a flood, nearly all of the 21,000 transfers that were let in timed out.
- Nodes say that they are ready some seconds before they decide in time.

## The runs on eight machines

These four had the same 22 faults, and kept every promise that is not about time. The machines were new for the third, and again for the
fourth, which added three restarts by SIGTERM and had 8 cores for the clients in place of 4.

| Commit | Transfers | Ordinary p99, ms | Ordinary timeouts | Flood p99, ms | Flood timeouts | Leader's pause, s |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `19d1a8c` | 172,012 | 168 | 204 of 67,480 | 623 | 25,329 of 75,268 | 0.32 to 0.79 |
| `b6196dd` | 143,662 | 191 | 1,254 of 65,383 | 736 | 11,913 of 47,628 | 0.30 to 0.73 |
| `e0868a5` | 272,811 | 164 | 412 of 73,404 | 177 | 610 of 176,011 | 0.30 to 0.71 |
| `f71d2fb` | 497,136 | 66 | 20 of 87,347 | 205 | 2,315 of 380,331 | 0.15 to 0.75 |

On `e0868a5`, 369 of the 412 came within 13 s of all nodes being ready after a power loss on all, and 431 of the 610 in the flood's
first second. On `f71d2fb` both had moved. Nothing timed out after the last node was ready, but 3,491 did between the first and the last.
The flood began without timeouts, and had 2,193 in its last second, when what was let in had grown from 60,000 to 74,000 a second.
Four faults that spared the leader paused decisions for 0.10 to 0.15 s. The restarts caused no timeout.

## Earlier long runs

| Commit | Machine | Outcome |
| --- | --- | --- |
| `e0868a5` | 8 cores to itself | Failed at the 28th of 37 faults, on the lost shard above, which `ee3712e` fixes. `rebuild` was stopped after 19 minutes, before any fault |
| `5f53e02` | 32 shared cores, at a load of 25 to 60 | Passed all 41 faults in the gentler form, with 404,377 transfers on five nodes. Ordinary load had a p99 of 194 ms, and 1.1 percent timed out |
| `f71d2fb` | 32 shared cores, at a load of 120 to 200 | Recovered from all 46 faults, and gave no wrong answer in 135,706 transfers. In two faults every new decision was a timeout, which fails the strict form below. Nine in ten were timing out in the 3 s before each |
| `640313c` | 32 shared cores, at a load of up to 160 | Passed all 46 faults, with 603,547 transfers, and met neither bug of the fifth run on eight machines. On five nodes ordinary load had a p99 of 271 ms, and 8.9 percent timed out. The rolling restart had no timeout |

## A second look at the changes to the check

Three changes followed failures, so they were reviewed apart from their author.

| Change | As strict? |
| --- | --- |
| The load follows the cores, and small machines use the quick compiler | No. The rules are the same, but two cores get 2 stories a second for 15, and readers slow down alike, so fewer races are tried. Under 10 cores no optimised code runs, which would hide [a compiler's bug](a-compiler-bug.md). The calm run fell from 25 stories a second to at most 15 everywhere. Runs on many machines keep their load and compiler |
| A fault is held until five probes are approved | No. The rule's text stayed, but the suite now waits up to 60 s for what the rule asks. A cluster that times out everything for 50 s with one node down passes, unless `--timed` is given. It is stricter in asking for five approvals, and again after recovery. The earlier version was never committed, so this rests on the account above |
| On eight machines, the flood's window grew from 14 to 16 s | Yes, in effect. Both groups have the same limits. Judged with the shorter window, the third record moves 320 transfers and no timeout to ordinary load, and both p99s stay. That flood ended 12 s into the window |

The first two were then undone for machines with 8 cores or more, and under `--timed`. There the load is 15 stories a second and 25 in
the calm run, the optimising compiler is on, and a fault ends by the clock. The price showed in the next run: a large machine that is
busy with other work can fail the rule that decisions go on.

## When a node counts as just started

The first form of this check began to count when the last node was ready after an outage, and passed on `f71d2fb`. The same record,
second by second, showed ready nodes timing out most of what they took while the others still warmed up. Service is owed as soon
as at most two nodes are down, so the check now counts from then. On that record it fails, with 690 of 4,556.

## Two bugs from the fifth run

**A wrong leader for a whole term.** After a heal, a member named the old leader under the new term, and so sent its batches there for 24 s. A node
kept the first name that it heard for a term, because a term has one leader. By our reading Ratis can raise a member's term before it forgets the old
leader; we did not stage that. The simulator's log never does it. Now a node's own claim to lead overrules what others say of that term.

**An empty page that was not the end.** A transfer that times out before its notice has a row at once, and a number in the feed only when the notice
shows that it is no resend. While a shard was stalled, its sender had the row and the feed said that nothing was newer. The feed's end is now 503 then.
