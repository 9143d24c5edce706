# One build, and four lanes of tests

The CI took 1,677 s on 32 cores, and ran its parts one after another. We wanted about 12 minutes, with no test, limit, seed or workload changed.

`./run-tests` now builds once, and runs four lanes side by side: the static checks; the unit tests, the promise check and the two classes that wait in real time;
the classes that open stored clusters, which have fixed ports; and all other classes on real nodes, four at once. The last two lanes share 22 cores, so that the second has ten to itself.

The suite grew meanwhile, above all by tests that start real nodes. Each row is one run on 32 cores, in seconds.

| Run | Static | Unit, promises, timed | Stored | Other clusters | In all |
| --- | --- | --- | --- | --- | --- |
| Four lanes, beside other work | 149 | 379, 223, 106 | 1,009 | 882 | 1,031 |
| The same with more tests, beside less other work | 193 | 552, 293, 123 | 1,280 | 1,170 | 1,308 |
| **No optimising compiler in the last two lanes**, one class moved from the third to the fourth, and no other work | 205 | 501, 233, 97 | 515 | 645 | 864 |

We had taken the time for waiting, which lanes would overlap. But the 22 cores were fully busy, at a load of 125. A node that sees many cores optimises its code, and these nodes end before that pays.
Without it both lanes took about half as long. The cost is that only the promise check and the two timed classes can meet [a bug of that compiler](a-compiler-bug.md) in a node.

The aim is still missed. The second lane now sets the time, and most of that is the unit tests, which share their cores with the other lanes. Giving them a lane of their own is the next thing to try.

**A mistake.** `-DskipTests` does not skip Failsafe's tests, so our first build step ran them all, one at a time. It needs `-DskipITs` too.

## At 38 minutes

With 0.4.0's tests a run took 2,264 s. The lane of real nodes set that time, and three classes each kept one core busy for 12 to 17 minutes. We suspected a slower host or slower nodes, and found five plain causes instead.
The figures are processor time, from one try each on a machine at a load of 50 to 130.

| Cause | Cure | By itself |
| --- | --- | --- |
| Every node and command loads and verifies up to 20,000 classes | They start from one archive of classes, which `scripts/archive-classes` makes | A node until ready: 7.0 s became 4.1. A small `audit`: 4.3 s became 2.4 |
| Commands ran the optimising compiler | Beside brief nodes they do not | It was 8.7 of the 22 s of one large `audit` |
| Each of the simulator's eight processes compiled the same code, and ran its long classes alone | One process runs twenty cases at once, at the lowest priority, beside the other lanes | Compiling was nearly half of a process's first minute |
| The oracle listed every mule's neighbours again after each event | It notes them as transfers come | 61% of `FlaggedHubsTest`'s first minute |
| `BadSectorsIT` read 60,000 rows one at a time, and audited them seven times | It reads 64 at once, and its five small stories come first | Not timed alone. Those five now start on hundreds of transfers, and not tens of thousands |

What is left is flat. An idle node with the quick compiler takes a fifth of a core, in its ticks and the log's heartbeats, so each test's cluster costs a core for as long as it lives.
We left the oracle's ring search alone, though it is 72% of `HardSearchesTest`, since it must stay plain enough to trust.

With all five cures and a hundred more tests, a run took 1,508 s, beside one other cluster. That is still far from the 15 minutes that we want.

**A cause that we had missed.** That run timed out a transfer of `HardCasesIT`, whose deadline is 10 s. Linux shares busy cores out by session. Every other test's nodes have one each, but these shared Maven's with all test processes.
Now each test process and each of those nodes has its own. The class had taken 433 s, and takes 30 alone.
With that, and the machine to itself, the next run passed in 1,285 s. The lane of faults now sets the time: its promise check, the tests of the log and those of the API run in turn.

## Two green runs were not enough

That code passed twice here, and then failed two tests on another machine. So we stopped shortening the run, and made it surer.

| Failure, or risk | Cause | Cure |
| --- | --- | --- |
| `upgrade --finish` got one 504 | The product's. The wish to raise the format goes straight to the leader, so the barrier after it could overtake it. We found that by reading, and then staged it on a lossy simulated network | The node repeats the wish until the format is raised, or a node objects |
| `FactsVolumeTest` saw too little room taken | The test's, by our reading: the first file's size depended on when the sorting thread got a core | It flushes that file first, and asks for a quarter more |
| The client's tests of where calls go | A sound fake node that was held up for 0.4 s seemed frozen. With random threads held for up to 1.5 s, they failed 22 times in 17 runs | Tests give each node's clock. None failed in 14 such runs |
| `SeatsTest` passed the lead on during an election | It failed 4 of 25 such runs | It first commits on all members. None failed in 25 |
| Three classes with a short deadline ran among other clusters | `LastReleaseIT` met four refusals so, and none on cores of its own | They run in the lane of time, which makes the run longer |

Running the classes on real nodes at several times their usual load taught us little. One failed, and only since it was starved for three minutes. Holding single threads up found more, in less time.
[The strict tests](strict-tests.md#a-search-for-failures-by-chance) has what reading those classes found.
With those changes a run of 4,992 tests passed in 1,453 s. The lane of time now ends last.

## At 45 minutes

On a slower host, with [the fault suite first](bugs/time/the-other-tests-starved-the-calm-run.md), a run of 5,214 tests took 45 minutes: 11 until the lanes began, and 33 for the simulator. We wanted 25.

We took the simulator for dear as a whole, since six of its classes showed over 900 s. But those are times of waiting for a core. `FlaggedHubsTest` showed 761 s, and computes for 146.
In the last ten minutes only two classes were still open. One case of `HardSearchesTest`, which we then ran alone, had not ended after 12 minutes of processor time.
For each of a hub's 24,000 payments the oracle went through that hub's payments from the oldest on, and did so again for each length of ring.

The figures are processor time in seconds, from one try each on a busy machine.

| The oracle | That case | Two smaller ones |
| --- | --- | --- |
| Before | Over 700 | 63 and 71 |
| It counts the latest payments first | 36 | 12 and 16 |
| It also remembers the count for each pair of legs | 10 | 3 and 10 |

Neither changes an answer, and the oracle has no part in what the nodes do, so each seed runs as before. `audit` uses the same code. The whole class took 320 s after the first step.

| Other change | By itself |
| --- | --- |
| `HaltedMovesTest` starts at once, beside the log's other classes, and the model follows those. No more processes run at once than before | That part of the lane had taken 13.5 minutes, and should take about 10. In our one try it passed, and took 18: the log was done after 9.5, but the model shared its cores with other clusters, at a load of over 100 |
| The exports go to the lane that ends first. They used to follow one of the two longest | Not timed. They take 3 minutes |
| The nodes' classes are stored while the simulator starts, which so gets its code compiled before the cores are taken | Not timed. It should save under a minute |
| The simulator runs 20 cases at once. A shell variable had hidden the number of cores, which made it 15 | Not timed |
| The check of imported rows scans the log once for a chunk, and not for each row | 4 to 5% of the samples in two profiles |

| What did not help | Figures |
| --- | --- |
| Looking for a slowdown since 0.4.0 | 68 cases of three classes took 220 s then and 230 now, and their processes 419 and 403. One try each, side by side |
| Profiling the stories of overload | They are flat. The codecs have 6 to 8%, the oracle 5, the collector about 5 |
| Loops for streams in the oracle's plain search | 35 s became 33, which is noise, so we took it back |
| Mapping the archive of classes at its own address | A command took 1.3 to 1.5 s either way |
| No huge pages for brief nodes | It saves about 0.6 s of a node's 5. But the tests of memory would measure other nodes than users run |

**What stands in the way.** We expect about 35 minutes, by adding up the parts: we did not run the whole. The fault suite must have the machine to itself for most of the first 11.
After it, about 25 minutes of work for 32 cores is left, and most of that is real nodes. A node takes 5 to 7 s of processor time to start, and a fifth of a core when idle, in which no method stands out. Ten clusters run at once.
The end of a run now lists when each part began and how long it took.
