# A head start for searches

## The problem

At full size and 30,000 a second, 0.2 to 0.4 percent of transfers timed out, and [nine in ten of those](rounds-at-full-size.md) were checks with many rounds.
A wide round takes 12 to 15 ms. A check had 98 ms, because it began at its notice: 15 ms after arrival the transfer is saved, and 16 ms later it is announced.
Its owner knows the transfer all that time, and did nothing with it.

The difficulty is that the answer must be the one at the transfer's own position, which no shard may be read at before the notice.

## The design (`a40ec07`)

Read the shards at a position that is already announced, the *base*. Every node follows the whole log, so once the transfer is saved its owner holds every
leg between the base and it, about 1,700. Add those to each slice as it comes in, and the search sees the graph at its own position without knowing the difference.

| Option | Verdict |
| --- | --- |
| Search at the base, and at the notice feed in the legs that match a probe | Not built. The two sides narrow each other, and that is only sound for the graph as it was. A late leg on one side would have to reopen ranges on the other, and trails that were dropped |
| Search at the base, and run again from the stored answers if a leg matches | Not built. A fifth of live transfers touch a hub, so we expected hard searches to match often, and a second run that plans differently misses the stored answers |
| Begin when the transfer is saved, with the recent legs added | Simple, but gains only the 16 ms. It is what transfers without a time get |
| **Ask the first round at arrival, and hold its answers until the transfer is saved** | Chosen. Nothing is ever taken back or done twice. In the model below, the first round takes about 12 of the 16 ms anyway |

Three things were not as simple as that.

**Voids.** A saved leg may be a resend, which only its notice tells. Extra legs can hide no ring, so "not found" stands. What is found with a recent leg in it waits
for the notice, and the search starts again if that leg is void. Known legs are trusted without a check and shared with other nodes, so they never learn a recent one.

**Dead ends.** A hub's thinned list leaves out the payments that no leg follows. A recent leg may follow one, and so may the judged transfer itself. Adding recent legs at the asker cannot bring
back a payment that was left out. So a question also names the judged position, and a node thins only if it has followed the notices that far. Before the notice that means no thinning.

**Cost to others.** Before its notice a search gets only the 2,048 units of work that no sender is charged for. So everything about hard searches, their leases and their proofs happens
at the true position, as before.

After the notice a search stays at its base. That is a second gain: a question at the notice used to wait for the answering node's writer to see the same notice. We have not measured that part alone.

## A model of time

One process cannot show times, so `SearchBenchmark` now gives each question a round trip from `ModelledTime`. That is log-normal around 5 ms, which makes the slowest of a dozen about 13. A young check also waits
for a tick each way, and each check has a slowness of its own. We set these from the figures at full size, before looking at the result. Its 0.41% without a head start is about what the cluster had, though on a graph of a third the size.

Seed 9 at scale 0.3, the 150,000 ring checks after the first 60,000. Milliseconds are from arrival to verdict.

| | Over 130 ms | Over 110 | Median; p99; p99.9 | Probes | Edges |
| --- | ---: | ---: | --- | ---: | ---: |
| Neither | 0.407% | 1.34% | 50; 115; 154 | 15.0 | 112 |
| The early hedge, described below | 0.304% | 1.18% | 50; 112; 146 | 15.0 | 112 |
| The head start | 0.047% | 0.18% | 34; 84; 119 | 15.7 | 114 |
| **Both** | 0.020% | 0.11% | 34; 82; 111 | 15.8 | 114 |

Flows went from 0.003% to none. A share of 0.020% is 30 checks, so it is good to about a fifth. The model draws each round trip on its own, which flatters any hedge: a second copy is no help when the asker itself is slow.

The head start is not free. Four runs side by side on a shared machine took 160 and 168 µs of processor time for a ring check without it, and 178 and 183 with it. The median rose from 22 to 26 µs.
We put that down to the probes that thinning no longer spares, and to looking for each probe in some 15 indexes. The benchmark leaves out the indexing of every saved transfer, and two more tasks for each batch on a check loop.

## Not waiting for the slowest group

A search can go on once three quarters of its groups have answered. An unanswered trail is still open, so it is planned again, and only not asked again. We built that for the benchmark (`b8bbde1`), beside switches for other ideas.
All rows have the head start.

| Change | Over 130 ms | Over 110 | Probes | Edges | More messages for each check |
| --- | ---: | ---: | ---: | ---: | --- |
| None | 0.043% | 0.175% | 15.8 | 114 | |
| Go on early, from the second round | 0.019% | 0.077% | 25.8 | 218 | |
| From the fourth | 0.031% | 0.101% | 20.5 | 159 | |
| Hedge after 8 ms, once a check has run for 35 | 0.020% | 0.107% | 17.1 | | 0.08 |
| Hedge after 6 ms, once it has run for 50 | 0.021% | 0.111% | 16.8 | | 0.05 |
| No tick for a check that has listed 64 edges | 0.039% | 0.169% | 15.9 | 115 | 0.3 leave their tick |

Going on early works, but each plan has a larger budget than the last, and it is made without the answers that would have ended the search. That nearly doubles the work. **The early hedge** gains as much for one more message in a hundred,
and also covers the round that confirms a ring. We kept it, between the two rows: 45 ms, and half a usual round trip (`ef4cbcf`). Its budget is apart from that of the other hedges, so that it leaves those for stalls.

These were tried in a working copy, on an earlier model that had no ordinary hedges and gave 0.065%:

| Change | Over 130 ms | Why not |
| --- | ---: | --- |
| No tick from the third round on | 0.062% | Most of those are old enough already |
| No tick from the second | 0.049% | Twice as many messages that share no packet |
| Do not hold the first answers, as if the position were known at once | 0.035% | It needs the second run that we had avoided. Part of the gain is only from skipping ticks sooner |
| Ask two copies at once to confirm an old check's ring | 0.055% | The early hedge does nearly that. Over half of the slowest checks find no ring |

## The schedule is spent

With all times in the model a quarter longer, which is nearer to a loaded cluster, we tried the schedule again. These were switches in a working copy. None gains what it costs, where the processor is short.

| Change | Over 130 ms | Over 110 | Probes | Edges |
| --- | ---: | ---: | ---: | ---: |
| None | 0.105% | 0.38% | 15.8 | 114 |
| Budgets of 512, 2,048 and 8,192 from the second plan, with longer first probes | 0.087% | 0.35% | 20.0 | 182 |
| Budgets of 4,096 and 12,288 from the third | 0.090% | 0.34% | 21.5 | 204 |
| A dear side gets the whole budget | 0.094% | 0.35% | 22.8 | 225 |
| Both sides move from the second plan | 0.106% | 0.40% | 15.9 | 115 |
| A hunt of at least 4,096 known legs | 0.106% | 0.38% | 15.7 | 112 |

At full size, searches that find no ring were the largest part of the late ones, and the hunt along known legs was 15% of the check loops' time. So we tried these too, at scale 0.2.
A shorter hunt saves about what its extra probes cost.

| Change | Over 130 ms | Over 110 | Probes | Edges | Legs hunted |
| --- | ---: | ---: | ---: | ---: | ---: |
| None | 0.071% | 0.32% | 13.7 | 101 | 135 |
| Finish the cheaper side at once if it takes up to four budgets | 0.075% | 0.32% | 13.9 | 103 | 136 |
| First probes four times as long | 0.066% | 0.30% | 14.0 | 142 | 138 |
| Up to two budgets, and twice as long | 0.069% | 0.30% | 13.8 | 117 | 136 |
| A hunt of 1,024 legs and an eighth of the budget, not all of it | 0.075% | 0.34% | 14.5 | 111 | 97 |
| Of 512 and an eighth | 0.078% | 0.36% | 15.3 | 123 | 79 |
| Of 768 | 0.104% | 0.40% | 17.3 | 150 | 72 |

The benchmark does not hold a search to 2,048 units before its notice. With that limit put in, the same model gave 0.105%, against 0.103% without.

## At full size

On the 32 + 5 machines, with other changes of the same day in the build, so these do not show the head start alone:

| Rate | Timeouts before | After | p50; p99 ms before | After |
| ---: | ---: | ---: | --- | --- |
| 20,000 | 0.34% | 0.027% | 72; 140 | 47; 88 |
| 30,000 | 0.39% | 0.10% | 77; 146 | 60; 113 |

Checks with many rounds are still 55 to 70 percent of the timeouts. Hedging early from an age of 30 ms, not 45, made no difference there.

## How we know that it is exact

`HeadStartTest` compares with the oracle, with a recent leg at every place of rings of every length, void legs, and scans of dead ends under way. It fails any read above the base before the notice. We broke the code in eight ways, and it failed each time:

| Break | `SeedsTest` |
| --- | --- |
| Add no recent legs | 74 of 77 fail |
| Ignore voids | 3 of 77 fail |
| Thin whatever the position | Not tried, as for the rest |
| Learn a recent leg from a ring, or from a listing (two breaks) | |
| Keep a head start across an exempt flag | |
| Add legs above the transfer | |
| Leave out recent legs at the very time of a slice's cut | |

## What we got wrong

- We expected each round gained to cut the tail sevenfold, and so about fortyfold from two rounds. The model gives ninefold. What is left are checks of five or six rounds at a slow moment, and at such a moment the log is slow too.
- At first every transfer got a head start if the queue was short. In the simulator a cluster that thawed from a freeze then refused a load that it could carry. Its old transfers spent their head starts, timed out and
  were checked again. There are now none for old transfers, and a node with a long queue at the notice gives its head starts up for a helper. The two changes were made together.
- Recent legs were at first all added, whatever a probe's limit. A flood of like payments at one account would then have made each slice of it a thousand edges long. The cut now moves back instead.
- We took looking in 15 indexes for each probe to be too cheap to matter. At full size it was 3% of the check loops' time. One table of each list's last position now comes first. Its gain was not measured.
