# The bridge's turn

## The problem

With [a lane for each bank](a-lane-for-each-bank.md#cost) the bridge's median rose by 40 to 50 ms, and its processor time to 2.3 times. **With a stand-in for the nodes, over half of the lost time is won back at 3,000 a second, and most of it at 30,000. None of the processor time is.** With real nodes no gain is shown.

## Where a turn goes

A lane reads, has the cluster decide, and commits. We timed each step in the commit "bridge: time a lane's turn, with switches for the other designs", which the next commit takes back.

`BridgeBenchmark` had 40 banks, one broker, and a stand-in that answers after 20 ms. Broker, bridge and senders shared eight cores, and four such runs ran side by side on a machine of 32. So the figures cannot be compared with the earlier ones, which had all 32.
A changed copy of the benchmark measured 7 s at 3,000 a second after 19 s of warming, and then 7 s at 30,000. Each figure is one run, and all runs are here. That is fewer than three for each design.

| Design | p50 at 3,000, ms | p50 at 30,000 | p99 at 3,000; 30,000 | The bridge's cores at 3,000 | Turns a second | A turn: read, write, wait for the cluster, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0, one transaction for all | 107 | 180 | 178; 392 | 0.67 | | |
| Lanes, with a look-up after each read | 314, 272 | 361, 303 | 555, 444; 617, 463 | 1.3, 1.4 | 330 to 390 | 80 to 97, 12, 11 |
| A look-up only when the id can have changed | 317, 350 | 336, 289 | 509, 546; 531, 404 | 1.6, 1.7 | 400 to 560 | 2, 70 to 97, 0 |
| That, and one request for a commit's replies | 299, 366 | 318, 296 | 427, 579; 442, 413 | 1.7, 1.7 | 410 to 520 | 2, 74 to 96, 0 |
| That, gathering for 5 ms and not 2 | 322 | 272 | 488; 376 | 1.6 | 400 to 520 | 6, 72 to 93, 0 |
| Replies at once, gathering for 2 ms | 235, 239 | 260, 204 | 396, 400; 433, 317 | 1.6, 1.6 | 430 to 570 | 2, 47 to 66, 23 |
| That, with no compression | 232 | 251 | 375; 375 | 1.5 | 480 | 2, 58, 23 |
| **Replies at once, gathering for 5 ms** | 183 | 197 | 293; 302 | 1.6 | 470 | 6, 56, 23 |

## What we learnt

- **The look-up was the wait, and removing it gained nothing by itself.** Kafka's admin client has one call under way for each broker, and a description takes two. Forty lanes queued there for four fifths of a turn. Without that queue they stood in the next one, at the broker, which committed about 500 transactions a second.
- **So a turn lasts the number of lanes over the broker's rate of commits,** here 80 ms. All that a lane can choose is how many turns a record takes. It took 3.5 to 4: half a turn until it is read, one more since the fetch missed the 2 ms of gathering, one at the cluster, and one to be written.
- Sending the next request before the last replies costs a whole turn, and helps only a lane that is behind. Now only such a lane does so.
- The consumer fetches ahead, and the broker answers that fetch with the first record that comes. So what a lane finds is a turn old, and it has to wait for a second fetch. It now waits a quarter of its last commit's time, from 2 to 25 ms. We tried that only on starved cores, once and side by side with 5 ms: the median was 364 ms against 405.
- Lingering until the commit, and compression, made no difference that these runs can show. Lingering stays, since every run of the chosen design had it.

## Knowing a topic by its id, with no look-up

We did not build the shared look-up that we had first thought of. A fetch names the topic's id from the consumer's metadata, so the id can change only when that is renewed. A deserializer that is a `ClusterResourceListener` hears of it.
A lane looks after each renewal, once a second, and after a wait of 100 ms. The last is for the topic of replies, which a producer would have made again.

Our first rule looked whenever 100 ms had passed since the last read. On a busy broker every turn took that long, so all lanes queued again.

If the broker that describes a topic lags behind its deletion, records can now get two replies for up to a second longer. So it is with brokers before Kafka 3.1, which fetch by name, if a topic is deleted, made and filled past the old offset between two fetches. None is lost.
No test needs the listener, since none can make a topic anew within 100 ms.

## What stands in the way

With five real nodes, on 16 cores for all, we got one run of each. Four others ran out of time. 0.4.0 had medians of 133 and 263 ms. The design in bold had 267, and **fell behind at 30,000,** with 2,078. There a turn waited 145 ms for the nodes, and we did not find out why. It may be the number of small requests, or the other benchmark that had not ended on half of those cores. The lanes of before were not run that way.

The broker's cost is for each transaction, and forty independent lanes need forty streams of them. So does the bridge's, at about 3 ms of processor time for a turn, whatever the rate.
Only a transaction that sound lanes share would win the rest back. One broken topic would then hold all banks until that transaction is given up, which is what the lanes were made to end. It was not built.
More brokers should help, since they share the transactions' coordinators. That was not tried, and neither was the pace of one partition that is behind.
