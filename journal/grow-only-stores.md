# Stores that only grow

## The problem

A node needs to restart from a checkpoint, come back with an empty, old or damaged disk, take over a lost node's shards, and be
backed up. Each could have been its own protocol, with its own bugs, and most would run too rarely to be trusted.

## Options

Weighed on paper; only the last was built.

1. **Ship the log library's snapshots.** A snapshot would be a whole node's state, and no two nodes hold the same shards.
2. **Copy files.** It is the fastest way to move bytes. But the donor must pin its files while they merge, a donor that dies
   means starting again, the facts of all shards share RocksDB's files, and the copy ends up ahead of the receiver's ledger.
3. **Make every stored item a function of the log, written once.** Then replay changes nothing, two partial copies merge by union,
   and a donor needs no state: it serves "the next page after this key", and any other copy can serve the page after that.

Paging edges costs 0.10 µs an entry to send and 0.12 µs to load, about a minute of CPU for a full-size node, so copying files
would have bought little there. Facts are the slow part, since each goes through RocksDB's write path again.

## What it demanded

- A decision is a fact of its own beside its transfer, not an update to it.
- A copy that is being rebuilt cannot rule on ids, as it lacks the earlier ones. It takes the rulings from the notices until it is whole.
- It cannot know which alert opened a case either. It writes every candidate, and readers confirm each.
- Facts may be ahead of the ledger, after a crash or a copy. So every read carries the asker's position or count.
- A shard that was dropped just before a crash looks whole again from the checkpoint, with its facts gone. We could have put off each
  drop until the next checkpoint, but then the shard might be given back in between. Instead a node neither answers nor reports
  until it has passed a barrier, and by then it has replayed the drop.

## What we got wrong

We called a node ready once its shards were whole, up to two seconds before the checkpoint that made them durable. The long fault suite killed
all nodes in that gap and emptied two other disks, and a shard was gone. The simulator had missed it, because it counted a disk as good again
only when its checkpoint was there, which is more than an operator knows. Now a node is ready only when its checkpoint and the log would give
back all that it holds, and the simulator goes by readiness.

A node that finds the log trimmed past it throws its data away and starts afresh. The simulator showed a wiped node doing that for
ever: it began at the first entry of a member that had not trimmed yet, then met one that had. Only members that have caught up now
serve the log, and a node asks for 300 ms before it gives up its data.
