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
