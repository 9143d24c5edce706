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
