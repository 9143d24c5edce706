# Releasing clean timeouts

## The problem

An instant payment has ten seconds. Under `hold_for` of 5 s with `reject`, a stall of 0.4 s got 15 to 26 of 60 innocent payments rejected, though all were found clean long before.
The aims were a release within 100 ms of the checks' end, and 60,000 within 5 s of a stall's end.

## Who releases

Only the last was built.

| Design | Verdict |
| --- | --- |
| The ledger, as it applies the late verdict | No delay, and once by construction. But the ledger has no old notes and no payer's flag, so it would pay over objections or need a second set of rules |
| The node that took the transfer | It knows first, but it is often the node that stalled or died |
| The leader, like expiry | One query loop for the whole cluster, on the busiest node |
| One copy of each shard, through `Standings` and preconditions | One rule with expiry, whose saving it shares as `OwnResolutions`. Two nodes at once are harmless, so a takeover needs no agreement. It stores nothing: the index of timeouts is the queue |

Three things make it quick.

- It passes no barrier. A stale read fails its precondition, so the three trips of an analyst's release become one.
- It asks whether this check has ended, and not whether all earlier ones have. The queue of timeouts does the latter, by which one hard search would hold up every release.
- A standing looks for citing cases on every shard, which is 60 or 240 scans for each transfer, against about 15 reads for all the rest. A batch reads each shard's few alerts since its oldest transfer instead, and looks up only what those cite.

The last of those [grew dear with the cluster, and has been replaced](the-cost-of-a-release.md).

With five nodes on 12 cores, an idle cluster answered a waiting caller 14 ms after the checks' end, and 33 ms at worst in ten tries. Right after an import, while the compilers ran, the median was 81 ms and the worst 191.
What each of the three gains by itself was not measured.

## The pace

The wrong guess was that releases are too cheap to matter. One writes three or four facts, about as many as a transfer. In the simulator's cluster whose writers are the bottleneck, a timeout thus costs twice, and a stall can feed itself.

| Pace | In the simulator | On real nodes |
| --- | --- | --- |
| 400 at once on each node | 8,056 refusals and late timeouts after a stall of 1 s at 70 percent load, which had had none | 3,532 released within 1.2 s of a stall's end |
| Doubling from 16 while the writer lags under 20 ms | 2 on one seed of 12. The lag shows only after the next batch has begun | |
| Growing by a quarter, and 2 percent of decisions under lag | None. But machines at half speed decided 2,193 in time, where 2,400 are required | |
| Also slow while the node refuses, and 1 percent | As without releases | At three quarters of the capacity, resends kept refusals going long after the stall. 4,931 releases took 16.7 s, at some 65 a second in their tail |
| After a second, only a lag of 50 ms counts | Three stories with busy writers fail again | On six shared cores that were overloaded throughout, 2,004 releases took 4.2 s |
| After a second, refusals count only if the writer is busy 70 percent of the time | Busy hosts still refused 66 transfers 8 s after a stall | Not timed |
| Refusals count until the writer has been neither busy nor lagging for a whole second | Chosen. That story passes | Not timed |

Real nodes are bound by their checks, and the writer has 6 percent of the work. So refusals alone say little about room for releases.

Nor does one look at the writer. While busy hosts shed load, a writer that is the bottleneck is at times only 17 to 50 percent busy, since a pause or a low limit keeps work from it.
A threshold of 40 percent still let up to 227 releases a second through, where 25 were meant. But some writer lagged by over 20 ms in every such second.

One seed of that story, 15056, has late refusals under every pace: 846 with the 40 percent, 1,532 with the chosen one, and 2,612 if refusals always count. It has none without releases.
The releases before the stall already put that run on another course, and in the second after the stall it decides only 535 in time. Why was not traced.

60,000 after a stall at 30,000 a second was not run, since 12 cores carry about 8,000. If it misses, first look at the ledger's cost for each release: every node hashes eight things of its precondition.

The pace has since become [a rate](one-limit.md#the-design), which also gives way while transfers wait. Batches that grew by a quarter had each put 30 ms of work on busy writers before any lag showed. Seed 15056 now passes.

## Smaller decisions

- The rule goes by state, like expiry. So setting it releases the backlog, and a timeout is released when its dispute ends. What a restore brought is left out, since it may have been rejected after the backup.
- Expiry asks the same rule what it would say if the checks ended now, and waits if that is yes.
- `Prefer: wait` reads nothing. 60,000 waiting callers would have been fifteen times the bound on open queries, so `Waits` takes resolutions from the log.
- Releases stay in the feed of changes, like expiry's. Leaving them out would save one fact in four.

## Turning it off: a mistake

It is on in a new cluster. For a while (`83755c0a`) we turned it off, for three reasons:

- `OtherSeedsTest.busyHosts` fails on seed 15056 under every pace that we tried. With no releases all 50 cases of that class pass, and with them 49.
- At full size and 60,000 a second, the query loops took 59 µs a transfer where they had taken 4. That is about 9 ms of processor time for each timeout, spent in and just after the bursts.
- After one machine had fallen over, it decided 29,000 to 50,000 a second in time, where the build before decided 39,000 to 54,000. That releases are the cause is not confirmed.

That cured none of them, and three other stories of overload then failed on their seeds. So the fault lay in admission and in the cost of a release, and not in the default.
