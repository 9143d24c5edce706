# The mule check, rewritten: flags and links in memory, and nothing read ahead

This replaces the design in [near-mule](near-mule.md), [mule-crowds](mule-crowds.md) and [storing-the-mule-filter](storing-the-mule-filter.md).

## The problem

After a full-size import, `GET /v1/alerts` gave 503 for good. Every node read every hub ahead of any flag, each part of a sketch scanned the
whole hub, and those scans ran on the thread that serves the feeds. `ManyNodesTest` shows it with 32 nodes, three copies and one hub of
2 million edges. With no flag set, 0.1.0 read **256 million edges**, a million of them in one call.

Also, RocksDB took three times what the edge store did on the check threads. Each check opened an iterator for its payee's country, and
0.6 more for mules. And each took one lock that the writer held for a whole notice.

## Options

Only the last was built, so the others have estimates alone. At full size the mules have about 0.5 million neighbours, and about 20 million
accounts are two steps away.

| Way | Why not, or why |
| --- | --- |
| An index on each account's shard: "next to a mule since position p" | A check needs that fact about each of its payee's neighbours, which lie on 10 to 25 other shards. So it has to be on every node anyway |
| Every node keeps all accounts within two steps | No question at all, but 400 MB more, and two cache misses for each transfer on each of 32 nodes. That costs what the one question does. A flagged hub would need 20 million reads |
| Each shard keeps its accounts' customers and identifiers in memory | It needs a join across shards at every import and rebuild |
| Keep reading ahead, with a shared scan on another thread | It mends the outage. It keeps the census, the budgets and the separate workers for each group, and at full size most hubs found no room |
| **One graph of levels on every node, flags by name beside it, and hubs read when they are flagged** | One rule serves all levels, in events, in loading and in the search. The price is below |

**The price.** 0.1.0 had no timeouts when a hub that it had read ahead was flagged. Now about half of all checks wait for one pass over that
hub. We took that, since flagging a hub is rare, and importing one is what every cluster does. Waiting checks send no messages.

## What each step gained

`MuleBenchmark`, scale 0.01, seed 31, steady traffic, for each transfer. The flow check's question about the payee's row is included: one in
0.1.0, and 0.01 now. Its bytes are not.

| | Questions | RocksDB reads | Rounds: mean, p99 | Bytes allocated |
| --- | ---: | ---: | --- | ---: |
| 0.1.0 | 2.35 | 1.63 | 1.32, 3 | 6,000 |
| The rewrite (004e2ae) | 0.65 | 0.115 | 1.39, 5 | 1,960 |
| Links read from the save on (ffd0c79) | 0.65 | 0.115 | 1.08, 2 | 1,900 |

The last row's benchmark leaves three ticks between a save and its notice. The earlier ones left none, and made no use of that time.
The reads that remain confirm the 7% that are found. Half of all payees are exempt, and cost no question.

| `ManyNodesTest`, over the three copies | 0.1.0 | Now |
| --- | ---: | ---: |
| Edges read for a hub of 2 million, with no flag | 256 million | 0 |
| The same, once it is flagged | | 6 million, in slices of 32,768 |
| RocksDB reads once one of 5,000 holders is flagged, with any made ahead | 321,000 | 30,000 |

Two cases became dearer. While a provider hub is flagged, a check asks 8.6 questions, where it asked 5.6 and one for the flow, since it lists links beside
its probe to save rounds. And after each new flag, checks wait some rounds: at two flags a second the p99.9 is 8 rounds, where it was 5.

## Wrong guesses

- **We thought that waiting for a new neighbour's links would be rare.** One transfer in a thousand touches a mule, so at 30,000 a second one
  comes every 33 ms, and its links take four rounds. Every check above it waited. Entering the neighbour early would have made earlier checks wait
  too, because a level is complete only when a pass ends. So `Prefetch` only fills a cache, and cannot change a verdict.
- **Stale paths are not free just because they need no question.** At 004e2ae a wide identifier listed each of its 100,000 holders as a way
  to the mule. Once the flag was removed, a holder's check walked them all in memory, for 1,368 turns of the slow lane, and the mean check took 2.5 ms.
  A second step back through the first step's link reaches only other neighbours, so it is left out now. That also halved the reads for a holder.
- **A sketch of 2 bytes an edge let one wrong key in 250 through.** That is harmless for a person's 25 edges. A payee with 5,000 edges asked 63
  questions. It has 3 bytes now, and one in 15,000 or fewer.
- **We blamed the slices for the slow sketch, and that was half of it.** For 4 million edges on a loaded machine, slices in order of time took about 550 ms of
  CPU and a plain pass under 100. But setting the bits took another 550, also with all of a key's bits in one cache line. Touching 64 keys' lines first halved that.
- **We kept every busy payee's edges at first.** A hub that is not exempt is nearly always near a mule, and shows it within a few hundred edges. So the first scan
  stops at its first lead, and only hubs far from mules are kept.

## On real processes

Five nodes and the client on one quiet 32-core AMD EPYC, at c7c36f4, each run once. No answer was wrong.

`bench/flag_hubs.py` at 15,000 a second. The slowest alert was read after 3.7 s.

| In the 5 s after | Timeouts, of 75,000 | Refusals |
| --- | ---: | ---: |
| one of 100,000 holders is first flagged | 32,457 | 6,988, and 2,351 in the next 5 s |
| it is flagged again | 0 | 0 |
| a hub of 2 million edges is first flagged | 1,723 | 330 |
| it is flagged again | 1,512 | 0 |

So the hub costs a wait of about 0.2 s. We did not trace its 330 refusals. They came only the first time, so we suspect the code that lists links, which had not been compiled yet.

The holders took about 4 s, and ingest refuses once checks are 3 s old. A trace showed waves of 2,048 reads taking 55 ms each: one thread asked, answered the three fifths that lie on
its own node, answered its peers, and applied the answers.
We sent those reads to the check loops, which stand idle meanwhile (a4d1dc2). At 3,000 a second on a loaded machine, once each, the wait went from about 3.1 s to 2.6. But the loops now had a
queue, and admission refused 3,367 requests where it had refused none. We took it back, and kept only that the outer levels wait their turn. So **100,000 holders can still cause refusals on five nodes**.
The widest identifiers of `meridian` have a tenth of that. An identifier whose holders are stored with their accounts, or one iterator for a sorted batch, would be the next thing to try.

Straight after an import at scale 0.02, at 20,000 a second, the slowest alert took 1.4 s. That run still missed: 0.47% timed out, nearly all within two seconds, and 15 were refused
in its first two. We did not find the cause.

## The memory of a full-size node

The heap is 4 GiB. The first three rows are a hundred times what scale 0.01 takes, and were not measured at full size.

| What | Usually | At most |
| --- | ---: | --- |
| Account table: 3 million flags at 38 bytes, 2 million high-risk rows at 22 | 160 MB | A sixth of the heap |
| Filter's entries | 250 MB | A sixth of the heap, and then only mules and neighbours. A second filter while one is replaced |
| Their indexes, at 11 to 21 bytes a key | 150 MB | |
| Sketch of a flagged hub | 0 | 3 bytes an edge: 12 MB for the largest of `meridian` |
| Kept edges of hubs far from mules, at about 40 bytes | near 0 | 240 MB, or twice that for a moment |
| Shared answers, for 8 to 16 s | near 0 | 100 MB |
| **In all** | **560 MB** | |

All of it but the last row is arrays of numbers and bytes. The files take what the entries do, about 410 MB.

We track only the countries that were ever high-risk. Keeping every row whose country is not its IBAN's would need no scan when the list changes, but
where ids are no IBANs that is all 200 million rows on every node. Exemptions are kept by name, because a key that two accounts share must not clear both.

## Still open

- Confirming a link still reads RocksDB, about 1.4% of the nodes' CPU in a profile at 28,000 a second. Links with positions in the filter would spare that.
- On five nodes each copy reads for itself, so a wide identifier's holders are read three times, at 12 µs or more each.
- A start with no files reads about 2 million facts for the filter on each node, by extrapolation. Copying the files from a peer would be quicker.
