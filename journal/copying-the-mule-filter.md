# Copying the mule filter

## The problem

A node with an empty disk, or whose filter's files are unusable, built the filter from the shards. In an import at a quarter of full size each node asked 3.1 million questions, nearly all for its filter,
and the shards that answer those also serve the checks. Exemptions and countries took a scan of every account besides. Every other node has the result in memory.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Copy a peer's files | They are up to 30 s old, and a node that starts from a peer's ledger never sees the events in between |
| Wait for a copy, and build only if none comes | When all start together none comes, so it needs a patience, which is wrong for some size |
| **Build and copy at once, and take the first** | No state in which a node waits. It wastes the questions of a few seconds |

The peer's image is of one notice, and arrives seconds later. So the node tapes the notices from its start, and plays them to the image before it shows that to any check.
An image that is ahead of the node needs nothing new: a stored one may be ahead too.

A copy is taken only while the node's own filter is not warm. Later, checks would wait for the copy's sketches, which are read anew.

## What the tests showed

`MuleOracleTest` hands images over at random moments, and agreed with brute force at once. In `CopiedFilterTest` a node with 400 mules asks under 400 questions.

Our first version also asked for a copy at position 0, in every new cluster. That was harmless to answers, but its messages shifted the simulator's dice, and five stories with fixed seeds failed.
We first blamed one of those stories, and took that change back.

Nothing here was timed at full size.
