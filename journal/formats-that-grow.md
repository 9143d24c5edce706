# Formats that grow

**Problem.** A record was written as its components in order, with no version. So none could gain a component, and a design review (by a model) found five fields
that also held something else: a resend key after a country, a position in an alert's number, import trails as made-up files, write sets as an event at position 0, and three flags as names.
Strength, sites and new rules all needed fields.

**What made it hard.** Facts lie in tables with no header, and proposals lie packed inside entries. Old and new values must be told apart by their own bytes, without rewriting the stores.

## Options

| | For | Against |
| --- | --- | --- |
| Protocol Buffers, as the review advised | Well known. An old reader skips new fields | A schema and a conversion for each record, beside a frozen copy of each old record. Old values still need telling from new ones. And skipping is wrong here: a node that ignores a new setting decides differently, and says nothing |
| A version for each file or table | Simple | A table would have to be rewritten whole, and shards are copied between nodes as they are |
| **`@Since` on components, and a tag before a value that needs one** | One line for a new field. Old bytes stay valid | Our own 250 lines or so. An old reader cannot skip, so a new field must wait for the format in force |

The tag is `0x80 0x00` and the format. No old value begins so: as a number it would be a zero with a needless byte.
A value is written in the *oldest* format that holds it, and not in the one in force. Its bytes then follow from the value alone, so copies agree without knowing when each was written.

`CodecBenchmark` gives the cost. The numbered fields are hand-written calls of Protocol Buffers' coder, with no generated classes, so that is its best case.
Each figure is the least processor time of 40 rounds, and the range is over three passes, on a 32-core machine at a load of about 100.

| | Bytes | Written, ns | Read, ns |
| --- | --- | --- | --- |
| A row, as before | 39.9 | 45 to 66 | 59 to 63 |
| with tags | 39.9 | 51 to 82 | 63 to 76 |
| numbered | 42.9 | 36 to 52 | 42 to 59 |
| A row with a weak reason, with tags | 44.9 | 68 to 114 | 74 to 101 |
| numbered | 44.9 | 43 to 50 | 53 to 66 |
| A transfer, as before | 67.0 | 55 to 93 | 76 to 96 |
| with tags | 67.0 | 60 to 74 | 74 to 86 |
| numbered | 70.0 | 43 to 50 | 68 to 76 |

**A wrong guess.** The plan kept numbered fields off the hot path, for speed. They are in fact some tens of nanoseconds quicker than our codec, for three bytes more. Speed decides nothing either way.
We chose tags for the size of the change, and because an unknown field stops a node instead of being skipped.

**What went wrong.** Within an hour two new tables were added without their mark. `PinnedFormatsTest`, which holds every record to a text of its released layout, caught that.

## What a change touches now

The figures before are the review's estimates. Those after count the files, apart from tests and docs, that name `ring_window` or the high-risk flow.

| | Before | After |
| --- | --- | --- |
| A setting of the rules | About 10 files, and a migration | 5: `Rules`, the check, the oracle, the console and `openapi.json`. `ring_window` is in 7, with the strong search and `bench` |
| A check | About 20, with the checks listed three times | 26, with one list |
| An event that nobody stores | Acknowledged, and lost | Does not compile |

So a check is no cheaper. Only 6 of its files run or record it. Eleven word it for the API and analysts, which strength has added to, and 9 test it independently. We left those apart on purpose:
an oracle that is driven by the check's own table would share its mistakes.

## The stored cluster of format 4

It has strong and weak alerts, a report, outcomes before and after the last checkpoint, payments that are found by their `TxId`, and the feed of changes.
It has no parcels, of which only the layouts are pinned. They need 4 MiB of chunks within 2 s. We tried 80,000 copies of one long row, to keep the archive small, and then two rows in turns.
But a chunk stores each name once, so the first try came to about 2 MB. Neither made a parcel, and the archive grew from 280 kB to 936 and 704.
