# How fast `submit` and `import` send

## Finding the gaps

We timed every command on two data sets, one ten times the other (scale 0.0003 and 0.003, seed 5, with 20,000 and 200,000 live
transfers), at cedfe90. Five nodes and the command shared a 32-core virtual machine with other work. Its load was 36 to 70 for the
small set, and 80 to 570 for the large one, so the ratios are rough. Each ran once.

| Seconds | Small | Ten times |
| --- | --- | --- |
| `generate` | 3.1 | 8.1 |
| `import`; again | 6.5; 5.1 | 43; 11 |
| `submit` | 27 | 96 |
| `audit` | 10 | 18 |
| `backtest` | 3.8 | 2.8 |
| `backup`; `up --restore` | 11; 19 | 17; 36 |
| `up` again; `down` | 13; 3.3 | 11; 3.3 |
| `status`; `token create`; `retention` | 1.1; 2.1; 2.5 | 1.0; 1.6; 1.9 |

A second `submit` of the large file failed, while the machine was out of memory for seven minutes. `export`, `nodes` and `bench` were not timed.

We also timed 45 HTTP calls, with 1,000 rows on the small cluster and 10,000 on the large. None grew faster than its input. The steepest was a page
of cases, from 62 to 555 ms. Calls whose answer has a fixed size took at most 102 ms.

So nothing was quadratic, but one thing stood out. One request of 10,000 transfers took 0.6 to 2.8 s, and `submit` managed 750 to 2,100 a second.

## `submit` keeps to one node

It sent 2,000 lines to each node in turn. A node's pacing falls back to 16 lines after an idle second, so every request began from there.
Each row below is two runs of 50,000 new transfers on the large cluster, at a load of 38 to 47.

| Requests | Seconds | Timeouts |
| --- | --- | --- |
| 2,000 lines, nodes in turn | 10.9, 20.6 | 0, 0 |
| 10,000 lines, nodes in turn | 5.8, 7.5 | 64, 204 |
| **2,000 lines, one node** | 6.4, 6.2 | 0, 0 |
| 10,000 lines, one node | 7.5, 5.5 | 41, 136 |

Larger requests were as quick, but timed transfers out. The variants were switches in a working copy, and were not committed.

## `import` starts slowly

On a virtual machine with two cores, the demo's 150,000 rows of history took 79 s in one run, with 2 percent done after a minute. In another the
import gave up with 504. It had sent 32 chunks at once. We took it that they were answered too late, and that their resends then used the cores.

Now it starts with two, adds one for each answer within a second, and takes one away for each slower one. The same rows took 12 s. A run of the old code
on a cluster that had first rested for 20 s took 13 s, so the collapse did not always happen.

On 32 busy cores, 4.5 million rows took 31 s before and 30 s after at a load of 91. Another pair, at loads of 40 and 76, took 20 and 38 s.
The window has not been measured at full size.

## The demo on two cores

Five idle nodes use 80 to 100 percent of one of those cores, in timers and heartbeats, at 11,000 context switches a second. A lone transfer takes 36 to
64 ms. Each cell is one run of `bench` for 20 s.

| Transfers a second | Lines in a request | Timeouts |
| --- | --- | --- |
| 15 | 1 | 7% |
| 40 | 1; 5; 10; 20 | 93%; 75%; 11%; 30% |
| 100 | 25 | 87% |

At 15 a second the demo would need two minutes to meet its planted rings, so it sends 40 in requests of ten.

## A wrong guess

We set the server's HTTP/2 windows to 1 MiB, believing that the protocol's 64 KiB applied. An upload of 8 MB over a round trip of 20 ms took 0.35 s before
and 0.38 s after. Vert.x already gives a stream 1 MiB and a connection 16 MiB, so the change had only narrowed the second, and it went again.
