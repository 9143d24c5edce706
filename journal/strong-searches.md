# Searching for strong evidence

**Problem.** A finding is strong if *any* ring, chain or path behind it is. About one transfer in seven closes a ring by accident, and the
ordinary search stops at the first that it meets. Grading that one would let an accident mask fraud. Yet three transfers in four have no finding, and must not wait longer.

## The design

| Option | Verdict |
| --- | --- |
| Grade what the ordinary search finds | Wrong. `StrongFindingsTest` has a ring of three through a hub beside a strong one of eight |
| Let the ordinary search go on until it meets a strong ring | Not built. Each weak finding would cost a proof that no further ring exists, and between hubs that is the hardest search there is |
| **A second search that passes only quiet accounts** | Chosen. It never lists a hub, and either search can end the check |

The definitions are what make the second search small. An account that is not busy has few transfers that count, so one short answer
holds them all, or shows that it is busy. That serves chains and paths. For rings, busyness depends on the pair of legs. But within one doubling of
amounts each candidate counts against all that lie further off in time, so only the nearest `busy_limit` + 1 can be quiet. The one busy account that a
ring may have is never passed: the two walks end there, and only their times are compared.

Whether a leg was rejected is a fact on another shard. The first walk supposes that none was, and reads the transfers only of a ring that it has found.
If one is undone, it walks again and reads every leg. Walking again without just that leg would take a walk for each rejection.

## When to begin, and the short cut

`SearchBenchmark`, seed 51873, scale 0.05, 12 groups of shards: 100,009 ring checks after 30,083 to warm up. Of those, 14.5% found a ring and 0.104% a strong one.
Times are those of its model of a network. The variants ran once each. Counts repeat from run to run, while processor times on the shared machine varied by two fifths, so we give none.

| The strong search begins | Questions | Mean ms | Over 90 ms | Over 110 ms |
| --- | ---: | ---: | ---: | ---: |
| Never (`strict`) | 4.30 | 36.15 | 0.24% | 0.048% |
| At the notice, always | 5.13 | 37.46 | 0.41% | 0.064% |
| **Once the ordinary one is past two rounds, or has found something** | 5.01 | 37.51 | 0.41% | 0.068% |
| Only once it has found something | 4.87 | 37.60 | 0.51% | 0.093% |

The choice matters little. The middle one has the first's tail with fewer questions.

**What failed.** The strong search has no head start, since a leg that turns out void, or a rejection, may lie above the base. So a ring of eight,
which the ordinary search had found before its notice, was walked again after it. When `graded` became the default, the simulated ring of eight on a
slow network timed out on all three seeds. Long chains had the same fault, and no test.

The first option above is wrong only as a way to say *weak*. As a way to say *strong* it is exact, and takes one round: ask for each account's activity and
each leg's standing at once ("check: weigh a found ring or chain in one round").

| What was found is weighed | Questions for each check | Strong rings (104): mean; p99 ms | Strong chains: mean; p99 ms |
| --- | ---: | --- | --- |
| Never | 5.00 | 69; 114 | 69; 105 |
| Always | 6.09 | 57; 100 | 54; 85 |
| **Unless it is slow and the search met a crowd** | 5.01 | 57; 100 | 54; 85 |

Not built: a head start for the strong search itself. It would also spare weak findings their round after the notice. But it would have to run again whenever
a recent leg lies in a band that it read, and we expect that for most transfers of a hub, which close most rings.

## What it costs

The same benchmark, three times under each policy. Cells are mean / p99 / p99.9.

| For each ring check | `strict` | `graded` |
| --- | --- | --- |
| Probes of the ordinary search, mean | 10.2 | 10.2 to 10.3 |
| Questions | 4.30 / 31 / 49 | 5.01 / 35 / 53 |
| Rounds | 1.51 / 5 / 6 | 1.73 / 6 / 8 |
| Modelled timeouts | 0.006 to 0.007% | 0.009 to 0.013% |
| With no ring, once: questions | 3.23 / 26 / 45 | 3.40 / 30 / 49 |
| With no ring: rounds | 1.28 / 4 / 6 | 1.31 / 5 / 7 |
| With no ring: modelled ms | 34.79 / 69 / 93 | 34.79 / 69 / 94 |

Checks with no ring seem to gain rounds. But the benchmark counts the longest run of answers in either search, and such a check never waits for the strong one. Its time is the same.

[On five nodes](figures-of-the-manual.md#who-is-stopped) the checks took 43 µs more for each transfer, which is a fifth. The writers took 5 µs less (60, 64, 63 against 52, 57, 63), since a weak alert has no
case. All in all that was 4.22 cores against 4.02, with turns that overlap. The compiler still took 0.26 of a core in the first `strict` turn, so the true cost is probably a little over those 5 percent.
Packets stayed at 0.75 a transfer. The policy saves analysts, not machines.

## The whole release against the last

`842b30a7`, which is strict, and `f0251559`, which is graded and has all the other changes of 0.2.0, ran in turns on an otherwise idle 32-core AMD EPYC. Each used its own client, on a new seed:
`bench/one-machine 60917 0.002 --rate 15000 --warm-up 15 --seconds 20`.

| | `842b30a7` | `f0251559` |
| --- | --- | --- |
| Median, ms | 21.9, 22.2, 20.7 | 21.4, 22.4, 21.2 |
| p99, ms | 47.9, 50.1, 45.4 | 48.8, 50.4, 48.7 |
| Loading, s | 15, 12, 11 | 15, 15, 13 |
| Processor seconds of the whole command | 1,386, 1,343, 1,214 | 1,436, 1,456, 1,287 |
| Held or in review, plants included | 19.18% | 0.37% |

No run had a refusal or a wrong answer, and timeouts were 0.000%. The p99 and the processor time were worse in every pair. The latter includes the start, the load and the client, which now checks over twice as many alerts, so it does not say what grading alone costs.
