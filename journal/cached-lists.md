# The largest lists on every node

## The problem

Nine hubs touch a fifth of live transfers, and a list cannot be split. So the groups that hold them answered 1.6 times the mean work, and at full size their check loops were
twice as busy as the rest. In a profile of eight of 33 machines at 60,000 a second, three spent about three times as long as the others on slices and on the strong search's questions. We take those to have held a large hub.
Hubs' answers were also most of the bytes that searches sent.

Unless a row says otherwise, figures are from a working copy of `SearchBenchmark`, on seed 7311 at scale 0.1 with 11 groups, under the graded policy. They are for the 100,000 ring checks after the first 60,000, from one run each.
Counts repeat. The machine ran at a load of 20 to 80, so times are only good to about a quarter.

## Which lists

The cache asks every shard for its 16 largest accounts, and counts how much its own searches read of each list. We compared that with two fixed rules, which were switches in a working copy.

| Lists on every node | Lists | MB | Bytes a check | Edges sent | Questions | Probes sent | Following; merging, ns a transfer |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| None | 0 | 0 | 3,806 | 87.7 | 5.20 | 11.7 | |
| Both of the nine hubs | 18 | 351 | 2,217 | 39.3 | 4.95 | 11.2 | 283; 261 |
| Every list of 100,000 edges or more | 45 | 482 | 2,115 | 36.2 | 4.94 | 11.2 | 337; 283 |
| Every list of 10,000 or more | 541 | 730 | 1,595 | 21.0 | 4.83 | 10.8 | 556; 295 |
| **Those of which a quarter has lately been read** | 190 | 402 | 1,746 | 25.7 | 4.83 | 10.8 | 394; 331 |
| Those of which a sixteenth has | 455 | 446 | 1,577 | 20.9 | 4.80 | 10.6 | 428; 244 |

The busiest group fell from 1.60 times the mean to between 1.15 and 1.27 in every row.

Size alone is a poor guide. The largest lists after the hubs' are merchants' in-lists, which searches seldom read, since a merchant pays few. Its short out-list is probed whenever it is paid.
At full size there are ten times as many such lists. From the workload's distributions, every list over 100,000 edges would take about 1.8 GB of each node, and every one over 10,000 more than 3.6 GB. A node has 1.7 GiB to spare.

We kept the quarter. The sixteenth saves 170 bytes more, about 3 µs of the cluster's time, and costs 33 nodes about as much to follow. A real node also remembers about four times as many checks as this run made, so it ends up near the last row.

Use cannot choose before the first transfer, and loading 12 GB into 33 nodes under load is what we wanted to avoid. So until then the accounts that are longest *both* ways get half of the room. That picked the nine hubs and two more accounts.

**Rounds did not fall:** 1.73 to 1.72, and 0.125% of checks still need eight or more. We had expected the tail to gain. But a round that reads a hub nearly always asks some other shard too.

## How it is kept

| Choice | Why |
| --- | --- |
| The shards' own runs, recent part and slicer, for one list each | We sketched pages for each amount bucket, which would need no merges, and guessed 4 µs a slice for 20. That is 2% of a check's time, for a second slicer with its own ties and cuts to get wrong |
| Outside the heap | 400 MB of small pages would be copied by young collections, whose pauses are in the tail. Runs on the heap would also make every read of the shards' runs test which kind of memory it has |
| Followed from notices, on the writer | A notice has no void legs, so nothing is ever taken back. A head start reads at its base, which the writer has long passed. On nine real nodes, 0.2% of the probes that found their list cached were too early for the writer |
| Not stored | A node loaded 339 MB for 2 to 3 s of processor time, both ends and the codecs counted. A stored copy would need the log since its position, and a format |
| Answered in a task of its own, after the round's questions have left | The remote answers are then worked out meanwhile. A call back within the call would also nest one search's rounds on the stack |
| Forgotten edges are merged away at each new cutoff | At first we meant to load a list anew once it was a quarter longer than its shard's. But forgotten edges lie at the early end, where every trail that crosses the seam starts |
| Nothing on a node that holds half of the shards | It answers most probes itself, and its neighbours share its cores or its switch. We did not measure what it would gain |

## Dead ends stay at the shard

A cached list has all of a payroll hub's payments, and listing those costs a search 33,000 probes. To thin them, every node would need the map from payee to payment, up to 280 MB, and would look up every transfer in it.
So a probe that may be thinned goes to the shard if the last survey said that it thins that list. That was 1.4% as many probes as the cache answers.

The shard learns which hubs to scan from the slices that it gives, and the cache hid those from it. At first each survey told it how much the asker had read in crowds (`search: cache the largest lists on every node`).
That delayed the first thinning by two surveys, which we took to be harmless. It was not. Now such probes go to the shard from the first crowd on, until a survey says that it has given the list up. The price is that a list which was given up is not tried again while it is cached.

These rows are from the committed `SearchBenchmark`, which judges all three checks of one transfer in eight, in modelled time at 60,000 a second. Its cache has 400 MB, and the second stage ends after only 21 s, so little has been chosen by use.

| | First 61,000: probes; over 130 ms | Next 101,000: probes | Questions | Bytes | Over 110 ms | Over 130 ms |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| No cache | 16.9; 0.077% | 11.5 | 6.10 | 3,820 | 0.376% | 0.043% |
| Surveys report the crowds | 21.2; 0.102% | 11.8 | 5.69 | 2,133 | 0.358% | 0.040% |
| **Crowds go to the shard until it gives up** | 16.8; 0.080% | 11.0 | 5.72 | 2,203 | 0.347% | 0.038% |

The last column is about 40 checks, so its differences are noise. The model has no queues, and so cannot show what evening the load gains.

The hub's node also unpacked every announced transfer, to see whether it follows a payment. That was a third of its writer's time in the profile above. It now looks up the payer's key first, and reads the amount and the time where they lie, as the cache does. The first table's times are from before that.

## The strong search at a hub

Questions about the nine hubs were 16% of the strong search's, and took 70% of its time at the shards. We blamed the tests of whether the account is busy, which sweep 70 buckets each way. A count showed otherwise:
two thirds went on picking the six nearest edges of one doubling of amounts. That read the runs oldest first, and searched twice in every bucket of each, though the newest part usually has all six.

A selection now takes the parts in its own order of time, skips those that cannot beat what it has, and searches once in a bucket. A coin chose the variant for each call within one run.

| Variant | A selection from a list over 50,000 edges | From any other | A slice that is cut |
| --- | ---: | ---: | ---: |
| Before | 22.4 µs | 3.2 µs | 21.5 µs |
| **Parts in order, and one search** | 10.6 µs | 2.7 µs | |
| And guessing the place within a zone from its two keys | 9.9 µs | 2.7 µs | 21.4 µs |

The guess was a switch in a working copy. For slices it saves nothing, probably because the prefetch has loaded the zone's samples by then.

The walk also asks the cache first, if it has both of the account's lists. That is about 0.11 questions a check, and all went to the hubs' groups. The second table includes it.

## Hot nodes and new transfers

We had meant to make the hubs' nodes take fewer transfers, and built nothing. The client already steers by how fast each node answers: of the eight profiled machines, two got almost none. What is left of the unevenness is about a fifth.

## How we know that it is exact

`ListCacheTest` compares slices and selections with the shard's while lists are loaded, merged, dropped and erased, with voids and with edges that no notice showed. `AgreementTest` and `HeadStartTest` compare verdicts with the oracle,
and `CachedListsTest` runs nine simulated nodes under faults, with every account cached and pages of three edges. We broke the code in four ways:

| Break | Caught by |
| --- | --- |
| Answer above the last notice followed | `ListCacheTest`, the simulator |
| Answer a search that needs erased edges | `ListCacheTest`, `AgreementTest` |
| Answer before the last page | All four |
| Sift packed notices by the payer alone | The simulator alone, since the others' notices are not packed |

Reading the code found [one race](bugs/checks/a-list-begun-between-two-steps.md) that none of them can show.
