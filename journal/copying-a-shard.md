# Copying a shard under load

## The problem

A full-size node with an empty disk had come back in 8.5 minutes, but with traffic for only the first 90 s. Under steady traffic a node with an eighth of that data
took 142 s, which points to 19 minutes.

A full-size node holds 280 million edges and about 350 million facts. Two shards were fetched at once, each page only after the last was stored. One of the two other copies served all pages,
on 0.4 of a core, and put every block that it read in its cache. No machine was busy: a page of 512 KiB took about 45 ms from question to question.

## Options

| Option | Why not, or why |
| --- | --- |
| Copy RocksDB's files | The roofline: 16 GB through the tunnels is about 110 s of a core at each end, so 5 minutes would disturb nobody. But a foreign file's put would hide a local id with the same digest, packs' keys are unique only within one store, and a source would have to pin its files. Not built |
| Write sorted files from the pages, and ingest them | By the profile it would save the new node nearly half its work. The sources would then be the limit, and they also serve checks. Each ingestion also stops writes for a flush. Not built |
| **Keep the pages, overlap them, and share them between both sources** | No new state anywhere |

## Steps

All on machines of 4 cores, with about 17 million transfers of history a node, one run each. The first row had 16 graph nodes and 14,000 transfers a second, and the others 9 and 12,000.

| Step | Ready after | Shards were arriving for | A source's busy cores, before and during |
| --- | ---: | ---: | --- |
| `84e0067` | 142 s | 137 s | |
| `8de3ed5`: ask before storing, four shards at once, the less busy source, flat pages with shared key prefixes, no filling of the cache. Transfers were in packs by then | 79 s | 73 s | 1.5 to 1.6; 2.0 to 2.3 |
| `e2642c1`: facts are stored on a loop of their own, since the upkeep loop waits for each checkpoint. The node had a third more facts by now | 91 s | 84 s | 1.5 to 1.6; 2.3 to 2.5 |

The parts of the second row were not run apart. The third row shows no gain in time. It moved more facts, and the new node was 3.2 cores busy where it had been 2.6, so work now limits it and not waiting.
While it ran, 0.03 percent of the transfers timed out, against 0.01 in the minute before.

At full size `8de3ed5` took 7 minutes 50 s, about three fifths of it under 20,000 to 40,000 transfers a second. Five minutes would need the first option.

## A restart

At this size a killed node was ready after 23 s under load, twice. The JVM and the stores took 6.5 to 8 s, and the log's tail 9 to 14 more. The rehearsal runs beside both, ended last, and took 19 to 20 s.
In the first 16 s the compilers had 31 percent of the samples, the front loop and the writer 22, and opening the edges under 2. So nothing in the stores was worth curing, and we changed nothing.
Under 15 s would need compiled code from a cache in place of the rehearsal.
