# Shedding that ends

## The problem

Once [full size](sixty-thousand.md#full-size) had begun to shed load, it never stopped. One of three clients went from 20,000 decided a second to 9,000, while its median stayed at 60 to 70 ms.
Those runs have no record of the limits, so we traced five real nodes on six shared cores, each paused for a few milliseconds at a time. With 22 in flight at a node answers took 62 to 102 ms, and with 90 they took 56 to 90.

- **The limit was steered to a latency that less load did not bring.** Over 1 percent of answers are slow at any load, so the target sank to 1.2 times the base. The base falls faster than it rises, and so lies under the mean.
- **The floor was 30 ms of the best rate,** which suits the simulator's answers of 13 ms. At full size that is 1,800 in flight, and at 65 ms each, the 27,000 a second that we saw.
- **Thresholds of none, or of 50 overdue,** are a millisecond of traffic there, which one starved node gathers.
- **The simulator's banks gave up after a second,** so no backlog kept the excess going. With banks that never do, and hosts that pause, it shows the fault: `SurgeTest.busyHosts…`.

## What each step gained

Each row has the steps above it in place. Figures from the simulator are of one seed.

| Step | Before | After |
| --- | --- | --- |
| A floor for the proven rate, a target that keeps room over the base, and thresholds that grow with the rate. Busy hosts in the simulator, after a stall of 2 s | Refusals to the story's end, 16 s later | They end within 6 s |
| The same, on five real nodes at 5,000 a second, one run each on noisy cores | 100,000 refusals, 3.2% timeouts | 1,700; 0.4% |
| Room for the log's trips, and shares of the floor by what each node is sent. Hops of 8 ms in place of 3; of 20 ms for 4 s | 7,600; 54,800 refusals | None |
| A queue does not age while the rate still rises. A jump from idle, with answers of 75 ms | 273 refusals | None |
| A stall's late checks keep out no new transfer. Timeouts after a stall of 0.6 s, at 75% of the capacity | 768 | 29 |

## On 38 machines

The first four rows ran on 33 + 5 machines, once. At 75,000 a second, the edge of their capacity, three log members were stopped for 2 s. Shedding ended after 12 s, but 240,000 timed out. At 160,000 a second, 4.2 percent did. The nodes' logs showed why:

- The stall's backlog was learnt as a base of 109 ms, so the target stood at 115 for as long as they shed.
- Twice the capacity often did not count as a flood, since the bar was 1.75 times a noisy peak. It is now 1.25.
- Trust in the proven rate stuck at none, since the late answers that it allowed were a share of itself. That was our mistake of that day.
- The log's trips are not free of the load after all. They grew from 33 to 70 ms, since the front loops wait for cores.

We mended those together, and also let a request of a flood wait as little as 8 ms, so we cannot say what each gains. Five nodes and the client then shared 32 cores, at scale 0.002 from seed 52009.
The load rose to 120,000 a second in 36 s, and the next 10 s count. The builds took turns, and the host grew quieter as they did.

| | Before | After |
| --- | --- | --- |
| Decided a second without a timeout | 24,200; 37,700; 50,000 | 39,500; 44,700; 60,500 |
| Timeouts | 3.6%; 3.5%; 4.9% | 0.99%; 0.68%; 0.37% |

## What lost, or was not built

| Option | Why not |
| --- | --- |
| The lenient target of `4c817e9a` | It switched on and off within half a second. The target swung between 28 and 68 ms, and the limit between 208 and 654 |
| Ending sooner whenever the rate is under 90% of its peak | On noisy hosts it mostly is. Shedding ended in a backlog, 15 percent came late, and it began again |
| Joining the others' shedding at their first refusal | A paused node shed its backlog late, which started the others again |
| Lowering the base while answers are late | It reached 39 ms where answers took 90 |
| Probing how the latency follows the limit | It is the one sound test of whether a cut helps. By our estimate the noise of full size needs 3 to 5 s for each answer. Not built |

We had hoped for less code, for the fourth time. It is 200 lines more.

## Five nodes on 32 cores

We had taken the misses at 65,000 a second there for the same fault. They are mostly a lack of cores. At scale 0.05 from seed 40417, three runs each in turns, 15 s each after a restart and 30 s of rising load:

| At 40,000 a second | `842b30a7`, strict | `418d4efa`, graded |
| --- | --- | --- |
| Nodes' cores | 18.2; 16.6; 17.4 | 21.4; 17.3; 21.9 |
| Of those, the check loops | 8.3; 7.7; 7.7 | 7.5; 7.5; 8.7 |
| p99 ms | 101; 70; 61 | 100; 78; 152 |
| Timeouts | 0.05%; 0.001%; 0.002% | 0.04%; 0.09%; 0.19%, with 4,900 refusals |

So the newer code was no better, and in its tail worse. Its compilers took 1.1 to 1.4 cores against 0.8, and each of its runs also sent a flood, which made its graph denser for the next.
Offered 80,000, it decided about 50,000 to 55,000 on 21 cores, of which checks took 10, HTTP 3 and writers 2, while the client took 5. The check loops were awake for 85 to 90 percent of the time.

## A pause's refusals no longer count

After the story's backlog was gone, up to 3 percent were still shed, which is over the 2 that keep shedding going. A request that sat out its node's pause is overdue before it has asked for room.
It is still refused while shedding lasts, but no longer prolongs that. The last refusal came so many seconds after the stall, on seeds 56 to 59. We did not try this on real nodes.

| Bottleneck | Before | After |
| --- | --- | --- |
| Checks | 6.5; 7.0; 5.9; 5.5 | 6.0; 6.8; 5.7; 5.5 |
| Writers | 7.0; 6.8; 6.4; 6.6 | 6.5; 6.5; 5.5; 6.6 |

## Still open

- A flood's first seconds still time out many: 38,000 in the worst of the three runs above.
- The story of busy hosts allows refusals for 8 s after the stall, and earlier builds took 6 to 9.5, by the seed. Ending once the load fits the proven rate did not clearly change that.
  Its margin stays small: at 65 percent of the capacity, the backlog of 2 s takes 3.7 s even without pauses, and a resend waits up to 1.5 s.
