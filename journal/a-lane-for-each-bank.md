# A lane for each bank at the bridge

## The problem

One thread, one poll and one transaction served all banks. An independent tester (a model) of the connectors stopped all forty through one bank's topic in four ways, and had 924 of 2,000 payments pass with no check and no word.
The bridge blamed six kinds of error on a topic, and took every other for its own. Each way was an error outside that list, or no error at all but a call that blocked for 30 s.

## The options

Only the last was built. The others were ruled out by reading Kafka 4.4's client.

| Option | Why not |
| --- | --- |
| More errors in the list, and shorter timeouts | A send to a partition with no leader blocks before it fails. Any timeout that spares the other banks also fails sound brokers under load |
| A member of the group for each bank | A rebalance waits for every member, so a lane that is blocked would hold up the others' take-over |
| A lane for each partition | The simplest code, but the broker's transactions would grow with the partitions, and not with the banks |
| A group for each bank | It needs new rights, and loses the offsets of running bridges |
| One member that reads nothing, and a lane for each bank | Chosen |

The member only learns which partitions are this bridge's. A lane has a thread, a consumer outside the group, and a producer that commits under the member's generation.
A lane that was stopped never learns a later generation, so the group fences it as it fenced a whole bridge before. Any trouble ends in a new start of that lane from the group's offsets, so no error needs a list.

## A topic's id

The consumer follows a name to a new topic without a word, and shows no id. So each committed offset carries the id, and the lane asks for it after each read and before it sends anything.
Checking once a second would have saved that round trip, but records that were read in between would have had two replies.
An offset with no id is trusted: an operator or an earlier release set it.

## Damage

Waiting at a damaged record would stop its bank until an operator moves the offset, and that needs all bridges stopped. So it is read three times, logged and passed over. Its payment gets no reply, and so is not paid.
Our first version sought to the same offset to read it again. The client's source shows that it then throws its cached error, with no new fetch. Only giving the partition up drops that.

## Cost

`BridgeBenchmark` had 40 banks with one partition each, one broker and five real nodes on 32 cores. It warmed up for 25 s and measured 12 s. Three runs each, in turns, from topic to topic:

| Rate | | p50, ms | p99, ms | The bridge's processor time, s |
| --- | --- | --- | --- | --- |
| 3,000 | Shared | 96, 94, 90 | 169, 153, 152 | 39, 38, 38 |
| 3,000 | Lanes | 140, 145, 150 | 213, 217, 239 | 85, 90, 94 |
| 30,000 | Shared | 123, 131, 131 | 258, 324, 320 | 44, 42, 44 |
| 30,000 | Lanes | 170, 164, 169 | 248, 247, 247 | 98, 99, 95 |

So the median rose by 40 to 50 ms, and the bridge takes over twice the processor time. Neither grows much with the rate, which points to the forty streams of transactions and look-ups. We took no profile. [The bridge's turn](the-bridges-turn.md) has the sequel, which also ends the look-up after each read.

## What is left

- The id comes from any broker. If that one lags by the milliseconds of a deletion, some of the new topic's records get two replies. None is lost.
- A single record that unpacks to more than the heap stops its own bank for good. That was not tried.
- A topic that is deleted while no bridge runs leaves no trace of its unread records.
