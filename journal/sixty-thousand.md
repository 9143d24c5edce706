# Towards 60,000 a second at full size

## The first question for many machines

All our figures from many machines are of the `strict` policy, at 42,000 a second or less, and from one client. One machine cannot show what tunnels, wake-ups and four cores cost.
So before rebuilding: where do the processors and the timeouts go at 60,000 a second under the `graded` default, on 33 + 5 machines? A tenth of the data answers that in a quarter of an hour.

`37b8aaa1` held scale 0.1 from seed 7101 on 33 + 5 machines of four cores, with two clients. Each run was made once, in this order. The mean graph machine lost 0.22 to 0.26 of a core to steal, and the worst 2.

| Rate | Seconds | p50; p99 ms | Timeouts | Busy cores: processes; machines |
| ---: | ---: | --- | ---: | --- |
| 30,000 | 50 | 51; 92 | 0.003% | 36; 57 |
| 60,000 | 70 | 55; 110 | 0.033% | 49; 72 |
| 85,000 | 35 | 61; 143 | 0.53% | 60; 88 |

We had expected 60,000 to miss, as 65,000 had on half as much data. So the size of the data, and not the fixed cost alone, is what holds full size at 30,000. Three points give about 40 fixed cores and 0.56 ms for each added transfer.

- At 85,000, rounds caused 50% of the timeouts, one slow peer 24% and the log 14%.
- A graph machine switched threads 48,000 times a second at 60,000. Only 11,000 of those were ours, and most of the rest the tunnel's.
- Checks took 40% of a graph node, the mesh 19, the front loop 11, HTTP 7 and the writer 6. Reads of RocksDB were 11%.
- At 85,000 `bench` saw alerts 7 s late. Its one reader of the feed got a page in 0.4 to 2 s, so the reader may have been what was late.

## The second question

Answering on the sockets' thread and letting links take turns halved the packets of 17 local nodes. Does that lower the cores and the timeouts where a packet costs ten times as much? Old and new take turns on the same small data.

**We got no answer.** Four of the eight runs never began, because we gave the clients under 25 s to get ready, and made that mistake twice. They were the ones that should have warmed the nodes. So 80,000 and 85,000 a second
met cold compilers, and both builds collapsed, with 2 to 8% timeouts and alerts 50 to 90 s late. That shows only that a cluster which has just started must not be given its peak, and that the old admission did not save it.

The clients' own collector may have had a part: see [offering load](offering-load.md).

## Full size

The same 38 machines then held scale 1 from seed 88212, with three clients. The question was whether the rebuilt path carries 60,000 a second there. **It does not, and no ten-minute run passed.**

A first load, of `ccc35231`, crawled at under 100,000 identifiers a second, and we ended it after 12 minutes. [Chunks of two files met in the ledger](import-beside-the-log.md). The second, of `07bea257`, took 21.4 minutes, of which reference data took 4.8.

The hosts were busy. The mean graph machine lost 0.33 to 0.64 of a core to steal, where the first question's had lost 0.24 and the last release's run 0.13, and in every run that we looked at a few lost 1.5 to 2.2. No older build ran beside these, so **they do not show whether the new code is faster or slower.**
Each run was made once, in this order. Latencies include the waits of refused transfers.

| Commit | Rate | Seconds | p50; p99 ms | Timeouts | Refusals | Busy cores | |
| --- | ---: | ---: | --- | ---: | ---: | ---: | --- |
| `27751d00` | 45,000 | 50 | 80; 17,400 | 1.5% | 800,000 | 79 | Cold compilers. The lead moved at second 14, and the refusals never ended |
| | 30,000 | 50 | 54; 113 | 0.12% | 0 | 63 | The worst steal |
| | 45,000 | 50 | 85; 28,600 | 1.1% | 1.3 million | 81 | Every node was [refilling its filter of ids](plain-files.md#refilling-the-filter-of-ids-lost) |
| | **38,000** | 60 | 50; 102 | 0.07% | 0 | 66 | The one pass |
| | 60,000 | 50 | 69; 22,600 | 1.2% | 1.2 million | 80 | It decided 60,000 a second for 15 s, with 1 to 5% timeouts, and then shed |
| | 40,000 | 600 | 48; 4,500 | 0.23% | 880,000 | 65 | 0.08% in its first two minutes. Two graph machines vanished at about second 380 |
| `4c817e9a` | 45,000 | 80 | 79; 18,500 | 4.5% | 1.1 million | 77 | 31 graph nodes, from a fresh start. The ten minutes after which lost copies are rebuilt ran out about then |
| | 55,000 | 50 | 98; 23,000 | 3.0% | 1.5 million | 83 | The same |

We do not know why the two machines went. They left in the same second, and both had shown no steal at all, so we suspect their host. Lack of memory is not ruled out. We also gave the machines back without noticing that the clients' files had not been copied.
So the last three rows have only their summaries, without the count of wrong answers, and we cannot tell how many of the 880,000 refusals came before that loss. The other five had no wrong answer.

## What it showed

- **The processors are not full on average, but the starved ones are.** At 60,000 the mean graph machine had 2.3 of its four cores busy. An urgent question took 6 ms at the median and 57 at p99. Rounds caused 56% of the timeouts and one slow peer 26%.
- **Urgent packets took the place of those that we saved.** At 45,000 they were 87,000 of the mesh's 141,000 a second. One budget for a whole node, spent on its oldest checks, is the next thing to try.
- **Shedding still feeds itself.** Once it began, the cluster decided a fifth to a third less than it had just before, and it never ended while the load lasted. The more lenient target of `4c817e9a` got no fair trial, and did not end it there.
- **Restarts apart, the lead moved six times in 40 minutes,** and the move that we could place cost thousands of timeouts.

## On one machine

Five nodes and the client shared 32 cores, at scale 0.003 from seed 71933 and 65,000 a second for 15 s. The builds took turns, each with its own client and its own default rules.

| | `842b30a7`, strict | `4c817e9a`, graded |
| --- | --- | --- |
| Result | gave up; missed; **passed** with a p99 of 82 ms | missed all three |
| Refusals | 267,000; 591,000; 0 | 429,000; 492,000; 512,000 |
| Timeouts | 1.6%; 2.7%; 0.001% | 0.7%; 0.3%; 6.8% |
| Processor seconds of the whole run | 1,877; 1,723; 1,657 | 2,071; 2,287; 2,180 |
| Seconds that its cores waited for the host | 639; 54; 30 | 229; 375; 194 |

No answer was wrong. The new code took a quarter more processor time. Its turns also had the busier host, and it resent what was refused for longer, but nothing here shows a gain. We chose a rate too high to rank them: the next comparison needs one that both carry.

## The third question

Those runs left three things that five nodes on one machine do not show, and we had kept too little of them: what an import waits for, why shedding goes on, and why the lead moves.
This time every node's metrics are saved every two seconds, with its log. The same 38 machines are needed, since the starved ones matter, but a quarter of the data is enough. They stand in three sites, so that one can be cut off at the end.

`a49c2dc2` held scale 0.25 from seed 5150, which took 245 s to load. Each run was made once, in this order, and no answer was wrong.

| Rate | Seconds | p50; p99 ms | Timeouts | Refusals | Busy cores | Mean steal |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| 60,000 | 60 | 41; 88 | 0.037% | 0 | 65 | 0.30 |
| 90,000 | 45 | 62; 24,600 | 0.59% | 1.3 million | 79 | 0.38 |
| 30,000, with sites 7 ms apart, and the leader's cut off for 45 s | 150 | 81; 2,570 | 2.0% | 206,000 | 51 | 0.40 |

- **Admission took a slow log for load.** With 7 ms between the sites it refused 3,000 a second of 20,000, on machines that had 1.4 of four cores busy. A leader that lost 1.6 cores for 4 s cost 86,000 refusals. Less load cures neither.
- **The starved machines stay starved.** One lost over two cores for the whole quarter of an hour, and over one even while it was cut off and idle.
- Half of the timeouts at 60,000 came from three moments in which a whole machine stood still.
- The site's loss timed out 43,000 transfers in 15 s, and its return 32,000. A member that was 45 s behind asked for the lead.
- Nothing moved the lead under live load, so the six moves before were not reproduced. It moved twice during the import.

## The fourth question

Four cures came of that, each shown only in a model or on one machine: for the import, for shedding, for starved machines and for a site's return. Do they hold where steal and tunnels are real? The same runs are repeated before full size is loaded.

The data was the same, on other machines, with a mean steal of 0.25 to 0.50. The build was `6dcefb62` with the trial of the new routing.

| Run | Before | Now |
| --- | --- | --- |
| Loading | 245 s | 171 s |
| 60,000 a second | 0.037% timeouts | 0.012%, over 80 s |
| 75,000 a second | | About 0.15%, and one burst of 25,000 that we could not explain |
| Three members of the log stand still for 2 s, at 75,000 | | Shedding ended after 12 s, but with 240,000 timeouts: the backlog had been learnt as the usual latency |
| Far too much: 90,000 before, and now 160,000 | 80,000 decided a second, 0.6% timeouts | Between 71,000 and 109,000, with 4.2% |
| The leader's site is lost | 43,000 timeouts, and refusals | 5,600, and none. A move of the lead 30 s later cost 13,000 |
| It returns | 32,000 timeouts | Unnoticed, in the 19 s that the run still lasted |

### Compiling without traps: lost

After every hiccup the optimising compiler worked three times as hard on all nodes, since rare paths had thrown its code away. We guessed that this turns a hiccup into seconds of timeouts.
So every other node ran with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, in one run at 60,000 a second with two stalls of the log of 250 ms.
Those nodes took 5 to 20% more processor in each loop, while clients gave them a tenth fewer transfers. After the first stall they still compiled 70% as much as the others, their checks queued longer, 2.7 ms against 2.1, and they timed out as many.

## The fifth question

Does full size now load in ten minutes, sustain 60,000 a second for ten more, and lose a site? The same machines answer that, on a new seed.

**It loaded in 600 s and sustained 60,000 a second.** [A later entry](figures-of-the-manual.md#full-size) has the figures. Neither build is a commit of this history, since each merged work that had not landed yet.

| Runs, in order | Build |
| --- | --- |
| The load, the ten minutes, and the sites | `af236dad`, with the searches' changes through `fa419b94` and the routing's through `c2c59318` |
| After a restart: 75,000, the stall, the flood, and 66 nodes | `c4c46246`, with the three changes to admission that landed before `d1e95bc1` |

- **We cannot share the gain out.** The hosts stole 0.35 of a core, where the failed runs' had stolen 0.33 to 0.64, and no older build ran beside it. Each change's entry has what it gains in a model or by itself.
- Rounds caused 45% of the timeouts, one peer 32% and the log 13%. The first two minutes timed out 0.11%, and the last three 0.02%. The lead moved twice, and no second near that had over 430 timeouts.
- **At 75,000 the log takes over,** with 52% of the timeouts. Each of its trips grows from about 9 ms to 15. We suspect the feed: four followers send 260 MB a second, and two send nearly all of it when the others are starved.
- We meant to cut off the leader's site, but the lead left it 29 s before. So that case is measured only at a quarter of the size. The clients were still checking the ten minutes' approvals meanwhile, at a low priority.
- While the site was away, two of the three remaining members lost up to 2.1 cores for ten seconds, which timed out 9,000 transfers. The archive's lag peaked at 3.8 s, at the cut.
- In the flood the cluster decided a half more than it sustains, which is the opposite of what it did before. Its clients saw more timeouts once they only resent, and we did not find out why.

## The sixth question

Do 66 graph nodes carry half as much again as 33? The model says so, but it has no feed that fills a link. The full-size data is loaded and measured already, so 33 mirrors are added to it, which also times their rebuild.

**Not shown.** 100,000 a second timed out 0.17% in 80 s, with 148 busy cores. That is 1.67 times what 33 nodes sustain, and under half of what those timed out at 75,000. We should have run 90,000, which is what we had asked: ten seconds of the ramp around it had 0.03%.

- Rounds caused 54% of the timeouts, and the log 30%. Two followers each fed 110 to 135 MB a second.
- A transfer cost more than on 33 nodes at 75,000: the front loops 147 µs against 92, and the writers 99 against 66. Twice as many nodes follow the log and write.
- One graph machine vanished as the run ended. Like the two before, it had shown no steal at all in the minutes before. The others had 1.7 GB of memory or more to spare.

## On one machine again

At a rate that both carry, the new code [answers sooner than `842b30a7`, and takes a tenth more processor](five-nodes-on-32-cores.md#against-842b30a7), in all three pairs. It also grades its findings, which the old does not.
So five nodes have gained no capacity, and 80,000 a second on 32 cores is still out of reach.

## Next

1. Spread or shrink the feed, which is the next limit for 33 nodes and for 66. [It was mostly steal instead](what-slows-the-log.md).
2. [Seat a fourth member](a-fourth-seat.md) soon after a site is lost, and replace a starved leader sooner.
3. Find why listing at the shards rose from 6 to 9 percent of a node.
