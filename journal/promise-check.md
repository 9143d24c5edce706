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

- Two bugs in the fifth run on eight machines, on `640313c`. Nodes 2 and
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

The later runs all had those 25 faults. From `6b01365` on the schedule lasts 627 s in place of 547, because a start takes longer. The
clients had 4 cores again, and from `cc70975` on the flood comes from three processes.

| Commit | Transfers | Ordinary p99, ms | Ordinary timeouts | Flood p99, ms | Flood timeouts | Leader's pause, s | Checks failed |
| --- | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| `640313c` | 530,746 | 164 | 230 of 83,840 | 212 | 5,680 of 416,007 | 0.27 to 0.98 | 8 |
| `6b01365` | 452,557 | 105 | 40 of 104,008 | 190 | 1,253 of 326,520 | 0.15 to 0.41 | 4 |
| `cc70975` | 281,999 | 133 | 128 of 97,737 | 162 | 627 of 160,623 | 0.16 to 0.42 | 4 |

- `640313c` met the two bugs above: a cut stopped all decisions for 5.06 s, 28 alerts took up to 6.2 s, and 127 pages were wrongly empty.
  Two other pauses were 0.15 and 0.16 s, one restart had 2 timeouts, and 7 of 2,867 timed out after a power loss on all.
- `6b01365` failed only checks of time. Five faults that spared the leader paused decisions for 0.10 to 0.14 s, and 3 of 5,674 timed out
  after a power loss on all.
- `cc70975` failed only checks of time. One pause was 0.11 s, and 33 of 5,376 and 28 of 4,695 timed out after the two power losses on all,
  most of them 1 to 6 s after the nodes were ready. Those are half of the ordinary load's timeouts.

The run on `b12c76f`, 22 minutes after `cc70975` on the same machines, failed five checks of time. Ordinary load had a p99 of 156 ms and 423 timeouts
in 97,847, the flood had 173 ms and 117 in 51,653, and one restart had 100. The leader's pause was 0.16 to 0.27 s. It was
made because admission and the forcing of files had changed, and was worse: its flood got a third as many decisions. One run of each
cannot tell the code from the machines' changing speed.

## A new leader that stood still

On one 4-core machine, the short suite passed on `cc70975`, but "the leader is not heard" paused decisions for 3.45 s. Seven more runs of
`promises/run --only 'follower$|not heard'`, made to find the cause, gave 0.36, 2.01, 1.78, 1.11, 0.53, 0.54 and 0.48 s. That light load
has gaps of half a second by itself. In the runs with 2.01 and 1.78 s, a follower stood within 0.4 s, and the others named it as leader
about 0.1 s later. The new leader logged its own lead only 1.3 to 1.6 s after they did, about when the connections to the old leader
were closed. All five nodes stopped being ready meanwhile. [The cause](replacing-a-leader.md#a-second-fault-soon-after-a-cut) lay in the fault before.

## Was the flood measuring itself?

The flood's 429s took tens of milliseconds, though a refusal costs a node almost nothing. One Python process held all 600 connections,
and compressed each 8 KB request into its record between replies. Against a stand-in server on loopback, which answered one request in eight
after 100 ms and refused the rest at once, that sender measured a p99 of 127 ms, and of 67 ms for refusals. Three processes that write
their records afterwards measured 115 and 13 ms. Then both flooded the eight machines on `cc70975` for 8 s, in this order:

| Senders | Requests of 100 | Median 429, ms | p99 of decisions, ms | Timeouts |
| --- | ---: | ---: | ---: | ---: |
| One | 35,255 | 20 | 151 | 0 of 267,100 |
| Three | 45,981 | 4 | 156 | 766 of 351,200 |
| Three | 46,153 | 4 | 156 | 393 of 557,800 |
| One | 37,765 | 14 | 173 | 584 of 413,200 |
| One | 35,072 | 18 | 191 | 158 of 515,200 |
| Three | 45,975 | 4 | 162 | 2,652 of 453,600 |

So the sender's queue was in the figure, with 10 to 16 ms at the median, and it held back a fifth of the load. It was not why the limit was
missed: the three senders' timers ran 2 ms late at their p99, the cluster still took over 150 ms, and more transfers timed out.
Connections, requests, the pause after a refusal and the limits are unchanged.

## A run on faster machines, and what it showed of the check

`64a9ede` met the 25 faults on eight new machines, where a start took 10 to 20 s in place of 36. The schedule had been rebuilt from its
description. All 19 checks of safety passed, on 1,390,682 transfers, and five of the six checks of time. Ordinary load had a p99 of 41 ms
and 6 timeouts in 126,407; the flood had 79 ms and none in 1,254,132. Four pauses were over their limit:

| Fault | Pause, s | Longest that a call to a spared node waited in it, s | Whose fault |
| --- | ---: | ---: | --- |
| Slow disks on 2 and 3, while 2 led | 0.653 | 0.653 | The cluster's |
| Stuck clients | 0.189 | 0.156 | The schedule's: it ran into the next fault, a frozen leader |
| 3 and 6 are not heard | 0.111 | 0.064 | Unknown. One call took 85 ms, and nothing was sent to a spared node in the first 47 ms |
| Cut off 4 and 5 | 0.102 | 0.018 | The clients' lull |

That run still counts as failed. It also showed two weaknesses of the check.

**The pause measured the clients.** Six pauses between faults lasted 0.101 to 0.141 s, and no call waited over 40 ms in any of them.

| Option | Verdict |
| --- | --- |
| Count only time in which some call waits | Removes the false failures, but misses the part of a real pause before the first call. It would have passed the unknown case above |
| More stories | Changes the ordinary load, and lulls only get rarer |
| A plain transfer every 5 ms, to the nodes in turn | Chosen. It measures a pause to 5 ms, or 15 if two neighbours are down, and the limits stay |

A beat alone would be weaker in one way: a cluster that decided only easy transfers would show no pause. So the first option is
applied too, to the stories alone, and the longer time counts. A record without a beat gives the same pauses as before. The beat is a
group of its own for latency and timeouts, and is no proof that decisions go on. `doctor.py` has a lie for each of these three ways
to hide behind it. Two effects remain: 200 more transfers a second warm a started node sooner, and the checks that allow no timeout
have nearly twice the chances to see one. On one busy machine, a frozen follower and stuck clients showed pauses of 0.16 and 0.20 s
without the beat. In the next run, with it, both showed 0.03 s, and a frozen leader still showed 0.18 s.

**The flood was only 4.3 times what was decided.** Its senders were not busy, and ran 1 ms late at their p99. But 600 connections that
wait 0.1 s after a refusal can have only 600,000 transfers a second refused. A fixed shorter pause would swamp small machines, which
are already far beyond ten times. So the pause shrinks only while a sender is behind twelve times what was accepted, and under
`--timed` a flood below ten times fails. Both forms flooded a stand-in over TLS on loopback, once each for 8 s, from 8 cores of a busy
machine. It accepted 157,000 a second, answered those after 45 ms, and refused the rest after 2 ms.

| Senders | Times what was accepted | Their timers' p99, ms late | p99 of accepted requests, ms | Record before gzip, MB |
| --- | ---: | --- | ---: | ---: |
| Three, with a fixed pause | 4.2 | 4 to 5 | 53 | 923 |
| Six, with a shrinking pause | 11.8 | 3 to 4 | 50 | 413 |

The record shrank because it no longer keeps what refused requests held. A row for such a transfer is still caught, as one never sent.
The ratio no longer counts requests that found no connection.

The documents were also read again for promises that are cheap to test. Three were added: accounts and their flags are read back, the
totals are compared with the feeds, and errors must say why. Revoking a token under faults and `Retry-After` are still not checked,
since the record has neither tokens nor headers.

## Earlier long runs

| Commit | Machine | Outcome |
| --- | --- | --- |
| `e0868a5` | 8 cores to itself | Failed at the 28th of 37 faults, on the lost shard above, which `ee3712e` fixes. `rebuild` was stopped after 19 minutes, before any fault |
| `5f53e02` | 32 shared cores, at a load of 25 to 60 | Passed all 41 faults in the gentler form, with 404,377 transfers on five nodes. Ordinary load had a p99 of 194 ms, and 1.1 percent timed out |
| `f71d2fb` | 32 shared cores, at a load of 120 to 200 | Recovered from all 46 faults, and gave no wrong answer in 135,706 transfers. In two faults every new decision was a timeout, which fails the strict form below. Nine in ten were timing out in the 3 s before each |
| `640313c` | 32 shared cores, at a load of up to 160 | Passed all 46 faults, with 603,547 transfers, and met neither bug of the fifth run on eight machines. On five nodes ordinary load had a p99 of 271 ms, and 8.9 percent timed out. The rolling restart had no timeout |
| `7f9a714` | 32 shared cores, at a load of 83 to 135 | Passed all 46 faults, split over four clusters, with 124,967 transfers. Alerts took at most 2.6 s. Ordinary load had a p99 of 198 to 287 ms, and 2.9 percent timed out; the flood had 308 ms and 3.7 percent. A leader that heard nothing cost 1.37 s, and a rolling restart 7 timeouts. After a kill of all with two empty disks, 1,883 of 2,219 timed out |

## The same machines, two hours later

In the run on `ae880d5`, every pause was within its limit, that of a leader with a slow disk too. But the
hosts had slowed, and the checks that had passed with room to spare on `64a9ede` failed: the flood, now 18 times what was decided, and the seconds after a start of
all, in which the five members' machines were 76 to 91 percent busy. One run of each cannot tell the code from the hosts, and it was not repeated.

On one 4-core machine the short suite passed on `b12c76f`, but five nodes and their clients overload it: 36 percent of the ordinary load timed out.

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

The changes to tests after `3b3ee3d` were reviewed in the same way. No limit of a promise was raised, and the leader's pause fell from 1 s to 0.6 s.

| Change | As strict? |
| --- | --- |
| `8e9c8ed`: the API tests wait 5 minutes for a reply, not 60 s | No. One paced request of 10,000 lines needed it, but it held for every call. Since `a7b28b4` only that request has it |
| `bc4893b`: the simulator is not calm while its leader is being removed | No: random runs excused timeouts until the lead had passed, however long that took. Since `d1c2637` they excuse only 150 ms of refusals |
| `5ff34d5`: a cold node may hold up the others for 20 s, not 15 | No, but it matches the documented wait |
| `6b01365`: after a cold start, over 200 answers in 2 s, not 500 in 1 s | No for the rate. Stricter for latency, 50 ms for 130, and it now asks for no refusals later |
| `2a20efb`: a mule check near a crowd may ask two questions, not one | No. It bounds cost, not answers |
| `cc70975`: the stored cluster was made again | It covers the mule filter's file, but no longer a cluster stored without one |
| `8b84694`: three other seeds for the story of a lagging writer | Yes. The three old seeds pass too, on `232aeec` |
| Random runs also spoil the mule filter | Nearly. Old disks are as frequent, and the other faults fall from 92 to 86 percent of the draws |
| On eight machines, 80 s more calm after starts | Stricter for a node just started, whose 15 s were cut short. Ordinary load has about a seventh more calm transfers to dilute its timeouts |

The changes after `64a9ede` were reviewed in the same way. No time limit of a test and no bound on the ring search's work was raised.

| Change | As strict? |
| --- | --- |
| `eb16618`: pauses are measured against the beat | No. Only a story's call that got a decision counted as waiting. In made-up records, 2 s of 202, 429, 503, 504 or silence for the stories showed as 0.01 s. Since `debcf71` they show as 2 s, and `doctor.py` tries three of them |
| `eb16618`: a stronger flood, the beat as its own group, and four new checks | Yes, or stricter |
| `62b7134`: `FilterFilesTest` runs without reading ahead | No, since nodes read ahead. Since `9fc715a` it runs both ways, and allows only the census's one question for each shard |
| `62b7134`: so does the test of a busy payee | Yes for a payee with no sketch. With one, the same story takes 5 questions, not 2, and a new test allows 7. It bounds cost, not answers |
| `62b7134`: `MuleOracleTest` draws other limits | Yes, and it tries more paths. With the old sizes of a hub, 2,000 worlds pass too |
| `b20ce79`: `ExportIT`'s traffic pauses 400 ms, not 50, on four cores or fewer | No: a kill less often meets a write. Since `55cbbe8` that holds only on two cores or fewer, and there it is still looser |
| `b20ce79`, `75f4fdd`, `7d8fec1`: sessions, the quick compiler for commands, a later look for the leader, and parallel tests | Yes. Nodes and assertions are the same |
| `cef2a3d`, `c2d1819`, `dc48459`: the simulator reads 200 accounts at a time, and looks rows up faster | Yes. The same reads must give the same answers |
| The log's tests, `ShelfTest` and `EdgeModel` | Yes, or stricter |
| `c14633e`: `RoomsTest` was rewritten | Yes, for a new rule: a job's second search now waits for the room of its first |
| `2f59ef4`: `ManyMachinesTest` reports strain | The limits are the same, but the model is kinder: its strain comes only from the queue. With a fixed 2 ms, 4 of its 9 cases fail. It does not model a node's share of the intake |
| `2f59ef4`: new tests of a slow node and of a leader's stalled front loop | Both fail on the code before, on every seed |
| `2f59ef4`: a new test of a creeping load | It passed on the code before, which timed out 0.9 and 2.6 percent against a limit of 5. Since `dbc5523` the limit is 0.1 percent. But see below |
| `2f59ef4`: the limit on asking again early had no test | `RouterTest` counts 11,000 questions with it, and 30,000 without |

That test of a creeping load judges only the 5 s after the rise, which are the best. Held longer, a load a little over the capacity still
misses the limit of 0.1 percent. These are percentages of timeouts among decisions, in the simulator, with one run for each seed.

| Load a second, and capacity | Judged | Seeds | Before `2f59ef4` | With it |
| --- | --- | --- | --- | --- |
| The test's: 2,800, and 2,300 | The rise | 1 to 6, 11, 12 | 23 to 26 | 11 to 14 |
| The same | The next 5 s | The same | 0.3 to 9.7 | 0 to 0.02 |
| The same | The next 25 s | 1, 11 | 2.3, 0.6 | 4.4, 1.1 |
| Up by 20 each second to 2,600, and 2,300 | The next 25 s | 1, 3, 5 | 2.1, 3.6, 12.6 | 2.6, 1.9, 2.4 |
| Up by 10 each second to 1,300, and 1,150 | The next 25 s | 1, 3, 5, 6, 11 | 15 to 29 | 12 to 20 |

## Banks, stalls and burdens

Until `935bbfd` every client had the same token, no fault was partial, and nothing asked whether an approval was late. Release 0.1.0 passed, with all three faults in it.
The new checks were therefore run on 0.1.0 first, once, on five nodes:

| Fault | 0.1.0 | `25b35c2` and `d20e94a` |
| --- | --- | --- |
| A node cut off for a second | `hold` for a transfer that could not be saved for 0.88 s | Only timeouts |
| The leader's messages blocked | No decision in the 6 s | A pause of 0.3 to 0.6 s |
| 500 hard searches | No recovery in 60 s. 676 calls of calm banks and 42 of staff failed | Recovers |

**Proving from outside that a check began late.** A slow reply proves nothing, since the log may stall after a check that ended in time.

| Option | Verdict |
| --- | --- |
| Compare `decided_at` with the sending time | Needs two clocks to agree, and includes the time to record |
| Ask `/v1/committed` meanwhile | It may lag what the node's checks have seen |
| Name the nodes at which a fault lets nothing be saved | Chosen, as a check of safety. It needs no clock but the client's, and leaves 0.35 s for the request to be read |
| A transfer is saved after every one with a lower position was first sent | Chosen too, as it needs no knowledge of faults |

The last one first took a request as read 50 ms after it was sent, and blamed four decisions. In each the node had answered nothing for 0.2 to 0.4 s, so it may well have
read the request only afterwards. A request now counts as read when its node has answered a later one.

**The judge cannot try every path through 100,000 edges.** So it is not shown the history, which is built to add no reason. A cluster that dropped a hard search
and said "no ring" would therefore pass here. `HardSearchesIT` and the simulator plant rings behind hard searches.

**Faults on many machines follow a timetable.** A schedule made in advance cannot name the leader. So each machine asks the cluster just before a fault, and plays its own
part by its own clock. On seven nodes in namespaces each fault was in force within 25 ms.

**What the first runs found.** All were on one machine at a load of 50 to 100, so only counts mean much.

- With `-Xms512m -Xmx1500m`, hard searches made the heap grow, in collections of 0.4 to 0.9 s that cost the lead. With a fixed heap there was none over 0.15 s once a node had started. One run each.
- On `d20e94a`, a flood by three banks had 15,846 transfers let in during its first second, four times what the cluster then decided in one. 15,326 of them timed out, and
  most others for four more seconds. No calm bank was refused.
- `a574e20` bounds that first wave in the simulator, but not here. A flood of 3 s with one token, just after a start of all, had 115,296 transfers let in and 114,207 timed out.
  Nothing sent in its second and third second was refused. Alerts took 9.4 s, and 33 calls of calm banks and 12 of staff failed. One run; the cause is not known.
- In the first two seconds of hard searches, the stories' token was refused 21 and 28 times, at about half the rate that the hard bank was let in.

## A second look at the tests of the new hot path

The changes to tests from `1812168` to `a574e20` were read apart from their authors. These are looser than before:

| Old test | Now |
| --- | --- |
| A load that creeps to 120 percent and stays there for 5 s times out under 0.1 percent | No test, because it does not hold. With 40 banks that retry, in requests of 20, `a574e20` times out 0.5 percent where checks are the bottleneck and 8.8 where writers are. `d20e94a` had 0.1 and 7.3, and `a9fbbd9` 0 and 2.4. One seed each |
| Ten times the capacity on slow machines times out nothing | `OverloadAtItsEdgesTest` allows 1 percent, a limit set after seeing 0.13 and 0.4 |
| A steady load through stalls is never refused, in 20 seeds of 2 minutes on a model | One seed of about 16 s for each of four cases, on the production code |
| Senders that waited for a start, on machines at a tenth of their speed, get in by degrees | No test with slow machines |
| A hand-over of 400 ms times out nothing | It refuses nothing, and may time out what was sent during it |
| Losing a follower times out nothing | The requests that it had taken time out, since only it could vouch for them |
| A flag on a hub that was read ahead makes no check wait | Checks wait for one scan |
| A real leader with a slow disk hands over | Two halves: real members report and hand over, and the simulator decides to |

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

## The last run of 0.1.0 on eight machines

One run was made, with commit `ae880d5`. Eight virtual machines had 4 AMD EPYC cores each, and the clients had a ninth with 8. The network is tunnelled,
and the hosts were busy: they took up to 5 percent of a machine's time, and a start took twice as long as two hours before.
[The journal](#the-runs-on-eight-machines) has the earlier runs, whose times varied as widely.

The commands above sent about 450 transfers a second, with the beat, through 25 faults in 10 minutes: kills, freezes, partitions both
ways and one way, power loss on two and on all, an old and an empty disk, disks capped at 20 operations a second, clocks moved by an
hour, stuck clients, a flood and three restarts. **No answer was wrong and nothing was lost, but three of the seven checks of time failed.**

| Promise | Result | Kept |
| --- | --- | --- |
| The 22 checks of `safety.py` | 502,347 transfers and 36,536 alerts, none lost, doubled or wrong | yes |
| Alerts | At most 0.4 s | yes |
| Pause when the leader is hit | 0.13 to 0.25 s | yes |
| Pause in other faults | 0.05 to 0.08 s | yes |
| A rolling restart | No timeout in three restarts | yes |
| Ordinary load | p99 of 136 ms; 123 of 116,862 timed out, 0.105 percent | no |
| A flood of 18 times what was decided | p99 of 160 ms; 1,416 of 276,971 timed out, 0.51 percent | no |
| A node just started | 95 of 8,355 and 23 of 7,939 timed out after the two power losses on all. None did after other starts | no |

Nearly all of the ordinary load's timeouts are those of the last row. After a power loss on all, decisions began again 34 to 36 s after the
processes started. The flood's senders ran 1 ms late at their p99.

## Two runs after the rebuild

At `be8af0c` all 24 checks of safety held and 33 of 38 in all. The flood timed out 30 percent of what it let in. With the bound at the door, at `85d2bd2`, that fell to 2.3 percent.

That second run failed "saved needs three nodes". The node that was cut off for 1.5 s acknowledged 19 transfers while the record still had the cut in force. The eight that the report
lists were answered within 2 ms of each other, over a second after they were sent, which is how the end of a cut looks. The machines lift a cut by their own clocks, and the recorder notes it by its
own, with 0.15 s of slack. The nodes' logs date the same elections up to 0.22 s apart, and this node's clock was about 0.15 s ahead of the slowest. So we suspect the note. We gave the machines back before reading the record, and so cannot show it. The check should take both ends of a cut from the machine that made it.

That run held 32 of 38 checks. Ordinary load had a p99 of 164 ms and 0.54 percent of timeouts, 467 of 9,549 timed out after power loss on all, and hard searches cost another sender 60 refusals.

## Dating a cut without clocks

**The product first.** A node says 200 or 202 only for a row or position that it read in the committed log, or that a shard's copy has, which follows that log. Nodes dial only
the two ports that a cut drops, and both ends drop them. So nothing that we read lets a node that is cut off acknowledge.

| Option | Verdict |
| --- | --- |
| More slack | Weaker: the cut lasts only 1.5 s, and any slack can be outgrown |
| Measure each machine's offset, and correct its own times | Sound only within the measurement's error, and if no clock is stepped |
| Report to the recorder after a fault is in force and before it is lifted, and wait for the reply | Chosen. It holds however slow a report is, and the judged cut grew from 1.20 to 1.46 s |

Faults are now also noted on the monotonic clock of the calls. Before, they were converted with the wall clock's offset at the end of the run.

The machines' clocks began within 16 ms of each other, and drifted from the recorder's by up to 13 ms in 12 minutes. That would be 0.13 s in two hours. We then set them ahead. One run each, on `39c8443`:

| Nodes' clocks | Check | Sent into the cut, and acknowledged by that node | Inside the noted cut | The first, from its noted end |
| --- | --- | --- | --- | --- |
| As they were | New | 75 | 0 | +48 ms |
| 0.20 to 0.23 s ahead | Old | 70 | 0 | +122 ms |
| The same | New | 71 | 0 | +148 ms |
| 0.37 to 0.41 s ahead | Old | 58 | **57** | -149 ms |
| The same | New | 77 | 0 | +41 ms |
| As they were; one node built to say 202 after 0.6 s without the log | New | 78 | **62** | -855 ms |

So skew alone makes the old check fail sound code, with the same picture: a burst of answers, a second after they were sent. A node is back 0.04 to 0.19 s after a cut ends, so that takes 0.2 to 0.35 s of skew.
Our first try, with 0.22 s, did not. The lost record cannot be read again, so **that skew caused that failure remains an inference.** The partition by another tool is now judged by the same check.

## Tests tried on the code before their cures

Each of these tests had only been seen to pass. They were ported to `1812168`, or run with their fix reverted, once each unless a count is given. All pass with the cure.

| Test | Without the cure |
| --- | --- |
| `HardSearchesIT`, its first 500 payments | On `1812168`, 466 checks were still owed when the last was saved, and they outlasted the 5 s. Eight seconds later another bank and an admin's flag both got 429 |
| `RouterTest`: ten questions wait at busy copies for two minutes | On `1812168` each of three copies worked on them 450 times, or about 1,840 in the quick lane, for 10 |
| `RouterTest`: 2,000 queries are given up | On `1812168` a copy worked on all 2,000, where 16 are allowed |
| `StreamsTest` | On `1812168` a thousand cancelled streams reset the connection, and 12.6 MB of paused bodies never met the budget |
| `SeatsTest`: a former leader's trim point | The follower took that leader's seats |
| `MuleLegsTest`: a hub that is flagged again | Four of five new neighbours were lost, so `near_mule` was missed. Our first form passed all the same, because the filter was built anew |
| `SeatsTest`: [a new member with an empty disk](log-transport.md) | On `1812168` it exited in 3 of 5 tries, and with the cure in none of 5 |

## A second look at the changes after `be8af0c`

The changes to tests through `c6a77bb` were read apart from their authors, and the dating of faults by a reader who did not write it. No test was deleted, and no checker was loosened.
The three commits that moved and renamed classes were compared by script: they removed no number, test or assertion.

| Change | As strict? |
| --- | --- |
| `cab3ea6`: faults are dated by the recorder | Stricter: 0.3 s more of each is judged |
| `8e0e738`: `LegCacheTest` waits 1,050 ms for another node's news, not 300 | No. It follows the news's longer period, and bounds cost, not answers |
| `fa825d8`: the client must use all its threads only for large bodies | No, by design. Transfers need only pass a thread that is held up |
| A new test of a 2 s stall of all writers | At 70 percent of the capacity it allows 3 s, as planned. At 85 it allows 5, a limit set after 3 had failed |
| A load held at 120 percent times out under 0.1 percent | The test that was missing is back, with its limit |
| `EventsTest`, `StoredClusterIT`, `ArchitectureTest`, `FilterFilesTest`, `SeatsTest` | Stricter: more kinds of event, a second stored format, more packages and more cases. The filter file's pinned bytes changed with its format number |
| `BuggyCheck` passes head starts on | Yes. Without that the simulator would not run them |

## Three runs with the new dating

| Commit | Checks held | Ordinary load | Flood | Refusals in hard searches | Bridged partition |
| --- | --- | --- | --- | --- | --- |
| `39c8443` | 33 of 39 | 252 ms, 0.79% | 3.3% of 531,429 timed out, three in five of them in its first second | 284 | Failed; node 4 led |
| `d054080` | 36 | 106 ms, 0.15% | 1.8% of 986,182 | 0 | Held; node 0 led |
| `c6a77bb` | 33 | 180 ms, 0.60% | 1.8% of 987,207 | 0 | Failed; node 4 led |

Safety held in all three. The first had other machines, and there the power went from six nodes just before the other two.

**We took the bridged partition for cured after the second run, and it is not.** The node that is cut off now times out about 7 transfers a second, where it was 75. But nodes 0 and 1, the bridge,
time out about 10 a second each in both failed runs. They alone still reach node 4, so we guess that they ask its copies or hand it checks, while it lags. That was not traced.

**In the third run node 5 timed out 5 to 40 transfers in many single seconds**, from the leader's kill to the end, also after the power loss had restarted it. That alone fails the restart and three of the starts. We did not record
the machines' stolen time, and gave them back before the record was judged. The next run should record it. The judging of the second run also took one of the recorder's eight cores for the first four minutes of the third.

**One miss on one machine is the check's own.** An admin's call found the port of a stopping node closed, 0.1 s after SIGTERM. That is excused for transfers and not for staff. We left the rule as it is.

## Strength, and the history that the judge did not see

The judge grades by its own brute force. Its first run under faults called rings and paths through the imported hubs strong, where the cluster said weak. The cluster was right.
The history had been shaped to add no reason, so the judge never read it, but a hub's 4,000 spokes do make it busy.

Running the suite under `strict` would have left the default untested, and accepting either strength for hubs would have been weaker. Instead the import writes the spokes into the record, and the judge counts them.
The record that had failed then passed, with its spokes made again from their seed.

## Mirrors and rebuilds, on a crowded machine

An independent tester ran these on `c4c46246`, once each, on five or six shared cores of a machine whose 32 had a load of 120 to 340. They found no loss, wrong answer or duplicate.
Every judged run missed promises about time, and on that machine none can tell whether the product is to blame.

| Run | Transfers | Checks of safety that held | Ordinary load: p99, timeouts | Failures |
| --- | --- | --- | --- | --- |
| `rebuild` | 19,921 | 25 of 25 | 1,586 ms, 59% | **After all seven were killed, they got ready but approved no five probes in 60 s.** So the retention's part did not run |
| Two mirrors are added to five nodes under load | 2,477 | 25 | 334 ms, 12% | |
| Then an original is killed, a flood comes, and a member is killed and started with 12,000 entries of log (4 MB). It was ready in 19 s, nearly all of them its warm-up | 59,944 | 24 | 216 ms, 2.4% | **The original [could not start again](bugs/cluster/a-link-connected-to-itself.md),** so it showed no feeds at the end |
| Five nodes and three mirrors, with TLS: one, two and three originals frozen; two mirrors frozen; an original cut off with its mirror, and from it; an import; hard searches; two originals killed, and back with an empty and an old disk | 7,344 | 25 | 414 ms, 22% | |

**The failure of `rebuild` is not explained.** By our mistake a cluster of eight started on the same six cores during its last fault, and commits took over 400 ms. The lead also changed six times in 30 s, though all members shared those cores.
The suite needs a run on a quiet machine. That other cluster timed out every transfer of the calm banks, and `doctor.py` then ended with a traceback, since it needs one that did not. Its second start, in the last row, left the doctored records out.

Not run: `long`, `--timed`, a mirror that is killed or loses its disk, and a log of gigabytes. `upkeep` was broken off for want of memory after two faults, from which it had recovered, and its record was not judged.

**8,218 new runs of the simulator passed, and none failed.** Their seeds began at 31, 32 and 33 million. 1,574 had mirrors, which in 344 joined during the faults while a node left.
Seed 41 of `RestoringTest` failed on `418d4efa` because a right answer took 266 ms. [This cure](bugs/checks/a-rebuilt-node-inherited-no-checks.md) alone, applied to that commit, makes it pass.

## The long suites on the rebuilt system

They had not had a whole run since the plain files, parcels, cold edges, the new admission and sites. Each ran once on `f3f37b21`, on eight cores of a virtual machine whose 32 had a load of 90 to 210.
`upkeep` shared its cores with other work. **All 25 checks of safety held in every run, and the cluster recovered from every fault.**

| Run | Minutes | Transfers | Ordinary load: p99, timeouts | Floods: p99, timeouts | Checks of time missed, of 14 |
| --- | --- | --- | --- | --- | --- |
| `rebuild --timed` | 7 | 69,859 | 163 ms, 0.20% | | 5 |
| `long --timed`, five nodes, as far as the new faults below | 28 | 413,119 | 158 ms, 0.45% | 296 ms, 1.4% | 7 |
| Its rest, after an import, on `8370fd39` | 8 | 106,757 | 107 ms, 0.08% | | 3 |
| `sites --timed` | 4 | 43,674 | 248 ms, 1.2% | 202 ms, 3.5% | 3 |
| `upkeep` | 41 | 135,400 in its first half | 122 ms, 0.34% | | 5 |

| Largest misses | |
| --- | --- |
| After all five were killed | 17 to 31% timed out in the 4 to 15 s after they were ready, in each of five such faults. Some refusals lasted up to 8 s more |
| After all seven were killed | 4,066 of 4,347 timed out in 17 s. Each node had rehearsed 1,240 to 1,720 transfers, where it aims at 12,000, since seven optimising compilers shared eight cores |
| Beside one bank's hard searches | 54 of the stories' 409 transfers timed out, and beside the tenfold ones 73 of 1,278 |

So the earlier failure of `rebuild` did not come again. The second row makes a starved start its likely cause, but does not show it. The rolling restart timed out nothing.

### What the faults no longer hit

| Gap | Now |
| --- | --- |
| "Corrupt facts" flips a bit in RocksDB's tables, but transfers and rows had moved to plain files. `upkeep` damaged those only together with RocksDB's `CURRENT`, which a start finds first | Three faults of their own. In two, the node must say that it has found the damage |
| Every import ran beside live transfers, so none made a parcel | A story of `upkeep`, which fails unless parcels are there to damage |

**Our first two versions of the flipped bit were wrong,** and only the demand that the node find it showed that. One bit in the middle of each file was never found, presumably since it lay in imported history, which nobody reads.
Fifteen bits were found only in the last reads: we had asked once, for the feed alone, and before the node was ready. Now the bit lies in each file's first block, and the ready node is asked for the oldest transfers.

### The archive

| Version | What it added to `sites` on six cores |
| --- | --- |
| The backup before the faults, one host restored after another, and nodes that warm up as usual | 129 s |
| **The backup during the faults, all hosts at once, and restored nodes that are told of one core** | 53 s, and the archiver's start |

A backup of almost nothing took 22 s, in which it asks for each table of each shard, four at a time. To see the check fail, we left the killed archiver dead. It reported 23 rows and 4 alerts as lost, and the ring that did not close.

### Two cores

There `sites` failed twice, both times because none of the calm banks' 42 or 46 transfers was in time. Their latency was still falling, from 0.7 s, when the six calm seconds ended. Two of the doctor's lies need a true approval.
A gentle run now holds its calm start until five probes are approved, as it does each fault. Every lie must still be caught. If no approval comes, the run fails and says why, where it used to end in a traceback.

## The figures of `d054080` and `c6a77bb`

### Eight machines

Two runs were made, one for each of two commits, on the same eight virtual machines of 4 cores, with the clients on a ninth. Each went through the timetable's twelve faults, a
partition, and power loss on two nodes and on all. **All 25 checks of safety held in both. Of the 14 of time, 11 held in one and 8 in the other.** Misses are in bold.

| | `d054080` | `c6a77bb` |
| --- | --- | --- |
| Transfers | 1,253,957 | 1,243,106 |
| Ordinary load: p99, timeouts | 106 ms, **0.15%** | **180 ms, 0.60%** |
| A flood of 12 times what was decided | **198 ms, 1.8%** | **194 ms, 1.8%** |
| The calm banks in it | **192 ms, 2.7%** | **187 ms, 1.3%** |
| Slowest alert in a fault | 1.0 s | 1.2 s |
| Pause when the leader is frozen or killed | 0.23 and 0.11 s | 0.16 and 0.24 s |
| Pause during hard searches | 0.07 s | **Just over 0.1 s** |
| Timeouts in a restart of the leader | None | **179 of 12,390** |
| Timeouts just after power loss on all | **239 of 10,099** | **467 of 14,688** |
| Timeouts just after the other three starts | None | **33 to 55 each** |
| Refusals that no fault excuses | None | None |
| Normal again soon | Yes | **Not in the bridged partition, nor around at least four of the last five faults** |

In the second run, nearly all timeouts of the last five faults and between them were at one node, but for the first two seconds of service after power loss on all. They went on after its restart, so we suspect
its machine, but that is not shown. The bridged partition is a fault of the product: the two nodes of the bridge timed out about 20 transfers a second for as long as it lasted.

`c6a77bb` adds a loop that only answers questions, from nine nodes on. No run of this check had it.

### One machine

On a virtual machine of 8 cores, the short suite passed its 44 checks on both commits, and `rebuild` its 32 on `d054080`. The long suite was not run on either.
The promises about time do not bind there, and several were missed: 0.3 percent of the short suite's ordinary load timed out, and 11 and 30 percent of its flood.
