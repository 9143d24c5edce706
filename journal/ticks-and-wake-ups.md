# Ticks and wake-ups

## The problem

Five nodes on one machine used 7 cores before they did any work, and on small machines a sixth of the profile was parking and waking threads. Every
task went through a scheduled executor, with a lock, a future and a heap. Each packet woke the socket's thread twice, once to set a timer and once when it
rang. Rebuild pages of a megabyte shared a connection and a thread with questions.

Dividing each thread's processor time by its switches gave 75 to 130 µs on a busy virtual machine, for threads that did almost nothing too. A thread
that wakes finds its caches cold. So the figure to lower is wake-ups, and the instructions between them matter far less.

## What we did

| Change | Why |
| --- | --- |
| A loop is a lock-free queue and its own heap of timers | Handing over a task makes a system call only if the loop sleeps. The oldest task's age is the queue delay, for nothing |
| One timer flushes all busy links every 3 ms, and an idle link sends at once | A sender on a busy link wakes nobody. The tick is shared, so ten peers cost one wake-up |
| A packet is one buffer | It was two for each frame |
| Senders that batch by their own clock bypass the tick | Each hop has one wait: the uplink's, the leader's, or the link's for questions |
| Large and background frames have a connection and a thread each | They hold up no question, in the socket or in TLS. Handshakes of incoming connections are off the main thread too |
| Questions from other nodes go to the first check loop with under 0.4 ms of queue | They pass a loop that is held up, and a light load wakes fewer threads. A reminder must then pass all the loops |

Five nodes with three check loops each, `meridian` at scale 0.002, 3,000 a second, summed over the nodes. These are counts from single runs on a loaded machine.

| Each second | Wake-ups of check loops | Switches of the sockets' thread | Packets | Messages of questions |
| --- | ---: | ---: | ---: | ---: |
| Checks in turn, and questions by their asker | 8,360 | 8,760 | 5,530 | 7,850 |
| Both on the first loop that is free (`94753a1`) | 5,020 | 6,710 | 4,670 | 6,360 |

Changes to the ledger and the feed also lie between the two runs, so only the first and last columns are this change's own.

**We kept only half of it.** With new checks on the first free loop too, five simulated stories of overload and stalls missed their limits, one by under 1% and
one by 17%, and they all passed again when checks went round the loops as before. We suspect the late checks, which then all start on one loop, but did not
prove it. Sending only checks that are still in time to the first free loop is the next thing to try. The half that stays was not counted by itself.

## Not done

| Idea | Why not |
| --- | --- |
| A check loop owns the sockets | It would save one wake-up for each packet that comes in, about 1,000 a second on a node. But the log's feed and the uplink would wait behind steps of searches, and on four cores the sockets' work would come out of one of two check loops. Not built |
| All nodes tick at the same instants | Packets would come in together, but every round would take two whole ticks, where it now takes about one. Not built |
| Bounded rings between loops | A full ring must block, which can deadlock two loops, or drop, which every caller must handle. Each source of tasks is bounded instead: by admission, the askers' windows and the feed's backlog |
