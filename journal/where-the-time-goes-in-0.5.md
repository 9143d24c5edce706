# Where the time goes in 0.5

This goes on from [the first five questions](where-the-time-goes.md), with their limits.
Each run had 33 + 6 virtual machines of four AMD EPYC cores and 16 GiB in three sites, TLS, the default rules, and five clients of eight cores with 40 banks' tokens. *Steal* is the cores that the mean graph machine lost to its host.
A script on each machine read the kernel's counters for each thread every 5 s, and the node's metrics every 10. A patch wrote down the stages of every 64th transfer. A p50 or p99 with a star is the median over the clients' seconds.

## The sixth question

Does the mended rule for the heap end the false refusals at full size? What do a new admission, shorter trips and the compiler's settings each gain beside tunnels and busy hosts, against the code before them on the same machines?
And which of a flag on a large account and a retention refuses transfers? The heap and the two acts need all the data, and the trips need 33 + 6 machines. We take those and five clients of eight cores, for about 50 minutes.

**No node refused for its heap. Closer entries are worth 10 ms, and the flag alone overloads the cluster.** `116a03ed` loaded scale 1 from seed 77431 in 956 s, and ran first. All nodes then restarted on a build with the day's first cures and with switches for the trials.
Each run was made once, in this order, and no approval was searched again.

| Code | Run | Steal | p50; p99, ms | Timeouts | Refusals | Result |
| --- | --- | ---: | --- | ---: | ---: | --- |
| Before | 30,000 a second, for 60 s | 0.30 | 50; 90\* | 0.03% | 0 | 1,314 µs a transfer |
| Before | A provider with 100,000 transfers each way is flagged, for 40 s | 0.28 | | 57,000 | 1.0 million | **Miss.** It decided 21,000 a second until the flag was removed. `bench` called about 2,100 answers wrong. The five that we read were alerts that ended at no mule: it judges by the present flags, and we had removed this one. With the flag left on, a later run had none |
| Before | A ramp to 70,000 in 105 s, on code that this overload had warmed | 0.09 | 49; 88\* at 50,000 | 0.02% at 50,000, and 0.1 to 1.2 from 65,000 | 0 | It did not give way. 986 µs at 50,000 |
| After | 30,000 for 240 s, through the log's trials and six planned moves of the lead | | 44 to 47; 85 to 93 | 0.017% | 0 | Passed at all five clients. No move added a timeout that we could see |
| After | All writers held for 2 s | | | 48,000 | 32,000 | **Miss.** Normal 4 s after its end |
| After | The leader's site is cut off for 30 s; it returns | | 51; 95\* without it | 2,700; 130 | 0 | Within the target. The sites were 2 ms apart, and not 7 as in the fifth run |
| After | The same provider is flagged | 0.16 | | 178,000 | 1.05 million | **Miss.** [Reading its surroundings](ordinary-acts.md) overloaded the cluster for up to 95 s. Then all was normal, with the flag on |
| After | 45,000 for 160 s, through trials of fewer packets | 0.24 | 50 to 52; 107 to 147 | 0.06% | 0 | Passed at all five clients. 1,064 µs |
| After | A ramp to 100,000 in 100 s | 0.13 at its end | 78; 205\* at its end | 0.1% at 52,000; 3.3% at its end | 26,000 a second at its end | It gave way at 76,000, and went on deciding 71,000 a second in time. There was no cliff |
| After | 30,000 for 130 s, and a retention forgets all edges but those of the last five minutes | | 43; 77 | 0.045% | 0 | Passed. 1,000 timeouts came with the call |

So the old code reached 70,000 a second here, where the fifth run gave way at 53,000. Its code had been through an overload, and these hosts may be faster. **A gain in rate can only be shown on the same machines,** and this run shows none. It shows that an overload no longer takes the rate down.

The heap's new rule forced 15 full collections on seven nodes, of 0.4 to 1.4 s. Twelve came during the load, and three as a run began. They left 1.6 to 3.1 of 4.0 GiB. So each would probably once have been a refusal, and was now a pause of one node.

### Idle cores beside waiting threads

At 100,000 offered, a graph machine had 2.75 cores busy and 1.06 idle, while the node's threads waited for a core for longer than they ran. We had long read that as a fault of our own coordination.
But these machines' kernel is started with an option that, by its name, packs work onto fewer virtual cores. That would explain it. It is the hosts' setting, so we left it, and this stays a guess.

### What we got wrong

- We restarted on the new build without trying it on the stored data, and did not look whether the nodes were ready. Format 7 is not yet released, and its checkpoint had gained a field meanwhile. That cost ten minutes of 44 machines. The trial build then left that field out.
- One run of three minutes sent nothing, since its clients were given too little notice.

## The seventh question

What does the code with closer entries and the new admission sustain for ten minutes, on a new seed and with approvals searched again? And what do a stall, a lost site, one sender's flood, a power cut and the flag cost then?
These are promises about full size, so they take the same machines for about an hour.

**30,000 and 50,000 a second were each sustained for ten minutes, at all five clients. It gave way at 67,000, and most promises of time under faults are still missed.**
`3c28f5eb` loaded scale 1 from the new seed 31559. The clients had [the earlier budget for resends](bugs/overload/backlogs-pushed-new-transfers-out.md). Three small fixes came later, of which one adds up to 10 bytes to each batch.
Each run was made once, in this order. A range is over the clients. The sites were 2 ms apart.

| Run | Steal | p50; p99, ms | Timeouts | Refusals | Result |
| --- | ---: | --- | ---: | ---: | --- |
| 30,000 a second for ten minutes | 0.28 | 40.6 to 42.6; 82 to 85 | 0.021% | 0 | **Sustained.** The p50 just misses its target of 40. No alert took over 1.4 s |
| All writers held for 2 s | 0.20 | | 60,000 | 32,600 | **Miss.** Normal 6 s after its end |
| A site with two seats is cut off for 30 s; it returns | 0.20 | | 750; 3,800 | 0; 440 | **Miss,** by those refusals. We meant to cut off the leader's, but the lead had just moved |
| The leader is stopped for 30 of every 40 ms, for 12 s | 0.20 | | 1,700 | 298 | **Miss,** by the refusals. The lead moved after 1.5 s |
| 50,000 for ten minutes | 0.20 | 53 to 58; 109 to 117 | 0.093 to 0.095% | 0 | **Sustained,** with no room: five of its twenty half minutes were over 0.1%. No alert took over 1.5 s |
| 30,000, and one more sender offers 60,000 for 35 s and resends for 30 more | 0.14 | 69; 160\* for the calm banks | 1.3% of theirs, and 3% of the flood's | None of theirs | **Miss.** The calm banks' alerts took 1.5 s at most. The flood's own clients fell behind, and saw 28 s |
| A ramp to 100,000 in 80 s | 0.11 at its end | | 0.04% at 52,000; 8.6% at its end | 59,000 a second at its end | **Miss.** It gave way at 67,000. At the end it decided 66,000 a second, 48,000 of them in time |
| 30,000, and the provider is flagged. The call took its 50 s | | | 70,000 | 3.5 million | **Miss.** For 100 s it decided only 13,000 to 20,000 a second, and it still refused when the run ended 25 s later |
| 30,000, and all 39 nodes are killed. They start 10 s later | | | 85,000 | 2.3 million | **Miss.** Half were ready after 40 s, and all after 57. Refusals went on for about 58 s from then, and had for 80 before |

In the two runs of ten minutes no answer was wrong, among 196,000 plants and the evidence of 43,900 alerts. 25 approvals were searched again, all exhaustively, and 491 judged for `pass_through`. Nor did `bench` find one wrong in the runs of the stall, the flood, the flag and the kill. The ramp's were not checked.

In the run with the cut, the clients read some alerts after 16 to 44 s. Their count of owed checks stood still for 16 s at a time, and otherwise stayed under 2,500. So we think that their reader waited for nodes that were cut off, and that the alerts were saved in time. We did not look at the alerts' own times.
That reader is new: it has a client of its own, which sends no transfers that would show it a silent node. A bank's reader would meet the same.

The overload went worse than in the sixth run, which decided 71,000 a second in time. The hosts differ, and this graph held 60 million live transfers. But the likeliest cause is that resends no longer give way: it refused over twice as many, and HTTP took 0.22 of a core for 0.15.

### The fourth table

The transfers' rows are of the ten minutes at 30,000 a second, with those at 50,000 in brackets. They leave out timeouts. The limits are counted as in [the first table](where-the-time-goes.md#the-first-table). The load's phases overlap, and their shares are those of the span in which nine of the ten loaders finished them.

| Phase | Took | The limit | Half had finished | 90% | The last; or the slowest 1% | Up to the 90%, the time went on | Why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- |
| **The load**, in seconds from its start | **1,026** | **85** | **949** | **974** | **1,026** | Our process 53%, the tunnels 11, the disk 1, steal 3, idle 32 | Two slower machines |
| Accounts; ten loaders | 96 | 20 | 89 | 96 | 96 | Our process 49%, the tunnels 11, steal 3, idle 38 | Loaders get unequal shares of one window |
| Identifiers and flags | 315 | 20 | 370 | 406 | 411 | Our process 49%, the tunnels 11, steal 4, idle 36 | Each loader's flags took over 200 s. We did not find out why |
| History | 380 | 85 | 764 | 789 | 791 | Our process 58%, the tunnels 14, the disk 1, steal 4, idle 23 | Those that began last |
| Merging; 33 machines | 235 | 0 | 949 | 974 | 1,026 | Our process 53%, the tunnels 4, the disk 1, steal 3, idle 39 | Their hosts took 0.3 and 0.7 of a core |
| **A transfer** at the client, in ms | | **17** | **41 (53)** | | **83 (109)** at the 99th | | |
| At its node | 40 (53), the mean | 15 | 37 (49) | 54 (72) | 77 (101) at the 99th; 88 (116) in the mean of that 1% | The log 79% (75), the check 13 (12), the way in 7 (10), a loop 2 (2) | 77% (70) lost most in the check, and 21 (23) in the log |
| The way in | 2.4 (5.0) | 0 | 2.4 (4.9) | 4.2 (7.9) | 5; 3 (11; 7) | Waiting for the node's next message | |
| Saving | 9.5 (12.6) | 5.1 | 9.1 (11.9) | 12.4 (16.1) | 20; 14 (26; 19) | Crossings, and waiting for an entry | Not traced further |
| Writing and announcing | 11.0 (13.0) | 5.1 | 10.5 (12.3) | 14.4 (17.7) | 21; 14 (25; 16) | The same, and the writer | |
| Waiting for a check loop | 0.6 (1.3) | 0 | 0.3 (0.5) | 1.2 (2.9) | 5; 2 (11; 6) | Waiting for a core | |
| The check after the notice | 6.9 (8.6) | 0 | 3.3 (4.5) | 19.9 (24.8) | 42; 39 (50; 49) | Mostly waiting for answers, by the third table | Not traced further |
| Recording the verdict | 9.3 (12.4) | 5.1 | 8.9 (11.8) | 12.2 (15.8) | 19; 16 (25; 20) | As for saving | |
| **Processor time** for a transfer, µs | **1,540 (1,170)** | **300** | | | | Of a graph machine's cores: our process 32% (42), the tunnels 14 (15), steal 7 (5), idle 46 (37) | |

So a trip takes 1.8 times its limit at 30,000 a second, and 2.3 times at 50,000, where entries are 6 ms apart again. A transfer takes 2.4 times its limit in time, and 4 to 5 times in processor time.

| µs for a transfer, by thread | Checks | Their sockets | Front | HTTP | Writer | Background; disk | Collector | The rest | The log's members |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| At 30,000 | 370 | 342 | 257 | 95 | 91 | 72 | 34 | 132 | 149 |
| At 50,000 | 353 | 235 | 154 | 78 | 61 | 59 | 39 | 114 | 77 |

### What stands in the way

| What | The measurement |
| --- | --- |
| Processor time is spread thinly | No part of a profile at 45,000 a second stands out, and [a quarter fewer packets](the-price-of-urgency.md) saved 6% of the machines' time at a cost in the tail. 100,000 a second would take all four cores of each machine, with the tunnels |
| Timeouts come long before refusals | At 50,000 a third of the cores idle, but check loops already wait for a core for 0.7 of the time that they run. Three timeouts in five are a search's waits for answers |
| Admission still takes recent demand for capacity | After the kill it let in 6,000 to 9,000 a second for 10 s, while answers took 70 to 77 ms. [The attempt to change that](a-dip-near-the-capacity.md) lost |
| A backlog's resends compete with new transfers | After the kill, refusals ended only when the backlog had. The first cure starved resends |
| Each node reads a flagged provider's surroundings for itself | It takes over a core of every machine for 100 s. It has to be shared out |
| The hosts, probably | At a steady 30,000 the p50 wandered between 38 and 46 ms, while single machines lost up to 1.7 cores |
