# Growing by mirrors

## The problem

Twice the graph nodes should carry at least 1.5 times the rate on the same data. We first hoped that no new code was needed: cached lists have evened out the hubs, and with 22 groups each node has half the data.
[The model](starved-machines.md#a-model) said no. A node then has 21 busy links for 10, and a transfer needs 4.9 messages for 3.5. At 90,000 a second, 66 nodes timed out 2.4 and 15 times as much as 33 at 60,000.
[A later entry](figures-of-the-manual.md#more-rate-on-the-same-data) has the figures. The model knows nothing of what smaller shards gain in caches.

The feed is a second limit. Each node gets 107 bytes a transfer. At 75,000 a second, with two followers starved, the other two already sent 110 to 160 MB a second, of about 200 that they can.

## Options

| Option | Verdict |
| --- | --- |
| 22 groups | Above |
| Six copies in each shard's list | The last three of a list are those that stay, and moves, trims, parcels and sites all rely on that. Not built |
| Nodes that only check, and hold nothing | The others' links double, or they stop checking. We reckoned 1.3 times. Not built |
| Further copies of the edges alone | Saves disk, but evidence stays on three zones, and it is a second kind of copy for every store. Not built |
| **A member names an *original*, and holds whatever that holds** | Chosen |

A mirror is in no shard's list. So the code that moves copies, trims the log or keeps to the sites never sees one, and the code that writes, fetches and restores shards asks only which a node should hold. It sends no reports, so no notice relies on it.
Its original passes the log on to it, as nodes already did in an import. That costs it a hop in each of three trips, and the members nothing. Every asker may turn to any of the six copies.

In the model, 33 nodes with 33 mirrors timed out 0.12% at 90,000 a second and 0.29% at 110,000, where 33 alone had 0.19% at 60,000. That is about 1.6 times. **The model has neither that hop nor the leader,** which gets twice the packets.

## What it costs

- A mirror follows its original even when that is lost and rebuilt elsewhere, so it drops good copies then.
- No trim waits for a mirror that is down, so a long restart is a rebuild.
- No mirror is ever promoted. It only serves as a source when a lost copy is rebuilt.
