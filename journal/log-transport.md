# Our own transport for Ratis

## The problem

Five members took 2.6 cores to replicate 300 entries a second, whatever was in them. The whole cluster was to get by on 2.5.
Ratis's gRPC appender could also stop the log for good, in two ways that [a starved test run](replacing-a-leader.md#a-leader-that-never-became-ready) had hinted at:

- Only the reply to an entry raised a follower's match index, and after a broken connection the entry was not sent again. A new leader takes no
  proposal until its first entry commits, so three lost replies left it unready for ever. Our own redial could lose all four.
- Entries and heartbeats had separate connections. With two members down, one stalled connection stopped all commits, while the heartbeats said that all was well.

`StalledConnectionsTest` stages both on real sockets. On the gRPC code each waits 30 s in vain.

## Options

| Option | Verdict |
| --- | --- |
| Patch the gRPC appender: resend the last entry after 50 ms, redial when the match index stands still | A rough patch cured the first standstill. It saves no CPU, and adds to the workarounds |
| Ratis's own Netty transport | Its appender waits for each reply. Not built |
| Another library | None has fewer hops to a reader, and each needs the guard against old disks built anew. Not built |
| **Our transport and appender under Ratis** | Chosen. Ratis still votes, compares logs, commits, changes members and owns the files |

## What an entry needs

An entry goes to four followers, each acknowledges it, and each hears of the commit: 12 messages and 5 syncs. A follower must wake for the entry, to write it,
when the disk is done, to answer, and for the commit. The profile of a member is mostly the kernel switching threads, so wake-ups are what we counted.

- **One loop** owns the sockets, the proposals and all timers. It replaces gRPC's pools, a thread for each follower, and three threads of ours.
- **Every answer is cumulative**, a heartbeat's too: "our logs agree, and I have synced through N". After any break, a heartbeat finds where the logs agree.
- **A commit gets no answer.** It names the committed entry by term and index. A follower that holds that very entry moves its commit index on the loop,
  which leaves Ratis's applier asleep. That thread applies nothing of ours, and now runs ten times a second.
- **Ratis hears of an acknowledgement only if it may commit something**, which is about one in four.
- **A connection that owes an answer and is silent for 200 ms is dropped.** The receiver speaks while bytes arrive, so a long message on a slow network is no stall.
- **No hails.** A heartbeat says whether entries are waiting. If none is, it is a sign of life. A follower whose own disk is behind blames nobody.
- **Ratis's metrics are off.** Nothing read them.

## Results

`LogBench costs`: five JVMs on loopback without TLS, on a 32-core machine that did nothing else, 20 s after their start. 300 entries a second of 1 KB.
The figures include the benchmark's own two threads, which cause two wake-ups an entry, and whatever the compiler still had to do.
The old code (`b6e7327`) ran three times. Each column of the new ran once, so its times give only a direction.

| Leader / follower | gRPC | Ours, 4 MB of zeros ahead | **Ours, 256 KB** | Ours, none |
| --- | --- | --- | --- | --- |
| Threads of the JVM | 121 / 115 | 58 / 59 | 58 / 59 | 58 / 59 |
| Wake-ups for each entry | 77 / 19 | 13 / 10 | 13 / 10 | 13 / 11 |
| Calls to `write` for each entry | 25 / 6.5 | 2.7 / 2.0 | 2.7 / 2.0 | 3.7 / 3.0 |
| KB allocated for each entry | 57 / 22 | 23 / 12 | 23 / 12 | 23 / 12 |
| Percent of a core | 97 to 122 / 34 to 45 | 33 / 24 | 25 / 17 | 29 / 21 |
| Cores of all five | 2.3 to 3.0 | 1.3 | 0.9 | 1.1 |
| A follower reads it, p50 and p99, ms | 1.8 to 2.3; 12 to 24 | 1.5; 5.0 | 1.2; 4.0 | 1.5; 4.3 |
| The same with entries of 30 KB | 1.9 to 2.8; 13 to 29 | 1.5; 10.1 | 1.4; 6.7 | 1.8; 7.8 |

On a busy machine we counted 12.2 packets with data and 4.9 syncs an entry, which is what it needs. TCP's own acknowledgements add 3.8 packets.

**Preallocation** was a surprise. The kernel charged each sync with 1 MB of dirty memory, for an entry of 1 KB. Ratis writes its zeros a megabyte at a time,
and Linux then caches the file in blocks of that size. With 256 KB the charge is a quarter, and a new term, which begins a segment on every member, waits for less.
With none, each sync must also store the file's length.

**Segments stay at 8 MB.** A roll costs three syncs, once in 270 entries of 30 KB. A larger segment would make that rarer, but a follower that is behind
makes the leader read a whole segment back, and the cache holds 64 MB. We did not measure another size.

One wake-up in ten on a follower is Ratis passing its answer through a pool. Only overwriting a private field would save it, and we did not.
The rest of the cost goes with the number of entries, so fewer entries are the saving that is left.

## More faults of the same layer

**A follower acknowledged entries that were in no file.** Ratis completes a write at once if its index is at most the highest that it ever synced, and cutting off
disputed entries does not lower that mark. We now ignore its match index, and answer with the flush index. A heartbeat acknowledges nothing while writes
are queued, since a truncation may be among them.

**A candidate that stood out of turn and was then cut off** began a new term every 250 ms, as Ratis skips the pre-vote in every round of such an election. Its calls now
fail just before Ratis's time is up, which makes it a follower again.

**A newly seated node with an empty disk once exited**, because Ratis had closed it though its log listed it. Three tries on real nodes did not bring that back.
By our reading, Ratis closes a member that times out before its log lists it, and the entry that seats it can arrive during the close. Such a member now never stands.
`SeatsTest` shows that it is no longer closed.

We later staged the exit, with six members in one process. Forty tries with a silent leader or a slow disk closed the member at times, but never made it exit. The way in is a trim point:
Ratis takes over its seats in a second step, so a member that times out in between is closed and then seated. With that thread held up for 1.5 s, `1812168` exited with
the same message in 3 of 5 tries, and the cured code in none of 5. `SeatsTest` now has that delay, and fails 3 of 3 times with the cure reverted.

**A node died in its warm-up**, on one of five real machines. The drill had closed its leader, and Ratis closes its log without waiting for the thread that
commits. That thread threw, and a node halts at any uncaught exception. Ratis's threads now have a group of their own, where a failure is fatal only while the server runs.
