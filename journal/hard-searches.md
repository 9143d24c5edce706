# Keeping one sender's hard searches to that sender

**Problem.** Load two unconnected groups of 100 accounts with 20,000 transfers each, and send 500 payments from one into the other. Release 0.1.0 then refused every bank for over a
minute. With groups of 1,000 accounts and 100,000 equal amounts, a node with a heap of 1.5 GB died. Reading the code gave three causes:

- Rooms were handed out in order of arrival, and nothing knew whose search it was.
- Any number of searches could run below 32,768 units of work, each with its trails.
- That work was the *planned* work. A first probe counted as 8 units, but late in a search it may list 1,024 edges, so one round could list a hundred times its plan.

The exact search is not at fault. In one process it takes 103,000 units (0.1 s) for one payment of the small case, and 736,000 (0.65 s) for one of the large.

## Containing them

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| When does a search leave the checks' loops? | At an allowance that falls as its sender has more dear searches under way | A fixed limit must be high for honest traffic: at scale 0.4, one check in 1,000 lists 20,000 units. At that limit, 600 hard payments a second take six cores. Demoting all of a sender's checks once one is hard would punish a hub that has a single token |
| How is memory bounded? | Seats at four levels of work, of which one sender gets half | One budget with eviction uses memory better. But under steady arrivals the largest search is evicted for ever, and protecting it brings the levels back |
| How is the processor bounded? | Steps are charged the greater of their counted work and twice their measured time | Counted work alone misses the cost of dominance, which doubles a unit's time in dense graphs. Measured time alone misses the nodes that answer, and is zero in the simulator |
| How is one round bounded? | The answering node shortens its slices once an answer is large | The asker cannot know which first probes will meet a busy account |

A waiting search is its claim, its reader and a few closures. It repeats its earlier work when it gets a seat. Each level is at least eight times the last, and a
search keeps its trails if the next level has a free seat, so that costs little.

One thread now does what `slow` and `large` did. The journal had turned down "least work first" because a large step cannot be interrupted. Hard steps now plan 8,192 units, not 32,768.

## Making them rare

| Option | Small case, one payment | Large case | Outcome |
| --- | --- | --- | --- |
| The exact search | 103,000 units | 736,000 | |
| The same search, but it may revisit accounts, so that any earlier trail covers a later one | 42,000 | 197,000 | Dropped. It was a switch in a working copy |
| A closed region, whatever the times and amounts, shared by all checks | About 40,000 once. Then under 1,000 a payment | About 200,000 once, by the count of edges | Chosen (0efcb3e) |

I expected the search that revisits accounts to be the cure, since it is linear in the edges. It is, but it pays that for every payment, and so gains only 2.5 to 4 times. 500 payments of the large case would
still take a minute of processor. Only a proof that outlives its check changes the order of size. With it, 500 payments of the small case, all begun before any proof exists, take 2.2 million units in
all, where the exact search would take 51 million.

What the region does not do: one payment back spoils it, even if that payment's time or amount could be in no ring. Such a flood is then contained and refused, but not cheap. A region
for a band of amounts and times would cover more, but each would serve fewer payments.

A region is kept true as dead ends are. Lists are read as of the last notice, and every later leg is shown to the region. A leg that leaves it becomes an *exit*, and the region stays valid
only for earlier positions until the exit's accounts have been listed too. Two mistakes were caught on paper:

- Tagging each unlisted account with the position that caused it is unsound. An account that a late leg added may also be reachable by an early one.
- A region that mends another may claim only the position at which it began. The other can gain new exits meanwhile.

A region also grows apart from the proven one, and joins it only once it is closed. Otherwise one honest payment inside the payers' group would pull that group in, and spoil the proof for all.

In my first version a sender kept its prover for a minute, whether or not it had proved anything. With 40 banks, honest hard checks would have held all four. An idle sender now gives way.

## On real processes

Five nodes with heaps of 1.5 GB, on a 32-core machine whose load was 55 to 115 from other work. A second bank sent a ring of three legs several times a second throughout. Each row is one run.

| Payments, at 100 a second | Timeouts with the first prover | With a share by weight (7db55f5) | All checks had ended |
| --- | --- | --- | --- |
| 500, small case | 66 | 29 | Within 0.1 s of the last reply |
| 500, large case | 321 | 71 | Within 0.1 s |
| 1,000 between two copies of `meridian` at scale 0.0005 | 92 | 33 | 6.6 s after it at first, and now within 0.1 s |
| Then 5,000 more of each, at about 500 a second | 13 | 0 | Within 0.1 s |

The second bank was never refused, and had one timeout in about 2,000 transfers. The first prover got one short step for each step of a search, and those are ten times longer in a dense graph. It now
gets the share of as many searches as it could end, up to 16.

With one payment back there is no proof. 2,700 searches of the large case then piled up, over 500 on each node. The `slow` thread took half a core, a node's live heap was 170 MB, and the second bank had no timeout in 429 transfers. In two later
runs with the present admission it had 4 in about 115. The cause of those was not found.

**A restart did bring some of the trouble back.** The owed searches began again on the checks' loops, in cold code. Their queue stood, and the second bank was refused five times in the first second. Lowering the
allowance of a sender with many hard searches would have fed on itself: more of its checks would become hard, which keeps the allowance low. So a search that begins late now moves to the `slow` thread after 256 units, with the same allowance.
In one run after that change nobody else was refused, but 3 of 22 transfers in the first three seconds timed out.

## Found by reading

The simulator's seeds had missed two ways to a missing alert. A region could keep exits that had since become members. Mending it then asked an empty round, which nobody answers, and the sender's
searches stood still for good. And takeover skipped every check of a sender with 64 hard ones, also an easy one that had died with its node. One node now takes those over after 3 s, at the price of
running long searches twice. Our first story for that passed without the cure, since its searches were too small to stay hard.
