# Where the time goes

## The first question

Before we choose what to speed up: at full size and 60,000 a second, which phase of the load and of a transfer takes the time, how far is each from the hardware's limit, and why are the last ones last?
And at what rate does the cluster give way, and where? One machine cannot say, since it has no tunnels, no hosts of differing speed, and no room for the data. So we need 33 + 6 machines and three clients, for about 35 minutes.

## The first table

`b670e946` held `meridian` at scale 1 from seed 31877, on 33 + 6 virtual machines of four cores and 16 GiB in three sites, with TLS, 40 banks' tokens and three clients. **Everything ran once.** The mean graph machine lost 0.14 of a core to steal.
A patch wrote down the stages of every 64th transfer and every 16th entry. Each machine's counters were read every 5 s, and async-profiler ran on four graph nodes and all six members.

**Under the default rules the cluster did not reach 60,000 a second** ([below](#pushed-to-its-limit)). So the transfers' rows are from 150 s at that rate with `release_clean_timeouts` off. That run timed out 0.57 percent, refused nothing, and gave no wrong answer in 45,514 plants and the evidence of 12,999 alerts. No approval was searched again.

| Phase | Took | The limit | Half had finished | 90% | The last; or the slowest 1% | Up to the 90%, the time went on | Why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- |
| **The load**, in seconds from its start | **981** | **85** | **844** | **859** | **979** | Computing 59%, sending 14, the disk 1, steal 3, idle 21 | A slower machine |
| Accounts; nine loaders | 138 | 20 | 129 | 136 | 138 | Computing 66%, sending 7, steal 3, idle 23. For 80 s the nodes' rehearsal took half of the cores | Little between them |
| Identifiers and flags | 90 | 20 | 227 | 227 | 228 | Computing 33%, sending 16, steal 4, idle 47: waiting for the log, whose leader sent 93 MB a second | Flags wait for all identifiers |
| History | 523 | 85 | 745 | 751 | 751 | Computing 60%, sending 19, the disk 1, steal 4, idle 17 | One window paces all loaders |
| Merging; 33 machines | 230 | 0 | 844 | 859 | 979 | Computing 67%, sending 7, the disk 4, steal 2, idle 20 | One machine began 41 s behind, and its host then took 1.1 cores. The other 32 idled for 85 s or more |
| **A transfer** at the client, in ms | **60** | **17** | **60** | | **149** at the 99th | | |
| At its node | 60, the mean | 15 | 54 | 84 | 134 at the 99th; 152 in the mean of that 1% | Waiting for the log 74%, for answers 13, for a batch 9, for a loop 3. Its check computes for under 1% | Rounds: 79% of them lost most in the check |
| The way in, until its batch leaves | 5.0 | 0 | 4.8 | 8.1 | 13; 10 | Waiting for the node's next message to the leader | |
| Saving | 13.6 | 5.1 | 12.6 | 17.6 | 30; 23 | Two periods of the log, in which it crosses the network five times | A starved feeder or node |
| Writing, by machine, from when the first have the entry | 1.7 | 0.1 | 2.2 | 5.4 | 16 for the usual entry, and 200 for one in a hundred | Waiting for the entry 0.9 and for the writer 0.6, computing 1.0 | Two starved machines were last for 26% of entries. No notice waits for them |
| Announcing, with the writing | 14.6 | 5.1 | 13.4 | 19.6 | 29; 18 | Two periods of the log | As for saving |
| Waiting for a check loop | 2.4 | 0 | 0.9 | 6.0 | 21; 11 | Waiting for a core | Its node's steal or upkeep. A fifth of the slowest went to a helper |
| The check's rounds after the notice | 10.9 | 0 | 5.0 | 30.7 | 71; 73 | Waiting for answers. The median check computes for 12 µs, and the mean one for 241 | More work: checks of over 70 ms waited for 14 answers at the median, in about six rounds, and computed for 3 ms. One long wait explains 3% of them |
| Recording the verdict | 13.2 | 5.1 | 12.2 | 17.2 | 28; 18 | Two periods of the log | As for saving |
| The request and the reply: the two medians' difference | 6 | 2 | | | | The network, HTTP and the client | Not traced |
| **Processor time** for a transfer, µs | **1,072**, and 1,534 with the tunnels | **300** | | | | Of a graph machine's four cores: computing 36%, sending 24 (18 of it in the tunnels), sleeping and waking 5, the disk 1, steal 4, idle 30 | |

For machines, the shares are of all their cores' time, by the kernel's counts. *Sending* is what the machine spent outside our process, which is nearly all the tunnels, and our own sockets and TLS. A request's shares are of the mean of the quickest 90 percent.

| Limit | How we counted it |
| --- | --- |
| The load | A graph node ends with 17 GB. Its tunnel carries about 200 MB a second, and its disk wrote 214 at best, so either needs about 85 s, side by side with all else. Reference data passes the log as 7.9 GB, or 40 s. Merging would need no time of its own if it kept up |
| A transfer | Three trips through the log of [5.1 ms](a-trip-through-the-log.md#the-account), and the client's round trip of 2. Most searches could end during the first two trips |
| Processor time | [The roofline](roofline.md), with the sockets that 33 machines need. It is an estimate. At 300 µs the 132 cores would carry over 300,000 a second beside their tunnels |

So a transfer takes 3.5 times its limit in time and in processor time, and the load 11 times.

| µs for a transfer | Checks | Their sockets | Front | HTTP | Writer | Background; disk | Collector | Upkeep and RocksDB | The log and its feed | The rest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| | 368 | 195 | 159 | 73 | 54 | 60 | 32 | 42 | 29 | 60 |

### Pushed to its limit

| Ramp, in order | Gave way at | How |
| --- | ---: | --- |
| The first, under the default rules | 46,000 a second | A feeder's host took two of its cores. Within a second every graph node compiled on two cores, and 54,000 transfers timed out in 3 s. Admission then shed until we stopped the load two minutes later. It let 44,000 a second through beside one idle core on each machine, since its target of 41 to 58 ms had fallen below what a decision takes on these hosts |
| The second, on warm code | 50,000 | Nothing compiled. At 180 timeouts a second their releases took 120 µs of each transfer, and a tenth of every front loop. So timeouts made more timeouts |
| With `release_clean_timeouts` off, by 1,000 a second each second | 80,000 | Timeouts were 0.03% at 35,000, 0.10 at 55,000, 0.27 at 65,000 and 1.7 at 75,000. Beyond that it decided 74,000 a second and timed out 6%. The machines still idled for a fifth of their time, but threads waited for a core for longer than they ran |

### What the table says to do

- **The tail is the searches' rounds.** They are half of the timeouts by the nodes' own count, and an urgent question's trip grows from 4.1 ms at 33,000 a second to 7.3 at 60,000.
- **Machines are busy with packets.** A graph node sends 4,500 a second and gets as many, and each costs about 120 µs of tunnel, kernel and TLS. Three in five are questions or answers.
- **Trips through the log are whole periods.** A node's offers leave with its writer's report, so they leave just after an entry. From there, 10 ms of crossings, commit and writing round up to two periods of 6.1. A small saving anywhere therefore gains nothing, and a period of 4 ms gave three of them.
- **Two costs belong to no stage.** With one arena, `malloc` takes 3.4 percent of a node, mostly for the buffer that the TLS library takes for each record. And G1 marks every 6 s, which with its pauses takes 3.7.
- The load's tail is one machine, and its first 80 s were lost to the rehearsal.

## The second question

Those two costs, the tunnels and the kernel's scheduling show only on such machines, with a cache of facts that an import has filled. So which of these saves processor time there: Java's own TLS, huge pages for `malloc`, more room for G1's old generation, the feed without compression, and the kernel's own time slices?
Each setting goes to half of the graph nodes of one cluster, so that all meet the same traffic. And do the cures of releases and of admission hold at 60,000 a second? We took two fifths of the data, which load in seven minutes. The feed and the questions need all 33 + 6 machines.

**None of the five is a clear gain, and we kept none.** Scale 0.4 from seed 52231 got 50,000 a second twice: for 130 s on `3643aae0` after the import, and for 85 s on `03840fe5` after a restart that swapped every node's settings. The steal was 0.45 and 0.30, and the second run shed load.
We fitted each figure to the five settings, the node, the run and the steal. Cells are thousandths of a core on a graph node, whose process took 1,780, with their standard errors.

| Setting | The process | Where it should show | Verdict |
| --- | ---: | --- | --- |
| Java's own TLS between nodes | +8 ± 17 | TLS's share of the profile fell from 2.7% to 2.6, and threads waited longer for a core | No gain here. But at this size `malloc` took 0.8%, and not 3.4. We had wrongly expected the cache of facts to fill. At full size it might gain 2% |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | −46 ± 17 | `malloc` took a fifth less, which is 3 of those 46 | The likeliest gain. Not kept yet: on a full machine a huge page may take long to find, while the one arena's lock is held. These machines had memory to spare |
| A young generation of 15%, and a reserve of 5% | −4 ± 17 | Marking −6 ± 3, pauses +3 | Only 3 of 16 such nodes stopped marking. After the restart 31 of all 33 marked once in two minutes at most, with either setting. So the cause is what G1 remembers of an import |
| The feed without compression | +19 ± 18 | The front loop −14 ± 4, and the tunnels +2 ± 8 | The feeders would send two fifths more, and they were what gave way here |
| The kernel's own time slices for checks, HTTP and the writer | −58 ± 19 | No fewer switches, and no less time in them | With no sign of a cause, we take it for chance. Two fifths of it was the compiler |

| What these hosts did | |
| --- | --- |
| The log gave way first, at 45,000 a second | Four of the six members lost 1 to 2 cores to steal, the leader among them. A commit needs four, so each waited for a starved one. A trip took 25 to 30 ms, and for 8 s everything timed out |
| Steal follows the lead | A member went from 0.0 to 1.1 once it led, and the old leader from 0.7 to 0.0. So a leader's steal is no reason to replace it |
| Releases still took 3 to 4 cores | For 200 s and more after that collapse. Timeouts that an alert disputed were put to all shards again and again |
| The new admission did not collapse | But it began to refuse at 43,000 a second, on cold code, and 100 s later was still working off the resends, at 50,500 a second |

## What we changed outside the searches

| Change | Why | By itself |
| --- | --- | --- |
| Each node seals a cached list at its own size | All nodes follow the same edges, so all merged a hub's list in the same seconds. Their background loops then took 0.15 of a core for 0.04, and timeouts doubled | It moves work and saves none. Not measured apart |
| Approvals and timeouts are told by a row's bits | Every node looked up each row's reasons four times | Aimed at 3 µs a transfer. Too small to measure |

That is little. **What stands in the way is that nothing outside the searches is large.** These are the largest parts of the first table's profile, in µs for each transfer.

| Thread | Its parts |
| --- | --- |
| Front, on graph nodes: 133 | Reading the feed 31, of which 9 decompress it and 7 are `malloc`. The ledger 12. Sleeping 9, and sending 9. The mule filter 10, recent legs 7, admission's reports 9, the tick 11, the message to the leader 7 |
| HTTP: 73 | Netty's and Vert.x's HTTP/2 about 35, TLS and the socket 14, sleeping 7, parsing 6, the reply's JSON 3 |
| Writer: 54 | Rows and alerts 11, handing facts over 10, cached lists 7, ruling on ids 7, edges 4 |

We had meant to stop every node from applying every entry. But all that a front loop does with an entry is 46 µs a transfer, or 4 percent, and most of it keeps true what the node's own checks read.

| Not built | Would gain, by our estimate | Why not |
| --- | --- | --- |
| The nodes of a zone compact in three turns | A twentieth of the timeouts. All eleven now compact in the same 10 s of every 450, and timeouts then triple | Spreading them may only spread the harm. No run of ours could tell |
| Fewer bare acknowledgements | A fifth of a graph node's packets, and about half of those that the leader sends | Linux acknowledges every second packet, [whatever we ask](halving-the-packets.md#not-built). It would take UDP |
| Offers that are timed for the leader's next entry | 2 of the 33 ms before the notice | [As before](a-trip-through-the-log.md#not-built) |

## The third question

With these cures, does full size sustain 60,000 a second on a new seed, with approvals searched again? How soon after a restart does it carry 30,000, what do the new checks cost, and what do a stall of 2 s and a lost machine cost? Each of these is a promise about full size, so it takes 33 + 6 machines for an hour.

**It missed 60,000 a second, and gave way at 46,000.** These hosts were busy: the mean graph machine lost 0.5 to 0.8 of a core, and a third of them often lost 1 to 2.5. So these figures cannot be compared with the first table's, and **we do not know what the cures gain at full size.** We did not try the earlier build on these machines.

`6d1c4eb3` loaded scale 1 from seed 68423. All nodes were then restarted on `2fe60102`, under the default rules. The tracing patch ran on all, and the profiler on two. Each run was made once, in this order.

| Run | Steal | Timeouts | Refusals | Result |
| --- | ---: | ---: | ---: | --- |
| 30,000 a second, reached in 10 s: the first 20 s | 0.35 | 3.1% | 59,300 | It began 19 s after the last node was ready, and 71 s after most were. The last was ready 94 s after the stop |
| The next 20 s | 0.46 | 0.16% | 0 | |
| The next 80 s | 0.58 | 0.099% | 0 | Just under the limit, from 59 s after the last node was ready |
| Three nodes with all copies of their shards froze for 2 s; to the run's end 25 s later | 0.58 | 69,800 | 287,900 | **Miss.** Refusals went on for 15 s after the thaw, and the slowest alert took 5.4 s |
| 60,000 a second, reached in 90 s | 0.55 | 8.9% | 37,000 a second | **Miss.** Refusals began at 46,000. It then decided 42,000 a second, and we stopped it after 90 s at the full rate. Its answers were not checked |
| 36,000 for ten minutes, 25 s later | 0.62 | 1.56% | 281,800 | **Miss.** The p50 was 65 ms and the p99 296. Its two quietest minutes, at a steal of 0.5, had 0.09% and no refusal |
| 30,000 for four minutes, with the new checks off and on | 0.7 | 0.36% | 0 | See below |
| 30,000: the 28 s before a graph machine was destroyed | 0.78 | 1.39% | 0 | We chose 30,000 since these hosts did not carry 60,000 |
| Until its 22 shards had three copies again, 246 s later | 0.58 | 0.23% | 596 | The refusals came in four seconds. The slowest alert took 4.0 s. No node ended, no edge went cold, and each had 2 GiB available |
| The 175 s after that | 0.52 | 0.13% | 0 | |

No checked answer was wrong, among 188,359 plants and the evidence of 49,745 alerts. Of the ten minutes' approvals, 60 were searched again, 58 of them exhaustively, and 1,153 were judged for `pass_through`. That took the clients about ten minutes, at a low priority beside the next runs.

### The second table

The transfers' rows are of the ten minutes at 36,000 a second. The limits and the methods are the first table's.

| Phase | Took | The limit | Half had finished | 90% | The last; or the slowest 1% | Up to the 90%, the time went on | Why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- |
| **The load**, in seconds from its start | **1,290** | **85** | **946** | **1,001** | **1,290** | Computing 52%, sending 12, the disk 1, steal 8, idle 27 | Two slower machines |
| Accounts; nine loaders | 104 | 20 | 87 | 103 | 104 | Computing 51%, sending 8, steal 8, idle 32. The rehearsal now pauses for an import | Loaders got unequal shares. The first ended after 51 s |
| Identifiers and flags | 166 | 20 | 252 | 256 | 270 | For identifiers: computing 30%, sending 15, steal 12, idle 44, waiting for the log | Flags ended 66 s after the last identifier. We do not know why |
| History | 538 | 85 | 768 | 807 | 808 | Computing 56%, sending 15, the disk 1, steal 7, idle 21 | Unequal shares again |
| Merging; 33 machines. These times include the rest of a node's rehearsal | 482 | 0 | 946 | 1,001 | 1,290 | Computing 47%, sending 4, the disk 1, steal 9, idle 39 | One machine's writer lagged by a minute until second 1,130, and merged only then. Another's host took 1.6 cores |
| **A transfer** at the client, in ms | **65** | **17** | **65** | | **296** at the 99th, with resends | | |
| At its node | 66, the mean | 15 | 59 | 96 | 160 at the 99th; 201 in the mean of that 1% | Waiting for the log 77%, for answers 13, for a batch 8, for a loop 2 | Slower machines: half of them went to a helper. 45% lost most in the check, and 37% in the log |
| The way in | 5.4 | 0 | 4.8 | 8.2 | 16; 41 | Waiting for the node's next message | Admission's queue |
| Saving | 14.7 | 5.1 | 13.1 | 20.7 | 39; 36 | Two periods of the log | Starved members and nodes |
| Writing, by machine | 3.0 | 0.1 | 3.0 | 11.3 | 65 for the usual entry, and 370 for one in a hundred | Waiting for the entry 1.4 and for the writer 1.7, computing 1.3 | One starved machine was last for 48% of entries |
| Announcing, with the writing | 19.3 | 5.1 | 17.4 | 29.7 | 59; 43 | Mostly three periods | With a third of the machines starved, some shard often has no quick copy. That is inferred |
| Waiting for a check loop | 1.8 | 0 | 0.7 | 3.9 | 18; 11 | Waiting for a core | Its node's steal |
| The check's rounds after the notice | 10.3 | 0 | 4.1 | 29.4 | 72; 51 | Waiting for answers. The mean check computes for 232 µs | More work: 13 answers at the median. One long wait explains 9% |
| Recording the verdict | 14.2 | 5.1 | 12.7 | 19.9 | 36; 19 | Two periods of the log | As for saving |
| The request and the reply | 6 | 2 | | | | The network, HTTP and the client | Not traced |
| **Processor time** for a transfer, µs | **1,449**, and 2,006 with the tunnels | **300** | | | | Computing 29%, sending 16, sleeping and waking 4, the disk 1, steal 16, idle 33 | |

Much of that time is fixed, so a lower rate makes it larger: the first cluster took 1,437 µs at 33,000 a second. The checks took 387, their sockets 258, the front loops 257, the writers 116, HTTP 82 and releases 63.

### The new checks' cost

`pass_through`, `from_mule`, `reported` and large rings were switched together, in turns of 20 s at 30,000 a second. The first 5 s of each turn are left out. Our first script's change back was refused for want of `seen`, so the 100 s before these turns all had them off.

| In order | Off | On | Off | On | Off | On | Off |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| µs for a transfer: checks, their sockets and disk loops | 707 | 728 | 690 | 734 | 706 | 744 | 700 |
| All processes | 1,518 | 1,518 | 1,487 | 1,538 | 1,614 | 1,503 | 1,464 |
| Questions | 7.3 | 8.2 | 7.4 | 8.4 | 7.5 | 8.4 | 7.3 |
| Timeouts, % | 0.11 | 0.09 | 0.11 | 0.29 | 0.26 | 0.16 | 0.19 |
| Steal | 0.72 | 0.70 | 0.69 | 0.77 | 0.83 | 0.70 | 0.69 |

They cost the checks 35 µs, or **2.3 percent of all.** At 60,000 a second the same 35 would be 3.3 percent. The total and the timeouts follow the steal, and show no difference.

### What stands in the way

| What | The measurement |
| --- | --- |
| Starved machines. Work leaves them, but every node still reads each entry, and a commit needs four of six members | Timeouts by minute went from 0.08% at a steal of 0.49 to 5.2% at 0.81. A quarter were the log's, and another tenth the writers' |
| A stall leaves a cluster near its capacity with no room for the resends | It refused for 15 s after a stall of 2 |
| A node that has been restarted has no filter of its ids, which only a store that began empty keeps. So its writer asks RocksDB about each new id | That was 31% of the writer, and 3% before a restart. Writers took 110 µs, where they had taken about 60. Storing or rebuilding that filter is the largest plain gain that we know of |
| Releases still grow with timeouts | The `query` loops took 0.6 of a core in all in the quietest minutes, and 2.2 to 2.7 in the worst |
| A load waits for its slowest machine | 289 of 1,290 s here, and 120 of 981 in the first run |

## The fourth question

Is this build faster or slower than 0.3.0 on many machines? Their figures come from different hosts, and one machine has neither the tunnels nor 33 nodes' worth of packets. And what reasons do the nodes give for their refusals after a stall, and when a machine is lost?
We take 33 + 6 machines for about half an hour. Each holds a node of two clusters at scale 0.2, one of each release, and one cluster is frozen while the other is measured. So both have warm code, their own format and their own default rules.

**It costs as much processor time as 0.3.0 with the new checks on, times out about as often, and is 8 ms slower.** `79536c60` and `6998cc44` held seed 90417, with heaps of 3 GiB. 0.3.0 can have only five log-only nodes, so one machine idled in its turns.
Each turn was 60 s after a ramp of 25, in this order. A latency is the mean or the range of the three clients'. No checked answer was wrong, and no approval was searched again.

| Release | Rate | Steal | Timeouts | In the median second | Refusals | p50; p99, ms | µs for a transfer |
| --- | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| This, to warm up | 45,000 | 0.35 | 0.389% | 8 | 0 | 52; 164 to 166 | 998 |
| 0.3.0, to warm up | 45,000 | 0.35 | 0.038% | 8 | 0 | 43; 91 to 218 | 1,026 |
| This | 45,000 | 0.43 | 0.073% | 5 | 0 | 50; 91 to 96 | 927 |
| 0.3.0 | 45,000 | 0.52 | 0.044% | 14 | 0 | 42; 88 to 93 | 932 |
| This | 45,000 | 0.67 | 0.073% | 21 | 108 | 59; 119 to 131 | 962 |
| 0.3.0 | 45,000 | 0.46 | 0.084% | 17 | 147 | 51; 113 to 250 | 936 |
| This | 45,000 | 0.52 | 0.070% | 16 | 58 | 54; 129 to 149 | 944 |
| 0.3.0 | 45,000 | 0.39 | 0.023% | 6 | 0 | 45; 106 to 120 | 904 |
| This | 60,000 | 0.35 | 0.034% | 7 | 0 | 55; 105 to 217 | 815 |
| 0.3.0 | 60,000 | 0.38 | 0.151% | 12 | 0 | 47; 94 to 156 | 803 |

- **The searches' tail is shorter, and the log's is longer.** By the nodes' own count, rounds timed out 1.4 transfers a second at 45,000, where they had 3.1. The log timed out 14, where it had 8.
- **The 8 ms are all on the way to and through the log.** A trip takes 13 ms for 10, and the wait for it 4.7 for 3.1.
- This build's refusals came from one machine that lost over two cores and fell behind the log. The client's trickle to it is enough to miss "nothing refused". We did not record 0.3.0's reasons.
- The warm-up's timeouts came from two leaders in turn whose hosts took 1.2 to 2.3 cores.

We blamed the 8 ms on [entries that come every 6 ms](a-trip-through-the-log.md#fewer-entries-are-no-slower) in place of 4, and were a third right. A patch changed that gap every 8 s, seven or eight times each. Cells are of the median second.

| Gap, ms | 4 | 5 | 6 |
| --- | --- | --- | --- |
| At 45,000, steal 0.41: p50; p99; timeouts | 49.8; 94; 5 | 51.1; 95; 11 | 52.5; 96; 10 |
| At 60,000, steal 0.29 | 50.8; 99; 8 | 51.4; 92; 9 | 50.4; 96; 9 |

That is too little to change it again. The rest may be the sixth seat, since a commit now waits for the fourth of six members and not the third of five. We did not test that.

### The refusals' reasons

| Refusals | What the nodes had said |
| --- | --- |
| The 596 while a machine was rebuilt | "A token of this sender was revoked while these lines waited." The three clients of an earlier run had ended their search of approvals, and revoked their own tokens of the same banks. The loss had caused none |
| For 15 s after a stall of 2 | First "Every copy of some shard is behind", 34,000 times, and then 238,000 times that too many were under way. For 4 s the cluster decided only 16,000 to 24,000 a second, while every node compiled and the log alone took up admission's target. So the senders' backlog grew to 89,000, and then drained at the 8,000 a second that those hosts had to spare |

The same logs showed [a bug in the releases](bugs/casework/a-timeout-found-twice-stopped-releases.md).

We then held all writers for 2 s, once for each row. Times count from the stall's end. `a8b71020` sheds for as long as resends come, and `40d5275e` also refuses a stall's queue once it sheds.

| Build | Rate | Steal | Timeouts | Refusals | The last, s | Normal, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `79536c60` | 30,000 | 0.46 | 47,000 | 32,000 | 1 | 4 |
| `a8b71020`, twice | 30,000 | 0.23 | 84,000; 43,000 | 32,000 | 1 | 5; 3 |
| `79536c60` | 45,000 | 0.34 | 129,000 | 52,000 | 7 | 10 |
| `a8b71020` | 45,000 | 0.40 | 87,000 | 220,000 | 10 | 11 |
| `40d5275e`, twice | 45,000 | 0.29 | 49,000; 134,000 | 263,000; 51,000 | 10; 4 | 11; 10 |

At 45,000 it either sheds or times out, and is normal again after 10 s in both ways. So few runs cannot rank the builds.

## The fifth question

What does the final code of this release sustain at full size, on a new seed and with approvals searched again? And what do its start, NDJSON, a stall, a lost machine, a lost site and a flood cost, and whom does it stop? These are promises about full size, so they take 33 + 6 machines for an hour.

**No run was sustained. 30,000 a second missed by 207 refusals, and 40,000 by one client's p99. It gave way at 53,000.** These hosts were quiet, but some had older processors, without AVX-512. So the figures do not compare with those above.
`1e2109dc` loaded scale 1 from seed 52963. All nodes were then restarted on `13e33dce`, the release, under the default rules. The tracing patch ran on all, and the profiler on two. The clients were patched to write down each refusal's reason, and to keep their tokens.
Each run was made once, in this order. A p50 or p99 with a star is the median over the clients' seconds.

| Run | Steal | p50; p99, ms | Timeouts | Refusals | Result |
| --- | ---: | --- | ---: | ---: | --- |
| 30,000 a second, reached in 10 s: the first 20 s | 0.11 | 54; 108\* | 0.27% | 0 | It began 25 s after the last node was ready, and 55 s after most were. The restart had taken 75 s |
| The next 70 s | 0.14 | 48; 85\* | 0.048% | 0 | Under the limit, from 45 s after the last node was ready |
| A ramp to 60,000 in 70 s: from 34,000 to 51,000 | 0.13 | 51; 95\* | 0.059% | 0 | |
| 48 s at 60,000 | 0.15 | 100; 21,000\* | 5.5% | 1.2 million | **Miss.** It gave way at 53,000, and then decided 54,000 a second, 42,000 of them in time. We stopped it, and its answers were not checked |
| 40,000 for ten minutes | 0.06 | 50; see below | 0.041% | 0 | **Miss** of the p99: 98.7% were in time |
| NDJSON of 100 lines, 40,000 for 45 s | 0.14 | 96; 169 | 0.33% | 0 | **Miss.** The last run's clients were still reading evidence |
| 30,000, and all writers held for 2 s; the 10 s from then | 0.20 | | 68,000 | 33,000 | Refusals ended within 1 s of the stall, which meets the target. **Miss** of the rest: normal after 7 s, and an alert took 5.5 s. Half of the clean timeouts were released after 4.1 s, and all after 7.7 |
| 30,000 with `--evasive`, 120 s | 0.10 | 52; 90\* | 0.046% | 119 | The refusals were for the heap |
| 30,000 with 7 ms between the sites, 78 s | 0.09 | 82; 118\* | 0.43% | 12 | The lead moved within its site. The last 48 s had 0.049%, with a p99 of 112\* |
| The leader's site, with two seats, was cut off: 14 s | 0.07 | | 41,300 | 42,100 | **Miss.** Shedding began after 3 s, and lasted 8. No alert took over 2.4 s |
| The next 20 s | 0.09 | 80; 129\* | 0.21% | 0 | |
| The site came back: 15 s | 0.11 | | 23,000 | 71,600 | The return cost as much as the loss |
| 30,000, reached in 10 s | 0.08 | | | 160 | We stopped it after 35 s, since refusals for the heap had reached into the measured time |
| 30,000 for ten minutes, reached in 20 s | 0.08 | 48; 84 | 0.032% | 207 | **Miss,** by those refusals alone. Two nodes refused for the heap, each for under half a second. It took 1,481 µs a transfer |
| A graph machine was destroyed and declared lost: 260 s | 0.10 | 50; 97 to 131 | 0.10% | 15,100 | One client began late, so the first 105 s had only 20,000 a second. All refusals came in 3 s, as the lead moved. No node ended, no edge went cold, and no alert took over 2.3 s. **18 of its 21 shards were rebuilt after 218 s. The load's slowest machine had finished none of its three after 360 s,** and we did not find out why |
| 160,000 for 25 s from four more clients that retry for 30 s, on 32 machines | 0.07 | | 1.3% | 2.8 million | **Miss.** It decided 41,000 a second in time, or 77% of 53,000. With the resends afterwards 3% timed out, and alerts came 30 s after the first attempt. One client fell behind, and saw 70 s |

**Why 40,000 missed.** One client saw a p99 of 287 ms, from its last 110 s, and one of 97. The third had only four full seconds with a p99 over 150. At the nodes the p99 was 91. So the delay lay with that client's machine or its connections, but the target counts at the client.
We also let later clients overlap with its search of approvals, and the kernel killed one process on each machine for lack of memory. That lost a third of its checks, and two thirds of those of `--evasive`.

No checked answer was wrong. Two clients of the ten minutes at 40,000 checked 64,925 plants and the evidence of 9,011 alerts. They searched 40 approvals again, 38 of them exhaustively, and judged 747 for `pass_through`.
Two clients of the ten minutes at 30,000 checked 48,732 plants and the evidence of 9,005 alerts. The third was still searching approvals when we gave the machines back, so its checks are lost.

### The third table

The transfers' rows are of the ten minutes at 40,000 a second, from 31 of the 33 graph nodes. The limits and the methods are the first table's.

| Phase | Took | The limit | Half had finished | 90% | The last; or the slowest 1% | Up to the 90%, the time went on | Why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- |
| **The load**, in seconds from its start | **1,272** | **85** | **861** | **876** | **1,271** | Computing 58%, sending 15, the disk 1, steal 2, idle 23 | Two slower machines |
| Accounts; nine loaders | 79 | 20 | 70 | 79 | 79 | Computing 65%, sending 9, steal 1, idle 25 | Little between them |
| Identifiers and flags | 188 | 20 | 252 | 267 | 267 | For identifiers: computing 39%, sending 19, steal 2, idle 41, waiting for the log | Six loaders' flags took 100 s or more, beside the history of the other three |
| History | 435 | 85 | 692 | 702 | 702 | Computing 60%, sending 18, the disk 1, steal 3, idle 19 | Those six began later |
| Merging; 33 machines | 570 | 0 | 861 | 876 | 1,271 | Computing 59%, sending 6, the disk 3, steal 1, idle 31 | Two machines applied the history at only 55 and 70% of the others' pace, with as much processor time and little steal. They caught up after 879 and 1,097 s, and merged only then. The other 31 idled for six minutes |
| **A transfer** at the client, in ms | **50** | **17** | **50** | | **97** at the 99th, at a sound client | | |
| At its node | 50, the mean | 15 | 47 | 66 | 91 at the 99th; 107 in the mean of that 1% | Waiting for the log 80%, for answers 9, for a batch 9, for a loop 1. Its check computes for under 1% | 47% lost most in the check, and 48% in the log |
| The way in | 4.4 | 0 | 4.3 | 7.0 | 9; 7 | Waiting for the node's next message | |
| Saving | 13.0 | 5.1 | 12.1 | 16.8 | 26; 24 | Two periods of the log | Not traced further |
| Writing, by machine | 1.7 | 0.1 | 1.4 | 3.3 | 27 for the usual entry, and 307 for one in a hundred | Waiting for the writer 0.8, computing 0.9 | The load's slowest machine was last for 64% of entries. No notice waits for it |
| Announcing, with the writing | 13.4 | 5.1 | 12.4 | 18.1 | 27; 23 | Two periods of the log | As for saving |
| Waiting for a check loop | 0.8 | 0 | 0.3 | 1.7 | 6; 4 | Waiting for a core | |
| The check's rounds after the notice | 6.0 | 0 | 1.6 | 18.4 | 38; 27 | Waiting for answers. The median check computes for 10 µs, and the mean one for 180 | More work: checks of over 70 ms waited for 14 answers at the median, and computed for 18 ms |
| Recording the verdict | 12.7 | 5.1 | 11.9 | 16.4 | 25; 23 | Two periods of the log | As for saving |
| The request and the reply | 3 | 2 | | | | The network, HTTP and the client | Not traced |
| **Processor time** for a transfer, µs | **1,246**, and 1,840 with the tunnels | **300** | | | | Computing 27%, sending 19, sleeping and waking 5, the disk 1, steal 2, idle 45 | |

So a transfer takes 3 times its limit in time and 4 in processor time, and the load 15 times.

| µs for a transfer | Checks | Their sockets | Front | Writer | HTTP | Background; disk | Refilling the filter of ids | Collector | The rest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| | 329 | 265 | 200 | 90 | 76 | 62 | 31 | 32 | 161 |

### What stands in the way now

| What | The measurement |
| --- | --- |
| Processor time, and a cliff before the cores are full | At 48,000 a second the graph machines had 2.3 of four cores busy, and timed out 0.07%. At 53,000 the first burst of timeouts set every node compiling on a whole core, and within 4 s it was shedding. Then 3.0 were busy, and threads waited for a core for longer than they ran. On other hosts a fifth of the data took 815 µs at 60,000, and passed for a minute |
| Little room for a fault | 30,000 is 57% of that limit, and would be 85% of two thirds of it. So a site's loss or return starts shedding that lasts 8 to 12 s |
| The heap is tight at full size on 16 GiB | 2.7 to 2.9 of its 3.9 GiB are live. G1 lets new objects fill the rest, and then fails to evacuate: 119 times on all nodes in the ten minutes at 30,000. Two of those left over 90% of the heap in use for 1.4 s, so the node refused with "Memory is nearly full". The same refusal came as seven runs began. We first blamed young garbage, which that rule does not count. **This alone kept 30,000 from being sustained.** We found it after the code was frozen. A smaller young generation or a larger heap is the first thing to try, and neither was tried |
| The log's three trips | They are 39 of the mean transfer's 50 ms, and the check 6. So the p99 at 30,000 cannot fall to 85 ms without shorter trips |
| A load waits for its slowest machine | 396 of 1,272 s. History does not wait for a node that falls behind, but the end of the load does |

[The runs for 0.5.0](where-the-time-goes-in-0.5.md) go on from here.
