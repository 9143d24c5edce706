# Forgetting, in stores that only grow

## The problem

Every recovery rests on one rule: a stored item follows from the log and is written once. Deleting breaks it in four places.
A check that is still owed reads legs of its own time. A replay must rule on ids as the first run did. A copy is rebuilt from
others that may be ahead of it. And a backup reads for minutes as of one moment.

## What decides the age

Weighed on paper; only the last was built.

| Option | Against it |
| --- | --- |
| The transfer's `time` | Transfers come in any order of it, so the forgotten ones are no prefix of anything. One payment dated 2199 would move a horizon that follows the newest |
| Each node's clock | Copies would disagree |
| The leader proposes a position | It needs a memory of when positions were saved that survives leaders, and its proposal races an operator's change |
| The ledger saves the cutoff itself | More state in the ledger |

The ledger sums the gaps between entries' wall times into a running time, and notes marks of how far it had come. Marks are
thinned to a sixteenth of their age apart, which leaves under 400 after a year, and are kept even with no retention, so that
a first setting works at once. A plain wall clock was out: one leader set a year ahead would have wiped the graph for good.
So a gap counts two minutes at the most, and nothing across a change of leader.

Making the cutoff an ordinary saved event paid most. It reaches each check inside its policy, the oracle and the simulator's
witness take it like any other, and a restored backup has it.

## Hiding first, erasing later

A check drops old edges from each slice on the asking side, so the stores' read paths are as they were. People read through
one view that hides by the writer's cutoff. Erasing follows the last durable checkpoint, and stops at the cutoff of the oldest
check that it owes. A check that is already settled may still be running somewhere, and ask for an erased transfer. That used
to mean damage, and would have wiped the node; now it gets no answer.

**Ids.** An id that is used again would have given its key a second value, which a rebuild could overwrite with the first.
RocksDB's Java binding also has no way to write a compaction filter. Generations solve both: a new one starts when the cutoff
enters the current one, so two are live, a reused id lands in another, and an old one goes as a range. The price is a second
look-up for each new id, and up to twice the ids on disk. The key has since gained the position, so only the cheap erasing is left of the reason.

**Rows** leave their feed by number and transfers go by position, and the two orders differ slightly. The cutoff takes the
position through which all checks had ended, so a kept row always has its transfer, and the sweep keeps a row whose transfer is kept.

**Backups** ask all nodes not to erase, by a message that may be lost, and check on every page how far its source had erased.
A lease in the log would have been sure, but the check is needed anyway for a lease that lapses.

## What the tests found

Of the simulator's first 200 seeds with changing retention, 6 failed, and one more of the next 1,300.

- A copy fetched after a node's sweep kept forgotten facts until the cutoff next moved. A node now sweeps again after any move.
- A change of retention skipped every refusal, so that a full cluster could take it. An empty node then sent it before it had
  a ledger, and stopped on a broken invariant. It now skips every refusal but that of not being ready.

The later 12,000 seeds passed. Six guards were then taken out one at a time, and random runs caught four. The flush at a cutoff
could be made needless. The other, which holds back a rebuilt copy whose source had erased more than its own writer has forgotten,
survived 1,500 seeds and got a story, in which the copy takes a resend for a new transfer without it.

Reading other code for its assumptions found more than the tests did. The export's primary keys would have stopped it for good
at the first reused id. An analyst's release would have passed to the next transfer with that id. The ring check's known legs
would have kept their places for ever, being once much used.

## What real runs found

- The first rehearsal of the soak reported 131 wrong answers. All were planted payments near mules, whose steps lay in the forgotten
  history. The benchmark was wrong, and now leaves them out.
- Disk was level at once, but a node's resident memory rose from 1.76 to 2.04 GB in 12 minutes while the JVM's own accounts stood still.
  The C heap held 382 MB in use and 570 MB free, and a trim gave back 301 MB. A trim takes 60 to 80 ms, so it runs only every five minutes.
- With 70 MB of facts kept for ten minutes, a node's RocksDB wrote 565 MB in five: 16 rewrites a retention, for about 5 percent of
  the node's CPU. Dropping whole files would spare that, and was not tried. Erasing has not been measured at full size.
- With the trim, the hour's soak held about 1.8 GB from its tenth minute on, rising 2 percent between the last two thirds. But it stalled the nodes, and [has been replaced](stalls.md).
- Five nodes on one disk of 800 MB were forecast to refuse in 87 s, and did so after 100 to 120 s, with 183 MB free at the lowest look.
  The audit passed, and 10 s after a retention was set they took transfers again. Before this work nothing refused when edges outgrew
  memory; with room for 256 MiB of them, an import stopped at 11.8 million entries a node, and a retention freed it as quickly.
