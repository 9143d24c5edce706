# The other targets at full size

## The first questions for many machines

Five rows of the targets have never been measured at full size. Each depends on machines that have their own disks, memory and links, and on nodes that hold 136 million transfers each.

1. What does the loss of the **leader's** site cost, and its return after the log has grown for a quarter of an hour?
2. What share of the rate is left at 16 bytes a copy, when each node has a disk to itself?
3. Does an upgrade of 38 nodes under load refuse or time out anything?
4. How long does an empty disk take under load?
5. Do 33 graph nodes carry half as much again as 16? A quarter of the data fits both.

[A later entry](figures-of-the-manual.md#full-size) has the answers. This entry has the builds, the worse runs, and what we got wrong. No checked answer was wrong in any run that reached its checks.

| Runs, in order | Build |
| --- | --- |
| The load, the first loss of a site, the absence of 15 minutes, and 16 nodes at 35,000 | `f3f37b21` |
| 16 nodes at 40,000, 33 at a quarter of the size, the ten upgraded nodes, and the restore | `fea659fb`, with admission's changes through `ea1c29c0` |
| Cold edges | `ea965c00`, with `ed728d2f` |
| 60,000 a second | `db9f7623` |
| The empty disk, the stall, the flood, the second loss of a site, and ten minutes at 30,000 | `13c31973` |

All full-size runs from the cold edges on used the restored cluster.

## The hosts decide the rate

We expected to repeat [the ten minutes at 60,000](sixty-thousand.md#the-fifth-question). These hosts stole twice as much, and eight graph machines lost over 1.2 cores each. We ended the run after two minutes at 6% timeouts.
To tell the hosts from the code, the build that we had begun with then got the same ramp of 90 s after the same restart.

| Timeouts, %, near a rate of | 25,000 | 35,000 | 45,000 | 60,000 offered | Decided a second there |
| --- | ---: | ---: | ---: | --- | --- |
| `db9f7623` | 0.11 | 0.16 | 0.58 | 5 to 7 | 53,000 to 62,000 |
| `f3f37b21` | 0.45 | 0.65 | 1.1 | 3 to 9 | 37,000 to 43,000 |

So the newer code is not the cause. It is no clean gain either: each ran once, and one machine vanished at some point of the second run. We did not separate the hosts from the restored data.

- Rounds caused a third of the timeouts and one slow peer a fifth. Helpers and the log caused a sixth each.
- The compilers still took over three cores after three minutes, against 0.6 over the whole of the run that passed. With warm code, 60,000 timed out 2%.
- Clients had left the starved machines, which got 30 to 260 transfers a second for the others' 2,000. But questions still need their shards' copies.

## The mule filter gave way

The last run was meant to be easy: ten minutes at 30,000. It timed out 0.038% for six minutes. At second 379 all nodes began to shed, and they still did when the run ended four minutes later, deciding 21,000 to 34,000 a second.
The cluster had taken about 105 million live transfers by then. No earlier run had come so far.

| On one node | Before | After |
| --- | ---: | ---: |
| Cores of the `disk` threads | 0.03 | 0.41 |
| Messages a second that needed the disk | 290 | 1,750 |

- No edge was cold, no disk was full, and the steal had not changed.
- A later profile put those threads in `LoadServer.relatives`, which serves the mule filter's reads. They stopped whenever the load did.
- The stored filter and table took 574 MiB, and nearly stopped growing at that second. A filter may take 436 MiB of this heap.

So we think that the filter became full. We did not establish why that makes it read more, and not less: a second filter that is built in the background would look alike. We had no time left to mend it.
We had known that a year of transfers would outgrow this heap, and had not worked out that an hour of peak does.

## Faults

| The leader's site is cut off for 45 s | Before | First 3 s | While away | The minute after its return |
| --- | ---: | ---: | ---: | ---: |
| `f3f37b21` | 0.56% | 24,000 | 7.1% | 1.6% |
| `13c31973`, with [a fourth seat](a-fourth-seat.md) | 0.17% | 25,400 | 4.0% | 1.3% |

In the second run, half of the timeouts while the site was away came in the two seconds in which the lead moved to the graph node that had borrowed the seat. We had not thought of the borrower leading.

After the absence of 15 minutes, three bursts of 17,000 to 42,000 timeouts came two to five minutes after the return. One was [a single large trim](what-slows-the-log.md), which now goes in steps. That was not run again.

The stall met its target at a quarter of the size, and missed it at full size, where 30,000 was most of what these hosts sustained. The flood missed on timeouts.
Its one client that saw alerts 30 s late was also the slowest in most other runs, so we suspect that client, but did not show it.

By a slip in our timetable, one flood of at least 120,000 a second met nodes that had never served. It timed out 43%, and alerts came 35 to 61 s late. Admission does not protect cold code.
The same slip left two of three clients out of the run in which all nodes were killed, and one out of the first run on cold edges.

## The first full-size backup

We had only ever backed up five nodes. `backup` read four shards at once, in the order of their numbers, and in a cluster with sites 22 neighbours lie on the same three nodes.

| Shards at once | Order | MB a second written | What limited it |
| --- | --- | ---: | --- |
| 16 | By number | About 60 | Three nodes served, and thirty idled |
| 16 | Far apart | 66 over the whole, and 75 at first | gzip, which took two thirds of the command's time, and the wait for each page |

So spreading gained little speed, where we had expected four times as much. We kept it, since it takes a full core of work off each of three nodes. Four at once was not timed.
Our first order was a fixed stride, which its test showed to pick one group of nodes again in clusters without sites. The groups now take turns.
zstd would probably make the command several times cheaper, but needs a new kind of file.

The backup went on through the absence of a site and ten restarts. Hosts then needed 8.7 to 12.5 minutes to restore their shares, and the start two more.
The five nodes with no shards needed over four minutes only to read the archive of 5.4 GB, from file servers that the others kept busy.

The runs also found that [`status` called the whole cluster down](bugs/cluster/status-called-a-sound-cluster-down.md).

## Loading

It took 877 s, where quieter hosts had taken 600. All rows were saved after about 620 s. The rest was the wait for merges, above all on a few starved machines, of which the worst was a quarter behind.
At a quarter of the size, 33 nodes took 309 s and 16 took 345, so on such hosts more nodes hardly help.

## Next

1. Reproduce the mule filter's failure on a small heap, make it slow down gradually, and give its size a metric and an alert.
2. Keep the lead off a borrowed seat, and find what the first three seconds of a site's loss wait for.
3. Let a node that has just started begin with a low limit, or compile ahead from a stored profile.
4. On busy hosts the tail is the rounds of long searches. [Leaving out the edges that no leg continues](the-whole-checks-tail.md) is the largest idea left.
