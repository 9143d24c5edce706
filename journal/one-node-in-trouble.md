# One node in trouble, on real machines

## The problem

The rules for slow and lost nodes had run mostly in the simulator. At full size a frozen leader had cost 13,800 timeouts and a starved one 42,000, a thawed
node refused for a moment, and nobody had measured a leader with a slow network. So we staged each fault with `bench/faults.py` on 11 + 5 virtual machines
of 4 cores, at scale 0.02 with forty banks. Freshly loaded, that cluster passed 30,000 a second and missed 35,000 in short runs, so the faults ran at 22,000, or at 20,000 where we say so.

**Two things make these figures rough.** Single hosts lost up to 1.6 cores to steal, by the minute. And every run leaves its transfers in the rings' window:
after some 25 million of them the same cluster missed at 25,000. Each figure is one fault, unless it has a range.

## Before and after

Timeouts in the seconds around the fault. Neither run had a refusal or a wrong answer, and the slowest alerts took 1.6 and 1.5 s. The second also has head starts and the
new admission, so the table does not show what any one change gained.

| Fault | `39c8443` | `bb73769` |
| --- | ---: | ---: |
| Leader frozen | 4,912 | 3,695 and 2,851 |
| Leader killed | 2,335 | 3,788 |
| Leader starved; until the lead moved | 1,719; 2.5 s | 1,087; 1.2 s |
| Leader restarted, over the next 20 to 30 s | 132 | 23 and 16, as in a calm |
| Graph node frozen | 74 | 50 |
| Graph node starved | 85 | 13 in 25 s |
| Graph node killed; when it was back | 211; about 1,400 | 72; at most 139 |
| A follower frozen or starved, or one writer held for 2 s | none that stood out | none that stood out |

## What each change gained

| Change | How we knew | Gain |
| --- | --- | --- |
| A slow leader is replaced four times as fast while 1 percent of transfers time out (`58da802`). The sign had been trips of 40 ms | A starved leader timed out up to 5 percent, yet kept the lead for the whole hold | The lead moved after 1.4 and 1.2 s, from 2.5. A leader whose host turned noisy lost it in 0.8 s |
| Members are ranked by their last hundred pings too (`3ec7cf6`) | A member that lost 0.4 to 1.6 cores to steal cost 15 to 23 ms in half of the samples and 10, like the rest, in the others | Shown only in `LeadTest` |
| The client's step down grows with the square of a node's slowness. A silent node gets a fiftieth of its turns, and one that is back gets them over 8 s (`86955c5`) | A restarted node got its full share at once, with cold code | A node whose transfers time out loses nine tenths of its share in 0.3 s. Not timed alone on real machines |
| The client asks `/readyz` before a node's first transfer, and after a refusal (`ff791d4`) | At full size it sent about one transfer a second to a node that was rebuilding. Such a node answers 429, not 503 | No such refusal, in `RingwatchClientTest` |
| A node that has just thawed does not say ready (`8cd57e9`) | The client's probe waited in its socket, and was answered from the status of before the pause | No refusal in four thaws, though the run before had none in three either |
| A node that hears no copy of some shard checks nothing, for itself or others (`bb73769`) | In a bridged partition the promise check saw nearly all its transfers time out, and 4 percent elsewhere. It was ready and idle, so the best of helpers | From 4 percent of all transfers to none, in `AnyOneNodeTest` |
| Checks that are older than a node's start are taken over at once (`c123b7d`) | [A seed](simulator.md#the-search-after-the-hot-path-was-rebuilt) | That seed passes |

## Where a change of leader goes

We logged each step, and the stages of each 25 ms of arrivals. A hand-over stops the log for 35 to 45 ms, and for 54 from a starved leader:

| Step | ms |
| --- | ---: |
| The successor stores its own vote | 4 |
| The others store theirs, and answer | 9 to 13 |
| It sets itself up | 3 to 7 |
| Its first entry commits | 11 to 19 |
| The nodes hear, and send again | the rest |

A frozen leader adds the followers' patience of 100 ms, for a pause of 133 to 147. A killed one is no quicker: one killed node's sockets closed 376 ms after the signal.

We had taken a pause's timeouts for those that the pause held up. **They were only half.** The rest arrived after the log moved again, and waited 40 to 100 ms at the door, where the old
admission took the backlog for a surge. The new one holds nothing for a pause. Ten frozen leaders at 20,000 a second then cost 1,750 to 2,830, where two had cost 3,660 and 4,460.
What is left of the second half is the burst: 3,000 checks begin at once, with no head start.

## Tried, and not kept

An experimental build changed its settings on all nodes every 4 s, with admission switched off. Each cell has the median second's p99 in ms and timeouts.

| Routing | 28,000 a second | 35,000 | 25,000, on grown data | Packets a second |
| --- | --- | --- | --- | ---: |
| As it is, and a second set of the same | 93; 1 and 90; 2 | 151; 185 and 149; 188 | 141; 156 | 2,740 |
| Leave home at 10% and 1.5 ms | 91; 1 | 138; 108 | 134; 105 | 2,850 |
| That, and all hedge after 10 ms or 1.2 round trips | 92; 2 | 147; 188 | 148; 209 | 2,920 |
| Checks over 45 ms old hedge after 8 ms, from the common budget | 93; 2 | 155; 328 | 151; 275 | 2,800 |
| That, with a larger budget | | | 155; 530 | |

**Near the capacity, hedges do harm**, and below it nothing showed at this scale. Quicker steering helps near the capacity. It is not in, because at full size packets are
what is short, a node has three times as many links to spread over, and [it gained nothing there alone](rounds-at-full-size.md#settings-in-turns).

- **Avoiding helpers whose trips through the log are long.** A node with 10 ms more on its network cost 0.2 percent timeouts for as long as that lasted, and we blamed its short queue for
  drawing other nodes' checks. By the time the cure ran, head starts kept most checks at home. In turns of 10 s it made no difference, and the 0.2 percent were gone without it.
- **Moving the lead for a small, lasting gain**, so that it ends up on the host with the least steal. Not built. On these machines leading did not make a member's pings slower, but at full size the
  leader is nearly busy, and the lead might then move for ever. The share of its time that a host steals would be a sign that leading does not change, and [became one](what-slows-the-log.md#the-lead-goes-by-steal).
- **Letting checks that have timed out wait 300 ms**, so that the burst after a pause has the cores to itself. Five frozen leaders cost 1,800 to 2,830 timeouts with it, and five in between 1,750 to 2,490 without.
- **Less patience than 100 ms.** Not built. Stalls of 60 to 100 ms came far more often than faults, and each would cost an election on top.

## Five nodes on one machine

On a quiet machine of eight cores that also ran the client, 2,500 a second passed, and six faults at 1,750 [cost 263 timeouts in all](older-figures.md#one-node-in-trouble).
An earlier run at 2,100 was far worse, on a machine that we later saw lose 1 to 4 cores to steal, and with admission switched off. A starved leader cost 2,500 timeouts in its first 3 s there, and a killed
follower 6,200, nearly all while it started again and just after. A starting node replays and rehearses at full speed, whatever its neighbours need. We did not try to slow it.

## What is left

A last run, of `a4812ef` on a new seed, is in [the manual](older-figures.md#one-node-in-trouble).

- **A hand-over is not free.** Six planned restarts cost from nothing that stood out to 370 timeouts, the most on a cluster that was barely warm. The successor could take offers while it is still
  a candidate, which we reckon would save 6 to 8 ms of the 40.
- **An election ignores the nodes' ranking.** Of equal logs the lowest id wins. In the last run that was the member on the busiest host, which cost 770 timeouts 13 s later and lost the lead.
- **A start of all, met by a crowd.** The promise check's senders retry through an outage, and at `39c8443` 284 of their first 10,425 transfers timed out. We did not stage that again, and nothing here is meant to cure it.
  With all killed and their page caches dropped, a plain 3,000 a second from a few seconds after they were ready had one timeout in 30,000.
- **A cluster that has just started cannot take its full rate.** Three ramps to 20,000 a second or more, begun within a minute or two of a start, ended in refusals that fed themselves.
  Two were under the old admission. In the third, readers were also catching up with the feeds.

