# Which timed checks fail, and why (open)

**Found by** `promises/run --timed`. A developer (a model) ran each suite once, `long` in three parts, before [the compilers' priorities were mended](../cluster/ready-before-compiled.md).
Nodes and clients had eight cores to themselves, on a virtual machine whose other 24 were overloaded. A probe noted each thread's processor time, and how long a sync took. Every check of safety held, and no alert was late.

| Run | Machine's load | Ordinary load: p99; timeouts | Checks that failed |
| --- | --- | --- | --- |
| `sites` | 24 to 106 | 344 ms; 3.4% | Latency, timeouts, just ready, refusals, normal again |
| `rebuild` | 100 to 200 | 207 ms; 2.4% | Latency, timeouts, just ready, pauses, normal again |
| `long`, through the floods | 100 to 240 | 193 ms; 1.2% | All six of those |
| `long`, from "kill three" to the full disks | 70 to 110 | 182 ms; 0.67% | All six |
| `long`, damaged files and the rolling restart | 110 to 160 | 84 ms; 0.009% | None |

| Check | Faults | Cause |
| --- | --- | --- |
| A node just ready | Every start of all: 19 to 91% timed out. Starts of two or three: up to 5% | Cold code, now mended in part |
| Latency and timeouts | The first minutes after a start, a neighbour's warm-up, imports, and the floods | No core was idle. The compilers took two to four of the eight. In `rebuild`, the two minutes before the last fault had no timeout |
| Nothing is refused | "Kill a follower", "two away" and "stuck clients", for up to 11 s | Each directly follows a start of three or more. In the first, which we traced, that outage's resends were still being shed |
| | Up to 4 s too long after each flood, and after the start amid hard searches | Resends at nodes that were still compiling. Not traced further |
| Pauses | Hard searches: 0.12 to 0.33 s | Their first second fills the check loops |
| | A follower killed, cut off or frozen, and stuck clients: 0.10 to 0.12 s | Not traced |
| Normal again | During a site's cut, hard searches and stuck clients. After starts of all, and two floods | Those above |

**Stalls with no fault.** A run's first second, in which all clients connect to cold nodes, timed out up to half of its transfers. In `rebuild`, one sync of the shared disk took 107 ms, and 32 transfers timed out in that second.
That is as promised: a transfer is checked only once three disks have it, and these nodes had one disk.

The suite tells each node of two cores, where it has at most 1.6, and hides from it that it shares the machine. So the nodes do not use the [thrifty settings](../../warm-up.md#what-changed) that `up` would choose. We left the suite as it is.

## Run again

Another developer (a model) ran each once at `ca417c2e`, in the same way, at a load of 75 to 125. There was time for only nine faults of `long`, which had [the fix for bursts of hard searches](../checks/a-burst-of-hard-searches-filled-the-check-loops.md).
Every check of safety held, no alert was late, and nothing was refused needlessly. For the first two, we counted the timeouts of each second. No thread was probed.

| Run | Checks that failed | Where |
| --- | --- | --- |
| `sites` | Latency, timeouts, just ready, normal again | Answers were late from the run's first second, and its first cut came 2.5 s later. Others timed out as a site returned, while one warmed up, and in the surge |
| `rebuild` | Those four, and pauses of 0.12 s | Nearly all while nodes started or had just done so. After the start of all seven, 3,271 of 4,104 timed out in 15 s: the warm-up of one node had reached 1,560 transfers in 41 s, and the log alone took 100 to 300 ms. The minute with a frozen follower had none |
| Part of `long` | Latency, timeouts, pauses | 500 of the floods' 199,022 timed out, and 3 of the ordinary 7,268. Hard searches paused decisions for 0.21, 0.11 and 0.05 s. The guard that asks for a stall failed too, since the faults that pause the log were left out |

We saw no small cure for the starts.
