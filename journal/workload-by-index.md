# A workload in which every row is a function of its index

## The problem

Full size is 1.5 billion transfers. It has to be loaded from many machines, measured again and again on one cluster, and
carry planted fraud whose right answer is certain, in a graph where about a tenth of all transfers close a ring by accident.

## What we chose

Each row gets its own random numbers from the seed, a stream and its index. Nothing is stored, so any range can be made
anywhere. One core of a busy machine made 12 million numeric transfers a second, and 1.5 million with IBANs and UUIDs
(0.7 million before the JIT had warmed). The same property later let `bench` check approvals without holding a graph.

- **Plants live inside blocks of 1,000 live transfers.** A client that sends a block sees every position in it, so it can
  tell which leg was saved last. Plants that span blocks would have needed clients to talk to each other.
- **Rings run over ordinary people, near misses over unused accounts.** More transfers never undo a ring, so a ring can lie
  anywhere. A near miss among ordinary accounts could be closed by accident. One hub is still allowed in it: accounts in a
  ring are distinct, so the only way round is the planted one.
- **An id leads back to its index.** Half of the UUID hides the index under a hash of the other half. `bench` finds an
  alert's transfer that way, and keeps ten bytes for each transfer instead of a map of ids.

## Fresh transfers for each run

These were reasoned about, not built.

| Option | Why not |
| --- | --- |
| Take the first index from the wall clock | Live times would drift away from the history, and a 48-hour window would then see none of it |
| Give each run its own fixed range of 2^32 | The same drift: 39 hours for each run |
| Keep a counter in the cluster's folder | Clients on other machines have copies of that folder |

A run starts at twice the number of live transfers that the cluster has saved, and a few lookups confirm that the place is
unused. All clients of a run reach the same answer without talking.
