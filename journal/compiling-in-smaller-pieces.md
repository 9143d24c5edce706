# Compiling in smaller pieces

## The problem

At full size the cluster [gave way at 53,000 a second](where-the-time-goes.md#what-stands-in-the-way-now) with a third of its cores idle. Its first burst of timeouts took branches that the optimising compiler had left out, and every node compiled on a whole core just when it had least time.
[Rehearsed mishaps](rehearsing-the-bad-second.md) had halved what is thrown away, and no timeout. A review of the design named three more cures. All three aim at *fewer* methods thrown away, or at an earlier turn for the compiler.

While writing them down we added a fourth. By default the compiler copies hot methods of up to 325 bytes into their callers, and compiled ones of up to 2,500. Our profile is [flat](a-flat-profile.md), so there is a great deal of hot code, and each piece is compiled many times over.
With lower limits, as much might be thrown away, but it would come back sooner.

## The trial

`bench/stall` ran `116a03ed` on 16 cores of an idle virtual machine with 32, beside a second cluster with other flags on the other half. Five nodes and the client shared the 16. Seed 4409 at scale 0.001 was loaded, and 15,000 a second came at once, with no ramp.
After 50 s all writers stalled for 2 s. The variants took turns and halves. Each cell has all runs, in order. The compiler's seconds are of all five nodes.

| | Until the load, compiler s | The step is carried after, s | Its refusals in 50 s, thousands | The stall: bad seconds | Its timeouts, thousands | Its refusals, thousands | Methods thrown away | Compiler s in the next 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| As it was | 131, 116, 116, 109 | Never | 731, 599, 647, 561 | 34, 23, 27, 20 | 60, 46, 49, 40 | 287, 211, 242, 189 | 264, 281, 246, 293 | 56, 60, 68, 63 |
| A: `Tier3DelayOn=100000`, so that branches are always counted | 145, 120, 119 | Never | 740, 630, 564 | 35, 32, 20 | 56, 50, 41 | 305, 276, 201 | 247, 228, 256 | 65, 59, 63 |
| A, and admission's classes neither optimised nor inlined | 122, 124, 122 | Never | 651, 646, 600 | 25, 32, 23 | 49, 38, 43 | 238, 270, 215 | 238, 212, 211 | 59, 62, 64 |
| A, and the optimising compiler at the usual priority | 139, 145, 143 | Never | 588, 683, 588 | 23, 26, 23 | 47, 56, 42 | 215, 242, 222 | 270, 272, 291 | 74, 67, 67 |
| **A, and `InlineSmallCode=1000`, `FreqInlineSize=100`** | **77, 80, 76** | **37, 23, 16** | **406, 258, 165** | **8, 7, 7** | **36, 30, 22** | **16, 16, 16** | 293, 285, 245 | **24, 23, 20** |

`up` took 15 to 17 s with each, but for the machine's first start. No answer was wrong.

- **Only less inlining helps.** It throws away as many methods, and the compiler is done with them in about 4 s a node.
- **The stall's columns overstate it.** The other four were still overloaded and still compiling when the stall came, so they show a cold cluster's stall and not a warm one's. We had meant them to be calm by then.
- A alone throws away a tenth less, and nothing else moves. We kept it since the winner had it, and did not run the winner without it here.
- Admission's exclusion throws away a tenth less again. Its traps moved to its callers, such as `Ingest.refusal`. It needs a list of classes that would go stale, so it is not kept.
- At the usual priority the compiler got a fifth more time, and the cluster was no better off. The priority stays low.
- A first attempt at this trial measured nothing, since our script's client never started. Idle nodes had ended their compiling after 126 to 140 s as it was, 142 to 155 with A, and 83 to 85 with less inlining.

## What it costs

Calls that are no longer inlined cost time, and objects that they pass can no longer stay in registers.

### At full size

The 33 graph nodes of one cluster were restarted with three settings, each on a half that was chosen by one bit of the node's number. We fitted each node's time to the three and to its steal, and left out nodes that lost over 0.8 of a core.
Cells are thousandths of a core, with their standard errors. It ran once. Starved nodes are given fewer transfers, and the fit allows for that only through the steal.

| | Without any | Less inlining: 1,000; 100 | A | The usual priority |
| --- | ---: | ---: | ---: | ---: |
| **The first 40 s of load,** rising to 30,000 a second: the optimising compiler | 453 | **−337 ± 47** | −10 ± 48 | −73 ± 47 |
| The process | 1,393 | **−279 ± 77** | 15 ± 79 | −79 ± 76 |
| **Warm,** for two minutes at 45,000: the optimising compiler | 17 | −10 ± 2 | 0 ± 2 | 1 ± 2 |
| The check loops | 564 | −1 ± 15 | −33 ± 15 | −20 ± 15 |
| The front loop | 177 | 21 ± 13 | 16 ± 13 | 6 ± 13 |
| The writer | 61 | 12 ± 6 | 7 ± 6 | 4 ± 6 |
| The process | 1,518 | 54 ± 56 | −4 ± 55 | −18 ± 54 |

So a start needs a quarter of the compiling. Warm, the checks cost the same, and the two loops that go through every row a tenth to a fifth more.
The halves' plain means made it look worse, with a quarter fewer transfers for the same time, but the five most starved machines were all in that half. Against each node's own run on the earlier code, the process took 6 ± 4 percent more.

### Choosing the limits

Those loops are also what an import runs. So we tried other limits in `ImportBenchmark`, on 36 or 45 million rows of history, and in `SearchBenchmark`, on seed 7311 at scale 0.002.
Each ran twice, with five settings side by side on five cores of a very busy machine. A dash was not in that round.

| `InlineSmallCode`; `FreqInlineSize` | Import: the compiler, s | Front, writer and upkeep, µs a row | Searches: the compiler, s | µs a check, in the last two thirds |
| --- | --- | --- | --- | --- |
| 2,500; 325, the defaults | 62, 51 | 1.05, 1.07 | 68, 66 | 275, 285 |
| 1,000; 325 | 45, – | 1.05, – | 59, – | 303, – |
| 2,500; 100 | 36, – | 1.13, – | 41, – | 276, – |
| 1,500; 200 | 41, – | 1.03, – | | |
| 1,000; 200 | –, 38 | –, 1.08 | –, 34 | –, 261 |
| **1,000; 150** | –, 31 | –, 1.08 | –, 32 | –, 259 |
| 1,000; 100 | 32, 25 | 1.17, 1.14 | 28, 26 | 276, 272 |
| 500; 200 | –, 23 | –, 1.16 | –, 29 | –, 271 |
| 500; 50 | | | 15, – | 305, – |

**We took 1,000 and 150.** That keeps about four fifths of the compiler's saving, and an import's cost no longer shows. The searches' times differ by less than their noise.
The clusters above ran with 100, so their figures are not quite those of the setting that stays.

## What is left

- As many methods are thrown away as before. The commonest trap is in `QueuedLoop.queueDelayNanos`, which is small enough to be inlined everywhere.
- The cache of profiles from a training run was not tried again.
- The client of `bench` compiles as before, and shares the cores on one machine.
