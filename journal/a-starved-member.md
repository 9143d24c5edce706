# A site is lost, and a member that is left is starved

## The problem

[Losing the leader's site](six-seats.md#losing-the-leaders-site) cost about 60,000 timeouts at 30,000 a second, where 10,000 are allowed. With two of six seats gone, an election and every commit need all four members that are left. One of them was starved, and it won.

| Cause | Cure |
| --- | --- |
| A member that was held up for 40 ms began its patience anew, and backed nobody meanwhile. So our own election never came, and Ratis's timers or the nodes' complaints chose | It backs a bidder if the leader has been *mute* for 60 ms, whatever its own patience |
| Of equal logs, the lowest id won | The first to bid is backed, and the id only parts two that both bid. A member bids up to 40 ms later if its loop has been late, and 40 more if it runs checks beside log-only members |
| A bid needed all its backers in one round of 10 ms | Each member's latest answer counts |
| A held-up member with the longest log refused all bids, and made none | A weaker bid against a mute leader makes it bid at once |
| Every commit waited for the starved member for 1.2 s, until the sixth seat was given up | That takes 0.4 s of the site's silence, and a new leader does not settle first |

None of this bears on safety. Raft's votes still decide, and the [guard's model](six-seats.md#the-model) has no clock. No message changed.

## Why the first cure failed

`c80af883` also let a held-up member back another, but after twice the patience without a *commit*. Commits also stop when that very member stalls, so it could help depose a sound leader, and the long wait was the price of that.
A leader that waits for a follower still sends heartbeats, so muteness tells the two apart, and can be short. A member that wakes answers a bid only after it has read all its sockets.
That cure also took the longest recent delay for starvation, which one collection sets. We now take the share of the time, over 2 s.

## Results

Nine nodes, six of them log-only, ran on 13 cores of a quiet machine, in three sites 7 ms apart, at 3,000 transfers a second. The lowest member that was left ran half of the time, in slices of 10 to 60 ms. That is the worst choice for the old rule of ties.
The builds took three turns, with two losses in each.

```sh
bench/losses.py site --nodes 9 --scale 0.0005 --rate 3000 --warm-up 35 --seconds 76 --apart 7 --starve
```

| | `b670e946` | `3733f52c` |
| --- | --- | --- |
| Timeouts in the 6 s after each loss | 4,608, 983; 1,522, 973; 1,740, 1,359 | 642, 506; 497, 843; 649, 419 |
| The same, as seconds of traffic | 0.32 to 1.54 | 0.14 to 0.28 |
| Of those, after the first second | 3,596, 4; 384, 21; 825, 2 | 7, 1; 0, 1; 1, 1 |
| Losses that our own election ended | 0 | 6 |
| The client's refusals | 310 to 1,073 | 465 to 1,473 |

The starved member was never the leader afterwards with the new code. At 30,000 a second these pauses would be 4,200 to 8,400 timeouts, but **that rate was not run**, and a cold leader costs more there. The cures were not run apart.

The client still reaches the nodes that are cut off, and they refuse. In three further losses, at 400 a second with no starved member, it got 189 refusals and the other nodes' metrics counted none. We do not know why the new code's client got more.
In a first try on six crowded cores, the starved member won one of two elections, and lost the lead after 1.1 s. Where every loop is late, lateness tells nothing.

## Needless moves

During [the rebuild at full size](a-flight-record.md#a-machine-is-lost) the lead moved four times, and the worst second followed a move. A slow leader stays until the timeouts have reached [the price of a move](the-price-of-a-move.md). But all timeouts counted, and that rebuild's paid the price within a second.
We take that for the cause, and have no record of the nodes' opinions then.

Timeouts now count only as far as the nodes' trips through the log could explain them. That share of all transfers is the eighth power of the mean trip over 33 ms.
It is a rough fit to two points on 33 + 6 machines: trips of 13 ms came with 0.05 percent timeouts, and 25 to 30 ms with 3 to 100. A leader that is of no use still goes after 0.25 s. This has only run in tests.

Our first rule went by what a move would gain, and not by the whole trip. A run on busy hosts showed it to be wrong before it was tried there: close to the deadline, a few milliseconds decide about most transfers.

**That run, with neither rule, also showed the opposite fault.** The leader and three followers each lost one to two cores, all transfers timed out for 8 s, and the lead stayed for half a minute beside a sound member.
We guess that the nodes' own delays, which are in every ping, kept the leader from looking twice as slow as that member. A smaller factor could move the lead in every overload, since a leader always has more to do. It needs the opinions on record first.
