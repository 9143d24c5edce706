# One ledger on every node

## The problem

A row must never change, an alert must come exactly once, and a deadline must hold, whichever process dies at whichever line.
Ingest, writers, checkers and sinks all die separately, and each retries. We needed one place where their races are settled.

## What others do

| Design | What it gives | Why it was not enough |
| --- | --- | --- |
| A transactional outbox | the notice commits with the data | it repeats, and the order of its ids is not that of its commits |
| Kafka's high watermark, CockroachDB's resolved time stamps | one rising number says what is safe to read | we took this: a notice is a prefix, never a list |
| A two-phase sink on checkpoints, as in Flink | output exactly once | nothing is visible until the checkpoint, far past 150 ms |
| Idempotency keys, as at Stripe and TigerBeetle | a retry gets the first result | we took this for ids, and added the comparison of content |
| Deterministic replay of one ordered log, as in Calvin | every replica reaches the same state with no further talk | we took this |

## Options

These were weighed on paper. Only the last was built.

1. **Each shard settles its own rows.** The first verdict to reach the id's shard wins. But a shard has three copies, so they
   would need agreement of their own, and a timeout could win on one copy and a verdict on another.
2. **The leader keeps the state**, and sends each node only its own shards' events. That saves bandwidth. But a new leader must
   rebuild the state, the leader does work for each transfer, and a checker cannot take over a transfer that it never saw.
3. **Every node follows the whole log into the same small ledger.**

The third costs every node the whole log's bytes, and some decoding. On a four-core machine at 8,000 transfers a second, applying
entries took 1.0 percent of the node's samples, against 42 percent for checks. That share grows with the cluster, since it is not
divided, and at a few hundred thousand a second it will be the thing to split.

## What it made simple

- **Positions and stamps are given on applying**, not by the leader. The leader folds packed proposals into an entry without
  reading them.
- **Feeds have dense numbers.** We had planned to merge the shards' feeds by log index, as far as the slowest had come. With the
  ledger counting rows and alerts, a page is a range of numbers, and a node can check that it got exactly as many as it asked for.
- **A barrier is an empty batch.** We need no read index from the log's library, and the same round trip tells a node that it is
  cut off. It costs each read one commit, shared by all reads that wait.
- **Resending is the only recovery.** A sender's batches count only in their order, so after a loss it sends all that follow too.
- **The mule filter needs no messages.** Each node sees every new edge and flag for itself.

## Deadlines

The leader counts each batch's budget down on its own clock. Three details came from thinking through failures:

- We first meant to append "expired through position P". But a batch that is sent again has less budget than earlier ones, and a
  prefix would expire those too. Expiries name batches instead.
- If the entry with an expiry were lost and a later one with the verdict were not, a late check would approve. So every entry
  starts with all the expiries that the ledger does not show yet.
- A new leader could give inherited transfers the rest of their time, counted from when it saw them. But an entry that commits
  only after an election is seen late, and would then approve well after 150 ms. So a new term times them all out.

A transfer can time out before anyone knows whether it is a resend. Its row therefore waits in the ledger, and enters the feed only
with the notice. Its sender asks the id's shard for the ruling meanwhile.

## Formats

A record's declaration is its format: `Codec` derives the bytes from it, on Kryo's buffers. Kryo's own serialisers number classes in
the order that they are registered, so adding one type would renumber stored ones. Here a kind's number is local to its sealed
interface, and a test pins the bytes.
