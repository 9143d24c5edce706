# What follows an overload

[One limit](one-limit.md) left two misses untraced. A flood timed out 11 to 16 percent of its transfers, and refusals went on for 15 s after a stall of 2 s.
**The first is mostly mended, by one clause. The second is explained, and not mended.**

A patch logged admission's state in every period, on five nodes with six cores. They carried about 3,700 a second, but that drifted by half with the machine's other work. So these runs show causes, and rank nothing.

## A flood's timeouts

They came after the flood, among its resends. The flood's own first two seconds had 2 to 4 percent of them in the three runs below.

1. Our client [paces its resends](../docs/java-client.md), so it offers little more than is answered. That is under nine tenths of the best rate, and shedding ends.
2. With no refusal to stop it, the client sends more at once. The limit has opened too, and answers turn late.
3. Timeouts and their releases cost speed. So the cluster does not count as full, and its queue is too short to count as one of resends.
4. It is therefore sat out as a dip. In one trace 50 to 90 percent were late for 1.4 s. Then shedding begins, and soon ends again.

The simulator's banks resend by the clock, so no story shows this. `PacedResendsTest` holds the cure.

Five nodes on ten cores got 50,000 a second for 8 s from `bench --banks` on six others, at scale 0.001. They decide 15,000 to 20,000. Two clusters with different rules ran side by side on a virtual machine with 32 AMD EPYC cores, and one build had switches for all the rules.
Each row has those above it. The first run of each met a busy host, and in it some alert seemed 26 to 31 s late under every rule. We did not trace that.

| Rule | Timeouts, of all that was decided | Last refusal, s from the start | Verdict |
| --- | --- | --- | --- |
| As before | 16.1%; 6.4; 11.1 | 39; 28; 26 | |
| **For 2.5 s after shedding, a queue makes the cluster full at any speed** | 7.4%; 3.1; 1.5 | 39; 27; 23 | Kept |
| The flood's strict target lasts while the rate is above the usual one | 2.4%; 1.4; 1.6 | 38; 26; 25 | Lost. On noisy hosts it held the simulator at 1,850 a second of 2,200 with none late, and a story had a refusal 3 s after its flood |
| Shedding does not end while answers queue | 2.5%; 1.1; 0.9 | 38; 24; 24 | Left out. It was not measured without the row above, and it makes shedding harder to end |

The last three rows also shed a stall's queue, as below, so the kept rule was never timed quite alone.
`ingest: try shedding through all the resends of a flood` has both lost rules, with a bound on the first one's time. The next commit removes them.

**So the target of under 1 percent is still missed.** Once the flood itself is over, 3 percent may be late wherever trips are long, and under load they nearly always count as long.

## A stall

### What the arithmetic allows

A stall of 2 s at a share *s* of the capacity leaves a backlog that takes 2*s* / (1 − *s*) seconds to work off, if nothing is wasted.

| Share | 30% | 50% | 60% | 70% | 85% |
| --- | ---: | ---: | ---: | ---: | ---: |
| Seconds | 0.9 | 2 | 3 | 4.7 | 11 |

So above 60 percent no admission is normal in 3 s. A release costs [about as much as a transfer](the-cost-of-a-release.md), and the first 1.25 s of a stall time out. With their releases, 70 percent takes 7.6 s, and 3 s allow only 48 percent.
Until then the backlog must be somewhere: at the clients as refusals, or at the nodes as timeouts.

### What the limit does

We reproduced it at 2,600 a second, where refusals went on until the load ended, 15 s after the thaw. Full size is from [its last run](where-the-time-goes.md#the-third-question).

| | Five nodes | Full size |
| --- | --- | --- |
| The load, and about the capacity | 2,600; 3,700 | 30,000; 42,000 |
| Decided in the first four seconds after the thaw | 2,988; 2,576; 1,451; 2,452 | 19,000; 24,000; 16,000; 20,000 |
| Shedding began after | 1.3 s | 1.2 s |
| The best rate fell to | 2,430 | 25,800 |
| The backlog at the thaw, and 4 s later | 5,200; 6,100 | 60,000; 89,000 |

**The backlog grows for four seconds before it shrinks.** Four things meet in them:

- The best rate is only the load before the stall, and the limit is made for that. It rises only while answers are quicker than the target.
- Once shedding has begun, the stall's queue is 2.5 s old and goes first. It took the whole limit for 1.4 s, at little over half of the load's rate, and nearly all new transfers were refused meanwhile.
- Releases begin in the same seconds.
- At full size the compilers took 0.9 of a core on each machine for 3 s.

### What failed

In the simulator all writers stalled for 2 s at 70 percent, with banks that heed `Retry-After`, on seeds 901 to 903.

| Rule | Bottleneck | Timeouts | Last refusal, s after the thaw |
| --- | --- | --- | --- |
| As it is | Checks | 3,649; 3,790; 3,590 | 2.1; 2.1; 2.1 |
| | Writers | 1,829; 1,730; 1,777 | 5.7; 5.8; 5.7 |
| Shedding takes the stall's queue too | Checks | 2,535; 943; 919 | 1.7; 5.8; 6.1 |
| | Writers | 674; 793; 655 | 7.2; 7.2; 5.3 |

It trades timeouts for longer refusals, since the queue comes back as a wave. Seven cases of the stories failed with it. `ingest: try shedding the queue of a stall` has it, and the next commit removes it.

Holding releases back for as long as anything is refused changed next to nothing in the simulator. On real nodes the last release then came after 18 and 22 s, where it had taken 2 to 5.

**Our comparison of stalls on the 32 cores is void.** We chose 12,000 a second, and those cold nodes were already refusing before the stall.

### What to try next

- Let the stall's queue in at a multiple of the limit while it has the cluster to itself. Its latency no longer matters, and at full size the machines had a core idle. The simulator cannot judge that, since its capacity does not rise with larger batches.
- Give the simulator's banks our client's budget for resends.

## A lost machine's refusals

They were not admission's. All 596 said that the sender's token had been revoked: earlier `bench` processes ended beside the run, and revoked their tokens of the same banks.
