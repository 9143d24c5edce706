# A backup at one entry of the log

A backup must be consistent while transfers keep arriving, and must restore into a cluster of another size. Only the design below
was built. The others were weighed on paper.

## Taking it

Copying each node's checkpoint would be the fastest way. But nodes checkpoint at different entries, their facts run ahead of
their checkpoints, and the files would have to be fetched from every machine. The stores only grow, so the backup instead takes the
ledger at one barrier, and pages through each shard with the questions that rebuild a copy. No node keeps any state for it.

Edges are already read as of a position. Facts are not, and a newer one is no harmless extra: the restored cluster gives its position
or number to another event. `Horizon` leaves such facts out with a switch over the tables that has no default. Five
tables were added between writing the switch and merging it, and one of them dates its keys in three ways. `BackupTest` fails
for a table that its story does not write to.

## Starting from it

A restored log starts at index 1 and is not trimmed yet. A node that lost its disk would replay it and believe that it had the whole past.
A flag for this in the follower, the writer and the checkpoint would be three new cases in the most delicate code. `RestoredLog`
shifts all indexes by one and reports the first as trimmed. An empty node then does what it does after any trim, and none of those classes changed.

The restored cluster's first entry has a new term, which would time out all that was under way at the barrier. A bank that was told
`approve` would get `review` for the same transfer. Nobody waits for those checks, so they now have no deadline.

The command writes each node's checkpoint itself. Letting each node load the backup at its first start would spread the work over
the machines, but every host would need the whole backup, and damage would show only then.

## Figures

1.9 million events made 194 MB in 10 s, with the cluster idle and a load average of about 50 on 32 shared cores. Later, with
the load average between 160 and 220, a like backup took 24 s, and its restore for seven nodes 29 s. `audit` passed on those seven.
Nothing larger was tried.
