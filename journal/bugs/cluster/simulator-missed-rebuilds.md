# The simulator missed long rebuilds, and two planted bugs

**Found by** breaking the code on purpose, as [simulator](../../simulator.md) records, and by [a bug that real processes showed](../storage/pages-from-unlike-copies.md).

**How it showed.** No seed failed when a move ended before the new copy's checkpoint, or when a node answered before it had caught up. No seed had a shard of two pages.

**Cause.** A page took 32,768 edges, and a simulated shard has dozens. So rebuilds took milliseconds, and the windows hardly opened. No checker looked at when a node begins to answer.

**Fix.** The size of a page now comes from the `Machine`. `RebuildingTest` makes it 3 to 12 edges, different on each node, in stories and in random runs with a retention and changes of size.
One story stalls a new copy between its fetch and its checkpoint. The checker `CatchesUpFirst` watches every run.

| Planted again | Fails, of the 9 cases in `RebuildingTest` |
| --- | --- |
| A move counts a whole shard as one on disk | 1, by `ThreeDisksHoldEachShard` |
| The writer is open from its start | 5, by `CatchesUpFirst`; among them 19 of the 24 random runs |

The random runs alone still miss the first, so that rests on its story.

**Cost.** None in production.
