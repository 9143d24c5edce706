# A flag on a provider, and a retention

## The problem

At full size and 30,000 a second, the two in one second refused 262,000 transfers. Nobody knew which had done it.
A second run showed that the flag does it alone. It timed out 36,000 transfers in 5 s, and the cluster then decided 21,000 a second until the flag was removed. A transfer took 454 µs of the disk's threads, where it had taken 43.

Our machine was too busy to time real nodes: seven of them took 33 s over a transfer at 300 a second. So we counted work. `SearchBenchmark` gained the stages `flag=A` and `keep=N`.
All figures are from one run each of seed 7311 at scale 0.05, aged by 3 million live transfers, at 30,000 a second in modelled time. Its processor times are from overloaded cores, and only hint.

## The flag

The provider keeps its 200,000 transfers at that scale, so it touches twenty times the share of accounts that it does at full size.

| For each transfer | Questions | Rounds | Over 130 ms | Processor, µs |
| --- | ---: | ---: | ---: | ---: |
| No flag | 6.4 | 2.3 | 0 | 400 |
| Flagged, before, for good | 15.1 | 4.2 | 1.1 to 1.2% | 1,320 to 1,490 |
| Now, for about 25 s after a flag that was not prepared | 11.6 | 4.0 | 1.3% | 670 |
| Then, with the surroundings alone | 7.6 to 7.9 | 2.8 | 0.74 to 0.84% | 470 to 500 |
| And with the strong search begun beside the other, for a payee that is marked | 7.7 | 2.8 | 0.21% | 440 |

Of the 8.7 further questions, 5.1 listed links and 2.4 read transfers, mostly with exempt shops. Both are reads of RocksDB, which at full size go to the disk. What is left are payees that really are near the hub: 22 percent at this scale, where 9 were.

| Way | Verdict |
| --- | --- |
| Pass over a shop by its key | It saves the 2.4, but an account that shared an exempt one's key would be missed |
| List links during the head start | It saves rounds and no work |
| Keep a hub's transfers like any mule's | All checks would wait for 200,000 reads where they wait for one scan, and it takes over 100 MB |
| Mark only customers, and read each payee's row | Under half the reads, but one more for every check while the flag stands |
| Share the reading out, and exchange Bloom filters | A thirtieth of the reads for each node, so perhaps 2 s. It needs new messages, and a way to catch up with the changes made meanwhile. **This is the next thing to try** |
| **A graph of its own for each hub, which only rules accounts out** | Built. The sketch still makes every answer right, so no check waits, and the code for links and marks is the filter's own |

Only the last was built. Each node makes about 1.3 million reads. At first the flag's request waited only the usual 15 s for them: such an account gets about 40 payments a second, which pass while it is unflagged, and we took some timeouts for the smaller harm.
Once we knew that listing links overloads a full-size cluster, the wait became 50 s at most. The client gives an attempt 60 s, and the ledger remembers changes for as long. Other flags do not wait behind it.

On seven real nodes, a hub of 24,000 transfers was flagged in 21 s. A separate brute-force search agreed with all 9,461 answers: before the flag, under it, after new neighbours, new links, a lifted exemption and a restart, and after its removal.

Taking the shops away made the tail longer at first, with up to 14 rounds. Their false leads had started the strong search early, by accident.

### What is left

- **The reading itself misses the target.** At full size and 30,000 a second, in one run that still waited 15 s, it timed out 17 percent from the first second, and ended after 60 to 95 s. We had guessed half a minute, and few timeouts. From then on all was normal under the flag, with 0.012 percent.
  It took 1.1 cores of each machine, of which 1.65 were busy before, and the check loops waited four times as long for a core.
  Resting between waves cannot cure that: at a tenth of the pace it takes over ten minutes, in which either the mule is unflagged or the checks list links. The work has to shrink, so it has to be shared out. With the wait of 50 s, [a later run](where-the-time-goes-in-0.5.md#the-seventh-question) refused from the first seconds, and for over two minutes.
- It is for flagged hubs of 500,000 transfers in all, and fewer on a small heap. Larger ones cost what they did, and so does a mule that grew past 20,000 while it was flagged, until its filter is next built or loaded.
- The surroundings are not stored, so a node reads them again after each start.

## The retention

**Our first guess was wrong.** We expected the searches to be the cause, since they listed forgotten edges after losing their dead ends and known legs. But a check was cheaper after the cutoff than before, even in the old code: far fewer find a ring.
What stood out was the background.

| In the 16 s after all but the last 3 million transfers are forgotten | Before the cutoff | Old | With the stores' part alone |
| --- | ---: | ---: | ---: |
| Questions for a transfer | 6.4 | 4.7 | 3.9 |
| Edges listed | 35 | 23 to 34 | 4 to 5 |
| Over 90 ms | 0.21% | 0.13 to 0.15% | 0.06 to 0.12% |
| A node's background questions in all | 2,400 | 153,000 | 148,000 |

Both found the same share of rings and mules in each stage. The background is the new mule filter, and grows with the scale. Its long waves now rest, which a test shows. At full size a retention alone then timed out 1,000 transfers and refused none, in one run.

## A rebuild that seemed never to end

At full size, 18 of a lost machine's shards were rebuilt after 218 s, and a slow machine had none of its three after 360. We changed nothing, and have only arithmetic.
A shard takes roughly 0.9 GB, which is about 220 s at the least pace of 4 MB a second. A node's fetches share that pace, so three would all end after about 650 s. The pace stays at its least while checks are slower than in the last two minutes, and the load had just risen by half.
Fetching one at a time would end the first sooner, but one that cannot go on would then hold up the rest.
