# Asking the shards: groups, one copy of each message, and the asker's own timings

## The problem

Three things were wrong with the way that questions reached the shards.

- **Asking again fed an overload.** A question that was not answered in time went round the three copies for ever, also to the copy that
  still had it in its queue. After a full-size import, all three copies of one shard spent their query thread on the same scans, and alerts could not be read.
- **One starved machine timed out 2% of its zone's checks.** Askers went by each node's report of its own queue, which was up to 250 ms old and
  could not see a slow network or a host that does not run the node at all.
- **Each question was tracked alone**, with an object, a map entry and a timer's attention, and a round made one for each of up to 240 shards.

## Groups

With zones of 11, 10 and 11 nodes, the first placement had 110 different sets of three copies, and nodes held 21 to 24 shards.

| For 32 nodes | Groups | Shards on a node | |
| --- | ---: | --- | --- |
| Each zone deals out all shards by itself | 110 | 21 to 24 | Before. Older clusters keep it, since they may replay the log from its first entry |
| Ten groups and two spares | 10 | 24 or none | Not built: it wastes a sixteenth of the machines |
| **Nine groups, and five nodes in a circle** | 14 | 22 or 23 | Chosen |

Routing works out the groups from any placement, so rebuilds and growth only make more of them. What stays uneven is the answering: a copy is
home to its zone's askers, so with 10 nodes some get 20% more than their share, and with 11 some get 19% less. With 32 it is within 10%.

## Never twice to one node

| Option | Verdict |
| --- | --- |
| Send again, and let the desk drop what it already has | The bytes still travel, and a busy desk reads the repeat only after it has done the work |
| The desk keeps its recent answers | It would also spare the work after a lost reply, but holds megabytes for a rare case. Not built |
| **An empty reminder through the same connection and queue** | Chosen. If its reply comes first, the message or its answers were lost. The desk keeps nothing |

So work runs twice on a node only after a connection lost its reply, or after it failed there. A desk hands back what has waited 40 ms for the
writer, which replaces the old bound that dropped messages in silence. Outside the checks' lane an asker keeps at most 16 messages at a node. The rest
wait with the asker, where a read that is given up costs nobody: in `RouterTest`, 2,000 abandoned reads leave at most 16 at a stuck copy.

## Choosing the copy

A share of the messages leaves the home copy, in steps, while it is slower than another by 30% and 3 ms. The 3 ms are the links' tick: an idle link
always looks quicker than a busy one, and without the margin every asker would spread over three times as many links.

The simulated p99 in ms at 600 transfers a second, before and after one follower gets into trouble (`SlowCopiesTest`; the simulator's links have no tick).
Nothing timed out.

| Trouble | Nodes | Before | First second | Second | Third and fourth |
| --- | ---: | ---: | ---: | ---: | ---: |
| A third of its processor | 5 | 18.7 | 19.6 | 18.4 | 18.5 |
| | 11 | 18.4 | 23.6 | 22.3 | 19.2 |
| 10 ms more on its network | 5 | 18.7 | 25.4 | 18.5 | 18.3 |
| | 11 | 18.1 | 27.0 | 23.8 | 19.8 |
| Killed | 11 | 18.1 | 26.6 | 20.7 | 18.6 |
| Frozen | 11 | 18.1 | 27.2 | 18.3 | 18.7 |
| Its writer stalls for 2 s | 11 | 18.1 | 28.1 | 18.1 | 18.5 |

On 11 graph nodes and 5 for the log, at 28,000 a second and scale 0.02, a transfer made 4.4 questions in 1.7 messages and 1.1 packets of all kinds.
Hedges were 0.6% of the messages. That run had no machine slowed on purpose.

## What we got wrong

- We first forgot a timing after a second and took the copy for quick, so that it would be tried again. Then real questions went to a saturated copy
  once a second. Copies that get no questions are now pinged every 0.4 s instead, which was 1% of the messages on five real nodes.
- We timed a reply when the asker's loop came to it. That loop's own queue is in every timing then, and hides the differences. It is now timed on arrival.
- The deviation first counted both ways, as in TCP. A copy that got better then looked worse, and had no questions back after 3 s.
- With the new routing, the story of a load that creeps past the capacity timed out up to 2% in about half of its seeds, where the old routing had none.
  We tried an earlier hedge, a shorter memory, a higher cap on timings and no marking of stalled copies, and none changed that. A trace showed queues of 50 ms on the
  nodes with one check loop, while those with two stood idle. It passed again once nodes handed checks on by their queues. On the way we found that a node's
  question to itself waited in its loop's queue three times, to be sent, answered and taken. It now waits once.
- When we raised the time after which a node counts as silent from 30 ms to 100, a check timed out at a leader's death. Its hedge had come back from a copy
  that lacked the last notice, and went no further because the dead leader still held the message. A stalled holder no longer stops that.

## Open

At full size on 32 busy machines, at 20,000 a second, a node sent 4,900 packets a second, where a packet to each home copy on every tick and the uplink would
be under 4,000. Pings and reminders, with their replies, are about 300 of them. We take the rest for messages that left home: even a small share keeps
a second link busy. Not tried yet: a wider margin before leaving home, and one other copy in place of two.
