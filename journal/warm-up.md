# Warming a node before it is ready

## The problem

The first time that the whole system ran, all 37 transfers of the first request timed out. Nothing was wrong but the JVM: loading
classes and linking lambdas along the path took more than 130 ms. A node that has just started must not cause timeouts.

## Options

| Option | Verdict |
| --- | --- |
| A longer deadline for the first transfers | It breaks the promise rather than keeping it |
| Judge made-up transfers against the real graph, which checks only read | It warms the checks, but not HTTP, the ledger, the writer or the sinks. Not built |
| The JDK's ahead-of-time cache | It needs a training run at build time, on the same JDK and flags. Not built; it could shorten the start further |
| **Run a private cluster inside the process, and send it transfers over HTTP** | Chosen |

The core takes its log and network as interfaces, so the private cluster needed only two small stand-ins. Two of four holders run,
which makes them ask each other, and so warms the codecs too. It runs while the real node passes the log's guard and catches up.

## Results

The same request then had no timeout, on a machine with a load of 37. The warm-up took 4.3 to 7.3 s on four-core machines, for 2,400
to 5,320 transfers, and is most of a small node's start.

On five nodes that shared two cores the start took 152 s, mostly in five optimising compilers and a warm-up of at least 2,400 transfers.
Nodes that share a core now use only the quick compiler, and the least is 480 transfers. That start takes 30 to 46 s.

It is not enough for peak load. Forty seconds after a restart under traffic, the optimising compiler still used 24 to 40 percent of a core.

## Counting work, not seconds

Cold starts still timed out. Listing the classes loaded after readiness showed only about 35, so that guess was wrong. The rehearsal was simply
short: 3 s with 16 requests at once made 3,000 transfers on a quiet machine, and 600 to 1,500 on a busy one. The log got 150 barriers.

Now the rehearsal widens to 80 requests at once, and takes up to twice its time to reach 12,000 transfers. Barriers follow each other until it ends.
Five nodes on 32 cores with a load average of 45 to 60 got 1,000 transfers a second from the moment that all were ready, three times each:

| | Start, s | Timeouts in the first 6 s | Refusals |
| --- | --- | --- | --- |
| Before | 8, 8, 9 | 444, 868, 296 | 496, 494, 0 |
| After | 11, 12, 13 | 0, 7, 474 | 0, 0, 0 |

With a load of about 20, at 300 a second, neither had a timeout.

## When all start together

On eight machines, after a power loss on all, about 3,000 transfers were waiting to be sent again. Each row is one run with two such starts.

| Change | Timeouts after the first node was ready |
| --- | --- |
| None. The quickest node was ready 8 s before the slowest, and leant on nodes whose cores were busy rehearsing | 3,038 and 2,580, some of them resends |
| Nodes wait for each other, and the rehearsal adds HTTP/1.1, reads and reference data | Over 1,500 after each |
| Slow machines rehearse longer, and a node that refused during the start begins as if crowded | 88 and 24 |
| Its bound also rises over 6 s, from 2 transfers to 40 | 0 and 3, by the promise check's own count |

We had expected the waiting to be enough. But the cold cluster decided only about 1,500 a second, against 30,000 later, and let the whole crowd in on trust.
The slowest machine had rehearsed 1,640 transfers when its time ran out, since it was also replaying the log and drilling elections. A node with TLS now takes
up to 21 s to reach 8,000. The price is time: all were ready about 34 s after the start, where the first had been after 17 s and the last after 25.

Two mistakes: nodes first waited only for peers whose stated problem was warming up, and a peer may state another while it rehearses. And the slow start first
applied whenever no node was ready, so the simulator's warm nodes refused a calm load in 25 of 3,000 seeds.

The wider rehearsal came from a trace of the first burst of real traffic, which had about 150 timeouts even half a minute after the start. Its nodes loaded the
code for reads and reference data, and three paused for 35 to 52 ms to clean out compiled code. The rehearsal now ends with a collection. The next runs had none there.

## Five nodes on eight cores

This is a newcomer's laptop. The target was to pass 3,000 single requests a second from the first second after `up` and a load at scale 0.001,
with an `up` no slower than before. The goal was 10,000.

### What was in the way

These runs are of `8a0820c`, one each, on a slow virtual machine whose eight cores also ran the client (1.5 cores). All missed.

| Node flags | `up`, s | Load, s | Decided in seconds 1 to 4 |
| --- | --- | --- | --- |
| Default | 16.3 | 23.7 | 327, 258, 433, 454. The optimising compiler takes 2.3 cores |
| Only the quick compiler | 17.4 | 25.3 | 368, 669, 1,324, 1,011 |
| An ahead-of-time cache with profiles: 98 MB, recorded on a node under load, 11 s to assemble | 18.3 | 23.0 | 431, 415, 396, 970. The optimising compiler takes 2.4 cores |
| That cache and only the quick compiler | 11.6 | 19.2 | 1,064, 1,893, 2,068, 2,486 |

In the last, HTTP took 1.4 cores, the checks 1.3, the log 1.2, the front loop 0.6 and the mesh 0.55. So with under two cores a node, the optimising
compiler does harm at first. And an entry or a packet costs much the same whatever it holds, while hops within a machine leave 100 ms of the deadline unused.

### What changed

Nodes that share a machine and have under two cores each use only the quick compiler, and a thrifty `Pace`: 6 ms between messages to the leader (else 2),
10 ms between entries (else 3), and one entry under way (else 3, or 6 with four cores). A node with one core of its own has that pace too.
The rehearsal also reads `/metrics` once, since the first scrape loaded 70 classes in the second second of traffic. That was not timed by itself.

    bench/cold-start 0-7 8-15 7301 --rate 3000 --seconds 10

These runs were on a quiet virtual machine with 32 AMD EPYC cores. **The nodes had eight, and the client eight others**, of which it used 0.7. The new code is `95dd28c`
with the mesh's tick at 5 ms, where it has since been set. The first two rows ran in turns with the same client, on seeds 7301 to 7303, which no tuning used. The old code was
stopped after 8 or 9 s. The last two rows are on seed 1, each with a second cluster on the machine's other half.

| | `up`, s | Load, s | Decided in the first second | Its timeouts | p50; p99 ms; timeouts over 10 s | Nodes' cores |
| --- | --- | --- | --- | --- | --- | --- |
| `1812168`: all missed | 16.2, 15.5, 16.1 | 14.0, 14.8, 14.5 | 721, 517, 710 | 626, 490, 658 | refusals throughout | |
| **New: all passed** | 10.5, 11.0, 10.7 | 11.9, 11.8, 11.2 | 2,881, 2,879, 2,872 | 4, 0, 0 | 42 to 43; 71 to 73; 0.003 to 0.013% | 3.6 to 3.9 |
| With gaps of 8 and 16 ms: both passed | 18.1, 11.1 | 15.4, 13.5 | 2,827, 2,806 | 0, 0 | 55 to 56; 88 to 92; 0.003% | 3.6 |
| With the cache: passed | 10.0 | 12.9 | 2,865 | 0 | 43; 71; 0.003% | 3.9 |

The 18.1 s was the machine's very first start, beside a cluster that was recording the cache.

**The cache was dropped.** It saved under a second of `up` and nothing of the traffic's cost. It would need a training run for each build and JDK, 90 MB, and
care with concurrent starts and read-only installs. Its profiles serve only the compiler that is now off here. It seemed to help more on the slow machine and on the busy one below,
in single runs, so it is the first thing to try again if slower machines matter. Longer gaps cost 13 ms and saved little.

### What else was tried

Each is one run of 6 or 8 s at 3,000 a second, while other work loaded the same machine, often heavily. Only the processor's counts mean much.
Unless a row says otherwise, it has eight cores, the quick compiler, the thrifty pace and a tick of 3 or 5 ms.

| Variant | Processor seconds of `up` | Cores: all; the log | Timeouts | Verdict |
| --- | --- | --- | --- | --- |
| As chosen, five runs | 81 to 95 | 4.9 to 6.2; 0.8 to 1.0 | 0.09 to 4.8% | Two of the five had no refusal |
| The usual pace | 88 | 5.6; 1.4 | 1.3% | The log costs half as much again |
| Two entries under way | 83 | 4.2; 0.8 | 3.8% | Starved by other work, so it shows nothing |
| Gaps of 8 and 16 ms | 77 | 5.7; 0.7 | 0.06% | See above |
| Gaps of 10 and 16 ms, and a tick of 6 | 91 | 5.0; 0.7 | 2.9% | A tick of 5 sent only 7% fewer packets than one of 3, so the tick is not part of the pace |
| The cache | 67 | 6.0; 0.9 | 0.02% | See above |
| Both compilers at the lowest priority, and less profiling while they are behind | 126 | 7.4; 0.7 | 7.5% | They still took 2.8 cores |
| Half the rehearsal, no barriers, compiling five times sooner | 68 | 5.9; 0.9 | 0.9% | Only 560 transfers were rehearsed. `up` is quick enough without it |
| Compiling four times sooner | 88 | 6.5; 1.0 | 0.7% | No gain: a node compiles only about 150 methods in the first second |
| More inlining, and no customised method handles; two runs, one with gaps of 8 and 16 ms | 95, 97 | 6.5, 4.7; 0.9, 0.6 | 2.7, 3.5% | No gain |
| 6,000 a second | 90 | 7.1; 0.9 | 2.5% | Missed, with refusals |
| Twelve cores and their defaults | 135 | 11.2; 1.6 | 0.7% | The compilers took 4.9 cores, and the first two seconds had 128 timeouts |
| Twelve cores, treated as crowded | 99 | 5.8; 0.9 | 0.35% | None in the first three seconds |

We had hoped that a profile would show a few calls that the quick compiler handles badly, such as reads of mapped memory. It was flat.

### What is left

The goal of 10,000 is not met, and no rate above 3,000 was tried on a quiet machine. With the client on the same eight cores, or on a slower machine, the target is unproven.
A crowded machine never gets optimised code, and what that costs a long run was not measured. `RINGWATCH_NODE_OPTS=-XX:TieredStopAtLevel=4` brings it back.
Just above the line, as on twelve cores, the first seconds are likely worse than on eight.

## An encore

A cluster of 33 + 5 machines had been started, had imported scale 0.25, and got 30,000 a second at once. It timed out 19 percent of the first 70 s, refused 800,000 requests, and was calm after 45 s. Each node's optimising compiler took 40 s of a core meanwhile.
A rehearsal of 10,000 transfers gives it a few.

| Option | Verdict |
| --- | --- |
| A starting node judges real announced transfers, and drops the verdicts | It was the plan. But a cluster that has just started or imported has no such transfers, and its front loops were what was held up, not its checks. It would suit one node that returns to a busy cluster. Not built |
| A rehearsal of a minute or two | Every recovery would take that much longer |
| **The node is ready as before, and rehearses on while no live transfer comes** | Chosen. It goes at about 1,200 transfers a second, for 90 s at most, and only with TLS and four cores. An import does not end it |

On 33 + 6 machines, every other graph node went on until it had rehearsed about 120,000. The same step followed, once, at a steal of 0.4.

| | Seconds 0 to 10: without; with | 10 to 20 | 20 to 30 |
| --- | --- | --- | --- |
| Transfers a second that a node took | 580; 810 | 860; 1,310 | 920; 900 |
| Of those, timed out | 1.5%; 0.8% | 1.0%; 0.4% | 0.02%; 0.02% |
| Its machine's busy cores | 3.1; 2.7 | 3.0; 2.4 | 2.1; 1.8 |
| Cores that compiled | 2.0; 1.5 | 1.8; 0.7 | 0.7; 0.2 |

The whole cluster timed out 0.19 percent, refused 250,000 requests, and was calm after 18 s. We cannot share that gain out: the hosts were others, timeouts had [stopped feeding themselves](a-flight-record.md#four-things-made-a-burst-larger), and the log made fewer entries.
Half of the compiling is left. The rehearsal has no mesh and no feed, and its tiny graph takes other branches.

Transfers that come during an encore share the cores with it until the first is announced, and then with its clearing up. We did not time that.

At full size all nodes had the encore, for the 39 s between being ready and the load's first transfer. The rate then rose to 30,000 a second within 45 s with 0.03 percent timeouts and no refusal, and so reached it 84 s after they were ready. No quicker ramp was tried.
At 57,000 a second [the first burst threw much of that code away](a-flight-record.md#the-third-question). The rehearsal [has had bad seconds since](rehearsing-the-bad-second.md), and its encore waits for an import.
