# One account under two spellings

Release 0.1.0 took `COBADEFF:1` and `COBADEFFXXX:1` for two accounts, and said so in its manual. It did the same to an IBAN with
dashes or in `Othr/Id`, and to a phone that starts with `00`. On a real cluster each of these hid a ring or a mule. The opposite fault was
there too: `\N` as a customer and `1.23457E+17` as an account linked strangers.

## The rules

The first version of this entry rejected a fixed spelling, because flags from files would stop meeting names from messages. That holds only
if one reader changes. With the rule in `input`, which every reader goes through, it does not.

- One id in 97 passes an IBAN's check digits by chance. So dashes and a bank's prefix go only if the country is real and 15 characters
  remain, and never from a UUID.
- `NA` is R's mark for none, Namibia, and a likely short account id. It is none only as a customer, a bank or an identifier.
- Plain words were first refused as transfer ids too. The upgrade's own test then failed, on a transfer that it had called `none`. A
  transfer's id links nothing, so only the marks are refused there.
- An amount such as `3.000` now waits for one pass over the whole file. A pass for every file would read each import twice for nothing.

## The stored names

A name's hash picks its shard, and an edge holds the hash of its far end. So a new name moves edges and facts between nodes, and
changes the lists of all its neighbours. Only the last option was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| A table from new names to stored ones, at ingest | It cannot join two spellings that were both stored |
| Aliases in the searches | Every check would pay for them for ever |
| Save the old transfers again under the new names | Each leg would be there twice, the second with a new position, which the retention goes by |
| Respell only in a restore, and refuse to start otherwise | One node cannot tell that another will refuse. Those that start write entries that 0.1.0 cannot read, so nothing could take the backup |
| Each node rewrites its folder before it starts | Checkpoints stand at different entries, and the rest is in the log |
| **Catch up, exchange lists, rewrite, start again** | Chosen |

A node already stays silent until it has caught up with the log. It now stays so until it also has every shard's list of events with old
names. By then the log's tail is in its stores, so the tail needs no code of its own. If all lists are empty it just opens. Otherwise it takes a
checkpoint, and rewrites its stores with nothing else running. The lists stay on disk, so the rewrite can be repeated after any crash,
and a late node can fetch them. A restored backup takes the same way.

Three things were not obvious:

- No checkpoint may be taken during the search. A shard fetched from an upgraded copy has no old names, and after a crash would be listed as clean.
- Merging versions by position loses a flag: set under both spellings and removed under one, it ends as removed. That last removal becomes a
  setting. Only the last, so that doing it twice gives the same.
- Dropping the edges of accounts such as `\N` would have differed between copies, by whether a transfer was announced at their checkpoint. They stay.

`RespellingTest` cuts the power at every write of the rewrite, and compares the stores byte for byte with ones that never had old names. `OldNamesIT`
opens a cluster and a backup that 0.1.0 stored. Nothing large was upgraded, so the time of the search at full size is not known.
