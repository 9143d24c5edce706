# Storing the mule filter

This describes 0.1.0. [The check was rewritten](mules-in-memory.md) since.

## The problem

At [full size](full-size.md) a node spent 3.9 million questions on its mule filter at each start: 106 s alone, and 5 minutes when all started
together. The filter was also 12 million objects, and collecting them paused nodes for up to 90 ms.

## Options

Only the last was built, so the others have no figures.

| Way | Why not, or why |
| --- | --- |
| Copy it from a peer | It does nothing when all start together. A node with an empty disk takes longer over its shards than over the filter |
| Primitive tables, written out whole at each checkpoint | Tens of megabytes copied under the lock that every check takes, and synced beside the log, every 30 s |
| The same, but seldom | A restart replays the log from the checkpoint only, so an older file lacks events and is useless |
| **A tape of notes, from which the tables follow** | The filter already only grew. A save copies less than a megabyte under the lock, and writes each full chunk once |

The tape also replaced two other structures. A name's number is the address of its note, so names need no objects. And a note that calls for a read
is itself the queue's entry, so "read once" needs no set of topics. What is unfinished is one address for each stage. That is why a save never has
to wait for a quiet moment, which an import would never give.

## The gap between the file and the log

The save comes after the writer has passed the checkpoint's position, and before the checkpoint is written. So the file is never behind a checkpoint
that a restart can find, and is often ahead. A filter that is ahead ignores the replayed events, and reads nothing until the node has caught up:
a read as of an older notice would miss events that the filter is not going to be shown.

We did not demand equal positions, since a crash between the two writes would then have cost a rebuild.

`MuleOracleTest` saves at random moments, restarts nodes from checkpoints on either side of the file, and damages or drops the files. Its 3,000
worlds (444,674 checks, at ac0f72d) agreed with brute force.

## Figures

`MuleBenchmark` at scale 0.01, seed 31, with an identifier of 100,000 holders already read: the files took 4.7 MB, and a start took no question and 0.17 and 0.27 s of
CPU in two runs. With no files and no crowd to read, a node was warm after 14,400 questions, where the old filter took 26,400: the other holders of the
neighbours' identifiers moved to the last stage, which a start does not wait for. That count was taken later in the run than the old one.

A hub's neighbours were on the tape at first, as 16 MB of keys for 2 million edges. They [moved to a sketch](mule-crowds.md#a-busy-payee-sketch-it-ahead) that
all filters share and each start reads again, since a few scans cost less than storing what every new edge changes.

## Still open

A pass that was under way is made again from its start. In one run that was 160,000 reads, which no check waited for.
