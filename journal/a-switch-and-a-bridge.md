# A switch's token, and transfers from Kafka

## The problem

A switch needed 40 banks' tokens, or an admin's with every right. Its final pacs.002 said `NOTPROVIDED` for the message, and a hub on Kafka had no way in.

## The switch

A request's token is turned into a bank's grant once, as it is admitted. No route knows of switches but the feed of resolutions, so id spaces, shares and rights cannot differ from a bank's.
The log sees the real token, and two places had to learn that: the guard of outcomes, and the lines that wait when it is revoked.
The header with any other token gets 403. Passing over it would have put an admin's transfers in the wrong id space with 200.

## The original message

| Design | Verdict |
| --- | --- |
| Save the two ids after the decision, for stopped payments only | No cost for the rest. But it is a second write with its own failures, and a stall makes 60,000 of them |
| Save them with every payment of a pacs.008 | Chosen. Up to 70 bytes more before compression, and nothing for JSON |

## The bridge

Replies and offsets are one transaction, and the group's generation fences a bridge that has lost a partition. So each has a transactional id of its own, and any failure ends in a fresh start.
The price is that a dead bridge's open transaction holds replies back until it times out, after 10 s.

A record that is blank or has two lines would shift every later answer of its request. So the bridge answers whatever does not begin an object itself, and parses a record only if it has a line end.
It offers no `Prefer: wait`, since one suspect timeout would hold its whole partition.

With one broker and five nodes on 12 cores, 3,000 a second took a median of 86 ms from topic to topic and 147 at the p99, against 15 and 33 over HTTP.
With a stand-in for the nodes, 30,000 a second took 87 and 285 ms, and about one core. The median does not move with the load, so it is probably the transactions, which follow each other. Two producers in turn were not tried.
