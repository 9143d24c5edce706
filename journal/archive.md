# An archive of the log

## The problem

Losing all sites lost everything since the last backup: 108 million transfers for each hour at peak. The manual's cure was that banks send again. A tester (a model) showed that this
changes decisions: a ring resent in another order had its held leg approved and a paid leg held. And one machine wrote every node's data, which extrapolated to two hours.
The target is 5 s lost and service within 30 minutes.

## Getting the entries out

| Option | Why not, or why |
| --- | --- |
| The archiver reads the feed, as a node without a seat does | It would need a member's certificate and a place in the mesh. A stream would save 50 ms on average, of an allowed 5 s. Not built |
| A node writes to a mounted folder | A hung mount would hang a node, and the folder would have to follow the seats. Not built |
| Copy Ratis's segments | They hold uncommitted entries and no parcels, and tie the archive to the library. Not built |
| Acknowledge only once the archive has it | Nothing lost, but every decision waits for a fourth site. Not built |
| **Ask a follower over HTTP, ten times a second** | No state on the node, and no quorum, so the last entries of a failing cluster can still be had |

Each page begins with the archive's last entry. Comparing terms would not do: a cluster whose disks were all set back uses the same terms and indexes again, but an entry has its leader's clocks in it.

A block has just the chunks that its entries cite, and not whole parcels, so a replay can begin at any file. The archiver has no ledger, and cannot tell a handle that counted from one that was refused,
whose parcel may be gone. So a node that lacks a parcel says whether it is open, and how far the log is trimmed. Neither open nor released means refused.

| Measured on five or six nodes on six cores, one run each unless stated | |
| --- | --- |
| Bytes for a live transfer with its verdict and alerts; for an imported row | 96; 37 |
| What `zstd -1` saves of live traffic | 32 percent |
| The archiver's processor at 6,000 a second; during an import of 5.5 million rows | 0.04 cores; 0.15 |
| `archive_lag_seconds` in every sixth second of both, while the cluster was overloaded. It includes up to 1 s between reports | 0.16 to 1.14 |
| The nodes' threads that serve it, in ms for 18 s at 3,000 a second: running and stopped in turns | 550, 580, 550 against 410, 460, 470 |
| All their threads, likewise | 67,850, 76,690, 71,810 against 67,430, 72,370, 73,880 |
| Catching up after 76 s in which every write failed | Under 4 s |

So the cluster's cost is within the noise. We left compression out: it would share a thread with the syncs, and a full-size import already brings 100 to 200 MB a second.

## Holding the log

We first meant the leader to remember the archive's place. But a new leader, or a restart of all, would then trim before the archiver called again, and `--once` would never work.
So the place is in the ledger, and the ledger shortens each trim. That also ends the race between a trim and a new archive, and the trimming code did not change.

We had planned one bound, on bytes. But Ratis kept an index of every untrimmed entry on the heap. We guessed 130 bytes for each, and a class histogram showed 200. That is 180 MB an hour at peak, so entries were bounded by the heap.
`SegmentIndexes` has since removed that cost. A fixed bound on entries remains, for an archive that is abandoned on an idle cluster.

A first backup followed by a first `archive` is the natural order, and would often have left a gap of a few seconds that shows only at the restore. So a backup holds the log for five minutes if no archive runs.

After a gap the archiver could go on in the same folder, and the next backup would heal it unattended. We refuse instead, so that a folder is either whole or known not to be.

## Replaying

The replay is the ledger and the writer of a node, with nothing around them. Three things were not as we had assumed:

- **A backup's ledger was not a checkpoint's.** It left out the last minute's writes, which no restored cluster needs. A replay does: it would have saved a change that the cluster had refused, and every later position would have been off by one.
  A manifest that is taken during an import is now 13 MB.
- **A position is not an entry.** Stopping at the entry would overshoot, and would drop the verdicts of the transfers just below, which come some entries later. A timeout would then come back as an approval.
  So the ledger takes an `Ending`: it saves nothing above the position, and goes on taking notices and verdicts. From the first thing left out, the feeds are numbered differently, so old cursors are good only up to there.
- **An import may never have a moment at which all is announced.** A backup waits for one, and an archive cannot. The restore writes such chunks as parcels of the new cluster. Putting their rows into the ledger could have passed the size of a frame.

The [earlier entry](backup-and-restore.md) rejected restoring on each host, because each would need the whole backup. It needs only its own shards. It does need the whole archive, and `init` reads that once before,
since the cursors' marks depend on where it ends.

### What each change gains

Four cores of a machine at a load of 20 to 67. The backup has 5.5 million transfers and 1.05 million rows of reference data, from seed 4471. About 2 s of each run are the start.

| Seconds, three runs each | Before | After |
| --- | --- | --- |
| `init --restore` with the optimising compiler, for five nodes. The launcher had taken it for a short command | 29.7, 28.3, 28.4 | 18.9, 24.0, 22.6 |
| Four shards at once on one host of five | 8.2, 7.5, 8.8 | 7.8, 6.5, 6.6 |
| Each host writes its own: one of 5 | 18.9, 24.0, 22.6 | 7.8, 6.5, 6.6 |
| One of 15 | | 5.7, 4.8, 4.2 |
| One of 30 | 22.2, one run | 4.4, 4.0, 3.8 |

That is 250,000 transfers a second on one machine, 800,000 on five and 1.4 million on thirty, where the start and the compiler are most of what is left. We had expected more than a fifth from the four shards.
The hosts ran one at a time, so shared storage is not in these figures.

A restored cluster also used to read all its data at the first start, for names of earlier releases. A backup now says if it can have none. We did not time that.

`ReplayBenchmark` has 12 million transfers of full-size traffic, from seed 6113, in one thread. A cluster's size there only decides the host's share.

| Million transfers a second | `init`'s reading | One host of 5 | 15 | 33 | 66 |
| --- | --- | --- | --- | --- | --- |
| | 4.1 | 0.29 | 0.66, 0.78, 0.81 | 1.07, 1.35, 1.38 | 2.03, 2.06, 2.07 |

Every host follows the whole ledger, so 4.1 million is the limit of more hosts. A thread for the ledger beside the writer's would gain up to a third on 33. We left it.

### Full size on paper

| On 33 hosts of four cores | Minutes | From |
| --- | --- | --- |
| The backup: 136 million transfers a host | 3 to 8 | The 2.9 s that 2.8 million more copies took above give 2.4. Rebuilding a full-size node, which stores the same pages, has taken 7.8 |
| Reading it | 16 GB a host, twice, and 1 TB in all | If the store gives 2 GB a second, 9 minutes, and then it is the limit |
| Each hour of peak in the archive | 2.1 | 108 million at 4.1 and then at 1.07 million a second. Each host reads its 10 GB |
| The start | 1 to 5 | A restart takes 23 s. The mule filter is built anew, which we have not timed |

So 30 minutes allow about eight hours of peak between backups, or seven weeks at the history's mean rate, with files that are at hand. From one store of 2 GB a second, an hour of peak takes 3 minutes, which allows about five.
The replay was measured on empty stores. Beside 136 million ids, each lookup will cost more.

## What the tests caught

Of 600 simulated storms with a restore, one had an archive whose newest file held only a torn block, and a backup that was newer still. The reader called that damage.
Another found [an older bug](bugs/time/a-woken-node-repeated-a-refusal.md). None gave a wrong row.

On real processes, the manual's drill gave all 88,000 answers again, byte for byte. A backup from the middle of an import, with an archive that had been stopped four times, gave every node the number of edges that it had before.
