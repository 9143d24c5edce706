# Importing in parallel without losing the file's order

## The problem

An import must be fast, must resume after a crash, and must undo no change made since. Yet some rows depend on order: a
later account row replaces an earlier one, and the first of two equal ids stands.

## Options

| option | why not, or why |
| --- | --- |
| One chunk at a time | Right, but every 2,000 rows wait for a commit and a notice. Not built. |
| History in parallel, reference files one chunk at a time | Leaves it to chance which of two equal ids stands, and accounts are a tenth of all rows. Not built. |
| The cluster puts chunks in order | It would have to hold chunks for a client that may have died. Not built. |
| Many chunks at once, but one waits while an earlier one with a common key is under way | Chosen. |

The chosen rule also holds across a crash: a chunk is never sent before an earlier one that it depends on is saved, so a
later run cannot find the second saved and the first missing. `ChunkLoaderTest` shows this with chunks that overtake each
other and a run that is cut short.

A chunk's boundaries count rows, good or bad, so they follow from the file alone. The digest covers the file's bytes and
how they were read (separator, the columns' places, decimal mark, date order), not the options as typed. Otherwise a
`--column` added for the history would load the flags again, and bring back ones that were removed.

## What was wrong at first

A resumed run skipped every saved chunk. But the run that died may never have heard which ids of its last chunks were
taken, and those rows would have gone unreported. A resumed run now sends its last saved chunks again; the cluster saves
nothing, and names the conflicts.

## Figures

On 4.5 million generated rows of history (522 MB), with five nodes on a 32-core machine whose load average was near 80 from
other work: the first import took 48.7 s (92,000 rows a second). A second run, which hashes, reads and parses everything
and sends almost nothing, took 6.5 s (690,000 a second). In its profile the one reading thread had 18 percent of the
samples and the parallel parsers 77. So the cluster set the pace, not the client.
