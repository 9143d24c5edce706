# The log's library

## The problem

Three commits and their delivery lie on every transfer's path, inside 150 ms, and a commit must be on three disks. We did
not want to write consensus ourselves.

## Options

An earlier trial ran five JVMs on loopback with real syncs, at 1,000 entries a second of 3 KB. Times are in ms.

| Library | Commit p50 / p99 | Gap after killing the leader | Against it |
| --- | --- | --- | --- |
| MicroRaft 0.9 | 1.6 / 5.0 | 214 to 233 | We would write the store and the transport. It hung in simulation. |
| SOFAJRaft 1.4.1 | 1.4 / 5.5 | 284 to 539 | Votes are not synced by default, and it listens on every interface. |
| Aeron Cluster 1.49.3 | 1.9 / 4.8 | 654 to 1,910 | No change of members, and no TLS in the open edition. |
| Kafka 4.4.0, barely tuned | 29 / 44 | 990 to 1,860 | Too slow to commit and to fail over. |
| **Apache Ratis 3.3.0** | 3.2 / 14 | 283 to 551 | Twice MicroRaft's CPU, and no simulation of the log itself. |

Ratis is not the fastest. We took it because it is well kept and brings the disk log, catch-up, joint changes and TLS.

## What we changed around it

This section and the figures below are from when we used Ratis with gRPC. [Our own transport](log-transport.md) has replaced that.

There is no fork. Ratis makes its transport from a class name, and ours wrapped its gRPC one. That leans on classes outside
its stable API, so an upgrade means reading its source again. [Old disks](old-disks.md) covers the changes for safety.

- **Commit notices.** Ratis tells followers of a commit by logging one more entry, which costs a sync on every member.
  With that off they hear at the next heartbeat. We turned it off, and the leader sends an empty message as soon as a
  follower holds a committed entry that it has not been told of. The cost is that a restarted member reads nothing until
  a leader speaks.
- **The snapshot is a marker** of the trim point, so that a member that was trimmed past still gets every later entry.
- **Votes travel on our own connections**, dropped after a failure, because gRPC backs off for up to two minutes. The
  leader redials a follower that is silent for 0.6 s, because TCP backs off too. We first waited 5 s, and the fault suite
  showed why that is wrong: a leader elected just after a 3.7 s cut had healed could not commit for 5 s. Each term also
  [dials afresh, and a follower skips disputed entries many at a time](replacing-a-leader.md#a-second-fault-soon-after-a-cut).
- **A slow leader hands over** when three followers have been ahead of its disk for about 400 ms. A fixed limit on sync
  time would pass the lead round and round when all five share one busy disk.
- **The leader never removes itself**, since Ratis then closes it. It hands over, and its successor moves the seat.

## Measurements

`LogBench` runs five JVMs on loopback (G1, 512 MB, told of two cores, no TLS), appends on a fixed schedule, and times each
entry from when it was due until a member reads it. **Other work kept the 32-core machine at a load of 25 to 140
throughout.** So these show that nothing is badly wrong, and cannot rank close settings. Each row is 10 s after warm-up.

| Entries a second, size | Machine's load | Leader p50 / p99 | Follower p50 / p99 | CPU % of a core, leader / follower |
| --- | --- | --- | --- | --- |
| 50, 1 KB | 26 | 3.0 / 10 | 3.7 / 13 | 33 / 13 |
| 50, 1 KB | 43 | 3.5 / 13 | 4.7 / 33 | 39 / 12 |
| 1,000, 3 KB | 26 | 4.2 / 20 | 6.5 / 23 | 188 / 82 |
| 1,000, 3 KB | 43 | 5.5 / 31 | 9.2 / 42 | 145 / 58 |
| 1,000, 50 KB | 26 | 11 / 113 | 18 / 202 | 206 / 99 |
| 1,000, 50 KB | 43 | 20 / 133 | 31 / 201 | 185 / 87 |
| 1,000, 3 KB | 105 | 581 / 5,952 | 1,374 / 6,234 | 95 / 63 |

At 50 MB a second the tail misses our budget, as it did in the trial. The CPU goes to messages more than to bytes: 17
times the bytes cost under a third more on the leader. So fewer and larger entries are the saving that is left.

Tried, and not kept:

- Handling messages on gRPC's network thread, with one connection for entries and heartbeats: the same CPU and delay at
  3 KB (4.9 / 37 at a load of 45), and a median of 54 ms at 50 KB.
- Waiting 0 or 2 ms between messages instead of 1, and Ratis's own commit entries. The load swung from 50 to 105 during
  those runs and drowned any difference, so the default wait stays, and the notices rest on the count of syncs.

## Failures

With election time-outs of 200 to 300 ms, at 500 entries a second and a load of about 45:

| Fault | Result |
| --- | --- |
| Leader killed | Gaps of 527, 348, 505, 400 and 448 ms between commits |
| Leader frozen | 383, 416, 375, 335 and 338 ms |
| One member restarted | It counts after 2.2 to 3.1 s, with the start of its JVM |
| A follower frozen for 70 s while 3.5 GB passed | No election, and no heap of 512 MB ran out |
| All five restarted with 566 MB of log each | 11 s. The log was read twice with a checksum in plain Java, so our own pass now uses the CPU's. |

Two later runs met a load of 75 to 140. Their 19 gaps ran from 354 to 1,016 ms, and a restarted member took 3 to 20 s. In
the one that finished, the follower that was frozen for 70 s came back by itself, and all five restarted in 5.4 s.

The other found a bug of ours. Lowering a follower's match index takes its next index through zero. The leader's stream
saw the zero, missed a trimmed entry, and we stopped the node as if its disk had failed. The rewind is now one step under
a lock, and a missing entry is no longer taken for an unreadable one. No test stages that race.

Five cold JVMs pinned to two cores, which other work shared, went through two terms in one run and five in another. In the
second, which we logged, a new leader needed over 300 ms to get its first heartbeat out. Once one held, no election
followed in 40 s, though threads woke up to 165 ms late. At a load of about 100 there were elections under traffic too.
Longer time-outs would cure that and break the half second for a real failover, so we kept these.
They are now only the fallback for [our own watch on the leader](replacing-a-leader.md).
