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
| Before | A provider with 100,000 transfers each way is flagged, for 40 s | 0.28 | | 57,000 | 1.0 million | **Miss.** It decided 21,000 a second until the flag was removed. The answers that `bench` called wrong were, in the five that we read, alerts for this mule, of which it knew nothing |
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
