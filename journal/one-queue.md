# One queue before a concurrency limit

## The problem

Just past its capacity, full size refused 1.3 million requests and alerted 26 s late. On one machine the same code passed 75,000 a second once and collapsed there twice.
We read [rationing](rationing.md) for the causes, and found three:

- **The door was open until an overload was proved.** What came meanwhile was saved, timed out, and then owed its checks. So the proof had to be quick, and a quick proof takes stalls and chance for floods.
- **A timeout freed its place**, though its check had not begun. Nothing bounded those checks until they were 3 s old.
- **Refusals fell at random.** With seven tries, shedding 5 percent takes a chance *p* of refusal with *p*⁷ = 0.05, so *p* = 0.65 and there are 1.75 refusals for each transfer. If one costs a fifteenth of a decision,
  they take 12 percent of the capacity, which raises the excess, and so on up to about a quarter. Near no excess the slope is infinite, so refusals can keep themselves going. This is arithmetic, and was not measured on many machines.

## The design

[The manual](../docs/guarantees.md#overload) has the rules. The loser is `25ff440b`, and the winner came with `8ceb96e4`.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where does a backlog wait? | At the node, unsaved. The limit is always on, so there is time to tell a stall from a flood | In the log and the check loops, as before |
| What happens to one that can no longer be in time? | It waits behind the new ones, and is shed only if the queue stands | Refusing it at once is simpler. But a stall of a second, or a lost site, must refuse nobody |
| Who is refused? | The same requests again, by a hash, as in DAGOR's levels. The part that fits comes from the bank's share, as in core-stateless fair queueing | New before resent: a resend goes to another node, which cannot know it |
| Whose share? | The cluster's, in work | A node's own queues. At full size a node holds under one waiting request for each bank |
| What steers the limit? | The mean latency of all nodes, which adds up exactly and is what Little's law needs | The loops' queues, which miss waits for a core and tie admission to how the loops are built |

We had hoped for less code, as twice before. It is 1,660 lines and 78 constants, against 1,360 and 69 counted the same way.

## What each step gained

Each row is the simulator, mostly one seed, with the steps above it in place.

| Step | Before | After |
| --- | --- | --- |
| A timed-out check keeps its place | A flood's first timeouts left 300 checks waiting. They took turns 1.5 s later, and 5 percent timed out again | No second wave |
| No growth in a period without answers | In a stall the limit rose from 50 to 970, and 1,980 checks were owed | About 80 a node in flight |
| What a pause has made late does not keep new ones out | 150 timeouts after four slow hand-overs, and 57 to 61 with only timed-out checks left out | Under the story's 50 |
| In an overload, at most 1.5 times what the target needs | Requests of 20 filled what chance had left unused. 8 of 48 runs failed | 3 of 38, of nearly the same stories |
| A floor of two requests while nothing stands, and requests go in whole | The limit fell below one request of 100, and 13,900 of a carried load were refused | None |
| A costly sender has half the limit's work in flight, and cheap ones are spared | 44 timeouts of a calm bank, when the costly one's quota let it in again | None |
| The end of shedding is hastened while the cluster does less than it has | On noisy hosts 3,200 were refused over 3 s after a flood, at a load that had been carried | None |

With the hash, at 125 percent of the capacity, 71 and 82 percent of the capacity were decided at the first try, with 2.6 and 1.5 refusals for each decision. Random refusals would give about 26 percent and 3.7, by the arithmetic above.
We did not run it without the hash.

## What we got wrong

- **The base is the hard part,** as [the first designs](admission.md) had found. Learnt quickly, it followed a creeping load up to 58 ms where 13 was true. Taken from the first answers of a flood it was 100 where 48 was true.
  Taken as their least it was 59 where 79 was true, and then the target lay under the latency of an idle cluster. It now rises slowly, falls fast when it is plainly wrong, and rises fast only when cuts have cost 40 percent of the throughput in vain.
- **A fixed bar for "slow"** of 85 ms held slow machines at their lowest target with no timeout at all. It now lies between the base and the deadline.
- **The floor faded in 5 s.** On real nodes whose cores went into refusals, latency stayed high whatever the limit was, and it sank to 4: 150 decided a second, where rationing kept about 900. It now fades in 25 s.
  The same run shed load at 100 a second over three overdue transfers. A queue must now be 50 transfers and several requests long.
- **Equal banks that send requests of 20 mostly looked within their share,** by chance, and so passed the limit. A bank must now fit with two more requests.
- **Shedding all that a long stall leaves** ends its refusals soonest. But the stories ask that the first second of a stall is refused nothing, so those are kept, and near capacity they then displace new ones.

## In the simulator

The stories of overload and stalls, unchanged, with every seed shifted six ways. The four that were marked as known bugs are left out.

| | Failures in 576 |
| --- | ---: |
| Rationing | 12 |
| One queue, as it first came | 17 |

So it was no steadier than the design that it replaced. Five of the 17 were the first second of a flood at an idle cluster, and five a wave that meets a stall. Three changes followed:
a request waits less as answers take more of the deadline, a new sender passes the limit by only a part of what it has been given, and no wave is drained before the reports have shown it.
With those and the changes below, 3 of the 576 failed: that wave, one timeout after a stall, and the burst after a slow hand-over, each on one shift.

`aStallOfASecondIsOverInFiveOnEverySeed` failed on all six shifts, and now passes on its own seeds. `SurgeTest` is new. In it a stall of 2 s has no late alert, and refusals end within 1 s at 30 percent of the capacity.
At 40 percent a few came just after that second.

Two later failures on the committed seeds were mended in the product. Requests of 20 at a fifth above the capacity timed out 0.12 percent, so 1 percent of answers may now be slow in an overload, where it was 3.
And with all check loops stuck, the limit kept so few checks owed that the guard of 256 overdue ones no longer refused anybody. It is now 128. That in turn refused a bank whose hard searches a stalled loop could not report,
and no value passed both stories, so the reports of load now count hard searches too.

## On real processes

Five nodes on four cores and `Flood` on two more, at scale 0.001, of a machine whose load from other work was 40 to 220 on 32 cores. That is too noisy to rank the designs.

| One run each, in turns, 640 to 1,200 a second for 25 s | In time | Timeouts | Refusals |
| --- | ---: | ---: | ---: |
| Rationing | 16,417 | 97 | 91,469 |
| One queue | 21,543 | 1,009 | 20,640 |

Most of those timeouts are of three seconds in which the machine was starved, and which the queue sat out. At 4,500 a second the refusals and the client used up the cores, and under either design next to nothing was in time at the client.
[What a refusal costs](rationing.md#what-a-refusal-costs) still holds: at three times the capacity and seven tries there are 14 for each decision, by any rule.

## At full size

The first run, at 45,000 a second on hosts that lost 0.43 of a core each to steal, refused a load that it could carry. One noisy second, with a tenth timed out, began the shedding.
For the next 14 s it decided about 80 percent of the load at 0.1 to 0.4 percent timeouts, on machines that were 55 percent busy, while the clients' backlog grew.
We infer that steal kept the latency over its target whatever the limit was. The guard against futile cuts waits for a loss of 40 percent, so it never acted.

Now the target is lenient up to 1.1 times the rate that the cluster had been carrying: 45 ms over the base, unless 3 percent are late. In `SurgeTest.hostsThatTurnSlow…`, with slow writers, 3.3 percent timed out before and under 1 after.
That story does not show the lasting refusals, so it is weak evidence for the cure.

## Still open

- A flood of full requests times out a calm bank's transfers as it begins, and so does a flood of costly mule checks on shared cores.
- Near capacity, refusals outlast a stall of 2 s by more than 2 s.
- Catching up and rebuilding do not pass this queue. A node that returns gets its share gradually from the client, and not from admission.
