# A cheaper check, a few percent at a time

## The problem

At full size the checks and their sockets took 352 and 179 µs a transfer, where [the roofline](roofline.md) is about 105. We set out to halve that. **We did not come near it.**

These are µs for each transfer, by the innermost part on each sample's stack. The first column is the check, socket and disk threads of three of nine nodes on one machine, at scale 0.01 and 7,000 a second.
The second is one of 33 small machines, at scale 0.25 and 60,000 a second, scaled to 500. It has the checks for large rings and pass-through, and none of this entry's changes.

| Part | Nine nodes | 33 machines |
| --- | ---: | ---: |
| The edge store: prefetch, slices, selections, scans | 57 | 81 |
| Facts: RocksDB's scans, and transfers for evidence | 29 | 74 |
| Codecs, and unpacking blocks of transfers | 29 | 43 |
| Couriers, responders, links and loops | 48 | 55 |
| Netty, TLS and the sockets' system calls | 33 | 69 |
| Sleeping and waking | 44 | 41 |
| The hunt along known legs, and learning them | 21 | 39 |
| The rest of the ring search | 48 | 62 |
| Mule and flow checks, agendas | 26 | 36 |
| **All** | **335** | **500** |

Outside the kernel no method has over about 3%. Most of the hot lines are a first load of something: a search waits milliseconds between its steps, and meets its own objects cold each time.

## The method

Unless a row says otherwise, figures are µs for each check in `SearchBenchmark`, on seed 7311 at scale 0.1, which is the seed we tuned on. Variants ran side by side, **once**, on a machine at a load of 60.
We read each gain from the parts of the profile that the change touches, with the untouched parts as the control. Those agreed to about 1 µs each. The whole is 230 to 275, of which the benchmark's own metering is 25 to 44.

The benchmark had misled us in three ways, which overstated the edge store: 124 µs of 267, where a node's layout gives 77 of 237.

| It had | A node has | Now |
| --- | --- | --- |
| Five like runs for each shard, as in the middle of an import | One large run, and two or three small ones | `-Daged=N` |
| Mapped files in small pages | Copies in huge pages | `-Dcopies=true` |
| Groups that spanned its stores, so that most of a prefetch went to the wrong one | | `-Dgroups=12` with six stores |

## What each change gains

| Change | By itself |
| --- | --- |
| Numbers are read and written a word at a time, and longs are not boxed (`072a80b4`) | Codecs: 24.4 to 21.2 |
| The searches for a band's buckets take their steps together. A slice passes over misses outside its heap, and counts large rests by zones (`9e690f7e`) | Slices: 36.4 to 30.5. Selections: 13.5 to 11.3 |
| A probe asks a small run's filter first, and loads two lines of a directory (the same commit) | Nothing that shows: the prefetch took 23.0 for 22.3. We kept it for the fewer pages that it touches at full size, which is not measured |
| The table of last legs tells the lists of one slot apart (the same commit) | Recent legs: 7.5 to 5.8. One probe in fifty looks in vain, where by our reckoning one in five did |
| No prefetch of a long list's zones (`cb5e33b0`) | 3 less there and 2.5 more in slices, for less code |
| A record's codec shares no method with others (`3a6120ac`) | Codecs: 25.6 to 24.1 |
| Runs are read through one constant segment (`c4c5d4e6`) | The edge store: 72.5 to 67.8 |
| Flat tables for what is known of each node, and no streams for each message or ring (`5475b38b`) | 2 in planning. The benchmark has no routers: on the 33 machines those look-ups and streams had been about 12 |
| Pass-through reads no parts that surely stand (`6731b6c0`) | See below |
| A shard takes exemptions for large rings from memory (`e46750e1`) | Those scans had been 7.5 on the 33 machines |
| RocksDB's iterators are used again (`a7cd6a1e`) | See below |

The first seven come to about 22 µs, a tenth of a check's own work.

**We have no comparison of whole clusters with and without these changes.** Our one pair ran on cores so busy that both clusters refused transfers, to different degrees, so its times say nothing.

### Why a check grew dearer with live traffic

On one machine the check loops went from 171 µs to 217 within ten million transfers. We blamed the hubs' growing lists. So we aged the benchmark's graph from 5.4 million live transfers to 30 million, and split the time by check and question.

| For each transfer | 5.4 million | 30 million |
| --- | ---: | ---: |
| Ring checks, µs | 204 | 221 |
| Pass-through, µs | 28 | 43 |
| Its reads of parts where it found nothing; where it found something | 0.08; 0.05 | 0.24; 0.14 |

Pass-through's screen lets a payment through if it *would* hold with some of its parts undone. Then up to 64 parts were read, each with two scans of RocksDB. A real read also unpacks a block, which the benchmark leaves out.

Each node now notes the positions of the transfers that are rejected or returned (`Undoings`). If no part is among them, the edges settle a payment whose sums do not fit, with no read. Parts of a finding are still read, but without the scans, and through the cache of transfers.
The benchmark cannot show the gain, since its older transfers were saved before it began. By the table it is all of the first kind of read, and the scans of the second.

**A node knows nothing of transfers from before its start,** so after a restart it reads as before until the window has passed.

| Option, weighed and not built | Why not |
| --- | --- |
| A bit for each position | Three days at Meridian's mean rate are 160 MB. A list takes 2 bytes for each undoing |
| A hashed table of the last position undone | At one rejection in a hundred it fills up, and doubts every part |
| Skip the scans while their tables are empty | That serves only a benchmark. A real bank sends outcomes |

### Iterators

Scans of RocksDB were 62 of the 500 µs. Over half of that went on making and closing the iterator, which opens every file of level 0. The alerts' indexes keep up to 28 there, in the family that holds the reference data.

An iterator shows the store as it was, so it may serve again until its table gains a fact or anything is deleted. With 15 files in level 0, in a warm loop, old and new in turns:

| A scan, µs | Before | After |
| --- | --- | --- |
| That finds a fact | 21.3, 24.6, 25.8 | 10.0, 10.5, 11.1 |
| That finds none | 15.9, 17.3, 18.7 | 5.9, 5.7, 6.4 |

A table that changes every few milliseconds, as outcomes may, gains little. An idle iterator keeps old files and memtables until the next flush.

## Wrong guesses

- **We expected the side-by-side searches to halve a hub's slice.** They took off a quarter. The prefetch spends about 80 ns a line though its loads are independent. We suspect that page walks limit them, and had no counters to check.
- **We expected the codecs to halve.** Much of their time is the first touch of a question's objects.
- **We looked at the edge store first,** since it was half of the benchmark. On the machines it is a sixth, and facts were as much. Only their own profile showed that.

## Not built

| Idea | Why not |
| --- | --- |
| Questions join a message that still waits for its packet | A transfer has 3.1 messages in 1.5 packets on the 33 machines, and the urgent ones cannot join. We reckon one message fewer, or 17 µs. But a message is answered whole, so more questions would wait for one writer or disk |
| One prefetch for all of a message's questions | It has 2.3. Repeating the steps would cost what overlapping them gains |
| A first round that builds no search | Two checks in three end there, and take a tenth of the time. About 12 µs, for a second way to search |
| Ask about the payee only once the payer has a fitting leg | About 11 µs, and a round more for every deep search |
| A few bits on every node for each account's amounts | 32 bits each way are 1.6 GB on each node, and would be full for any busy account |
| A denser table of known legs | [Tried before](the-checks-cost.md#what-did-not-pay). The hunt is now the largest single part |

### Edges that no leg continues

This is still the one large gain: a ring check makes about 100 trails and probes 11. [The oracle](no-single-cure-for-rounds.md#each-idea-by-itself) took off half of the probes and a third of the urgent questions. We reckon that at a fifth of the time.

[The earlier design](the-whole-checks-tail.md#leaving-out-the-edges-that-no-leg-continues) spent as much on keeping marks true. That may not be needed. Let marks be worked out once, as of a position P, and let T be the earliest time of any leg above P, which every node sees in the log.
No later leg can come before an edge that is older than T, so its backward mark is final. A forward mark is final for a probe whose next leg must also lie before T. So marks need no upkeep and cannot go stale, and one old leg only turns them off.

What is left is to make them. Both lists of the middle account are on one shard, but each mark belongs to the edge's other end: about a billion small messages after a full-size import, and a place in the runs. We did not build it. [A simpler form](fewer-messages.md#edges-that-no-leg-continues-tried-and-left-out) was tried later, and gained less than we reckon here.

## How we know that it is exact

`EdgeModelTest`, `AgreementTest`, `HeadStartTest`, `PassAgreementTest` and the simulator compare with plain lists and the oracle as before. `VarLongsTest` compares with Kryo's bytes.
Nine real nodes with cached lists, on a new seed and overloaded, gave no wrong answer in 269 plants, the evidence of 1,196 alerts and 200 approvals that were searched again.

| Break | Caught by |
| --- | --- |
| A search side by side takes one step too few | `RunEdgeStoreTest` |
| A slot of last legs forgets its other lists | `LastLegsTest` |
| A rejected part passes for one that stands | `PassCheckTest` |
| An iterator outlives a deletion | `RocksFactStoreTest` |

Our first count of rests by zones was too low, which `EdgeModelTest` found.
