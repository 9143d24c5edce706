# Where the lead goes

## The problem

Every transfer passes the leader three times, so a bad leader slows or stops the whole hub. Release 0.1.0 had one rule for each way of being bad that we had met:
a watchdog for a stalled loop, a comparison of disks inside the log, and a limit of 5 s for getting ready. The ways that we had not met had none.
A leader whose message port was blocked kept its majority on the log's port, and no decision came for 44.7 s of a 45 s cut. A bridged partition did the same.
A starved leader stayed for good.

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| More rules on the leader | A leader that is stuck or cut off cannot apply them |
| Move when trips are slower than they used to be | A step in load looks the same, and would bring a cold leader just at the peak. A leader that is slow from its first day is never caught |
| Members ping the nodes, and compare their round trips | A starved member sends only while it runs, and has its answer before it is stopped again. It would measure itself as fast |
| **Nodes ping the members, and say whether they would gain** | Chosen |

## The rule

Each node knows how long its batches take to come back committed. For each member it also works out a cost: three round trips of a ping, since a trip meets the
leader about three times, plus the wait for that member's disk. A ping that is not answered costs its age, and a log that stands still counts against the leader.

A node *would gain* by a member if the leader costs over twice as much and 3 ms more, and the difference is a quarter of its trips. The member asks for the lead when most
nodes have said so for 1.5 s. A node that gets no service at all counts twice, and the wait is then 0.25 s. The request goes over the log's port, to the log's own thread,
so it needs nothing of the leader's loops.

- **Trouble that all share moves nothing**, since no member is cheaper.
- **The best asks first.** Each place lower in the nodes' ranking waits a quarter longer. A member that hears fewer nodes than another is not ranked.
- **Leading may itself be what makes a machine slow.** So a member that has taken the lead tells the others to wait four times as long, until the nodes have been content for 3 s.

One test stayed beside it: a member that is stopping, leaving, or has a writer 5 s behind is *unfit*. It is no candidate, and passes the lead on before the nodes can feel anything.

## No more draining

The node that took a transfer now owns its deadline, so a new term times nothing out. The leader no longer calls an intermission or waits for verdicts, and nobody refuses.
The price is that a hand-over which outlasts a deadline times transfers out, where it used to refuse them.

## What we got wrong

- **The first rule subtracted twice the rival's cost from the trip.** A leader with a third of its processor adds only about 6 ms to a simulated trip, and kept the lead on all three seeds.
- **Pings went every 120 ms, and a simulated machine is starved in periods of 15.** Each node then met the leader at the same point of its period every time. Linux hands out quotas
  every 100 ms, so real machines could do the same. The gaps now vary.
- **Each member first kept its own count of moves that had not helped.** The deposed leader had seen no complaint, began from nothing, and took the lead back: six moves in 30 s, with a
  slowness that followed the lead. The count now travels with the lead.
- **We expected a move when the leader's messages are lost but it still hears.** None came, and rightly: batches reached it, and commits left by the log's port.

## Results

`LeadTest` has each case in the simulator. These are three runs of `promises/run long --rate 40` with only these faults, at `9ecd754`: five real nodes with TLS, on
a 32-core machine that did nothing else. The first column includes up to 0.2 s of polling.

| The leader | Had lost the lead after, s | Longest gap in decisions, s | Timeouts, of about 2,000 |
| --- | --- | --- | --- |
| Is killed | | 0.09 to 0.12 | 0 |
| Is frozen | | 0.14 to 0.16 | 0 to 10, of about 600 |
| Has its message port cut | 0.7 | 0.39 to 0.50 | 26 to 125 |
| Cannot reach two followers, which reach the rest | 0.7 | 0.05 to 0.09 | 18 to 26 |
| Runs for 10 ms of every 30 | 2.3 to 2.5 | 0.06 | 0 |

From a member's request until it led took 18 to 44 ms. These runs had one election that no fault explains, begun by the followers' watch. Two more runs, of five minutes each, shared
their machine with a load of 60 to 100. There the nodes moved the lead once without a fault, while they were still warming up.

On 11 + 5 machines at 14,000 transfers a second, a leader with a third of its processor cost 5,700 timeouts in the 3 s before the lead moved. So the 1.5 s now pass three
times as fast while most trips take over 40 ms, since three of those use up a deadline. Real machines showed that sign to be too late, and [the timeouts themselves replaced it](one-node-in-trouble.md).

A slow disk was run only in the simulator. **The margins have not met busy hosts at full size**, where the leader's own work may look like slowness.
If so, the lead will move after 1.5, 6, 24 and 96 s, and then every six minutes.
