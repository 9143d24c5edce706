# Mending the edges that an earlier release lost

**The problem.** In all three earlier releases [a node could begin twice](bugs/cluster/a-node-began-twice.md), and drop part of a shard that it was fetching. The copy then counted as whole, and missed rings for ever.
Its files have sound checksums, so the scrub passes them. Our advice was to give the node an empty disk, but nothing told an operator which node.

## Options

Only the last was built. The others were weighed against the code.

| Option | Why not |
| --- | --- |
| Compare copies in the scrub, and set a short node's files aside | A rebuild spreads the gap, and three nodes that set their files aside together leave a shard with no copy. A false alarm wipes sound data |
| Compare in the background, and fetch only the short shard again | Our first choice. But by then other nodes have built mule filters and known legs from the hurt copy, and keep those |
| Compare copies before they answer | A node must wait for peers that may be dead. And a backup reads each page from any copy, so after a restore all three have the same gap, and agree |
| Let `audit` name the copy | It mends nothing, and has the same blind spot |
| **Count edges against the transfers** | Chosen. It needs no second copy and takes nothing away |

## How it works

The upgrade [reads every transfer anyway](one-account-two-spellings.md#the-stored-names), while all copies are closed. Whoever lists a shard now also counts how many edges its transfers give each other shard, and the counts travel with the list.
An edge names the shard of its transfer, so a node can count its own edges over just the positions that each list covered.

A node that is short reads all transfers from other nodes, and looks each one's edges up. Those that lack one join the respelling, which already replaces the edges of given positions, and can be repeated after any crash.
So a false alarm finds nothing to enter, and costs one reading.

Three things were not obvious:

- A node that comes late replays newer cutoffs, and what it erased would pass for lost. It now erases nothing until it has counted.
- A node that started later may have counted up to a later notice. The others wait for that notice before they count.
- A fetch takes edges first and facts second. So a long stall could drop facts too, but only with all older edges. A copy that lacks even its oldest edge therefore takes another copy's facts as well.

## Results

`LostEdgesTest` cuts holes into simulated nodes' stores: on one node, on all five, on a late node under a retention, and at random with kills during the upgrade.
In 100 seeds every node ended with exactly its edges, and no sound node entered any. With the mending switched off, five of its six cases fail. The sixth has no hurt node.

We also caused the real bug, with `842b30a7` and a sleep of 8 s put into its start. Five nodes held `meridian` at scale 0.0005. One was emptied, stopped while it fetched, and started with the stall.
The closing legs of planted rings were then sent to that node. This ran once, on a busy machine.

| Cluster | Edges on all nodes | Rings found of 100 | Nodes that found a gap |
| --- | ---: | ---: | --- |
| Under `842b30a7` | 4,387,172 | 17 | |
| Upgraded | 4,506,000 | 100 | That node, in 32 shards |
| Restored from the hurt cluster's backup | 4,506,000 | 100 | All five, in 8 shards |

So the backup did carry the gap, and no comparison of copies would have found it. Sound clusters and backups of the real earlier builds raised no alarm.

## What it does not cover

- Facts that a copy lost are not noticed if a retention has since forgotten all the edges that went with them, and cannot be had if no other copy has them.
- Rows that were decided without the edges stay as they are.
- A hurt node reads one page at a time. Nothing large was mended, so the time at full size is not known.
