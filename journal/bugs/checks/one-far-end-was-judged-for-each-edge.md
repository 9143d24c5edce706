# One payment to a cleared mule stopped other banks for over a minute

**Found by** an independent tester (a model) of the core, with no fault. It found three ways in.

| Shape | How it showed |
| --- | --- |
| PARTNER had paid SHOP 15,000 times. SHOP was flagged and cleared, and then paid once | Another bank got 416 timeouts and 3,435 refusals of 4,200 transfers, and 128 of its alerts had not come after 76 s |
| An exempt provider had paid a shop 500,000 times, and a mule had paid the provider once | Each payment to the shop walked all those edges on a check loop |
| The same with 50,000, where the mule is a hub | Each payment to the shop read all 50,000 transfers |

**Cause.** A lead is an edge, but whether it leads anywhere depends on its far end. A probe asked that anew for each edge, under the hub's lock. In the first shape the answer itself took
a walk over 15,000 legs, so one question took 225 million steps, and hedges carried it to all three copies. The third shape is what [an earlier fix](a-former-link-read-for-ever.md) had left out on purpose:
a sketch has no names, so a search could never be sure that no second account stood behind the provider's key.

**Fix.**

- A kept hub orders its wanted edges by key (`EdgesByKey`), so a key that leads nowhere is one step. A scan judges each key once.
- The edges of a key that becomes wanted are taken in slices. That was one more walk with no bound, seen only in the code.
- When a tried account keeps coming up behind a sketch, the search reads the names from the other side: the flagged hub's transfers with that key (`Unmasking`). One page of those goes before each page
  of the payee's. What it learns stays with the hub, so later searches read only what is new.

| Option for the third shape | Questions for each payment, with 5,000 transfers on both sides | |
| --- | --- | --- |
| As it was | Over 5,000 | |
| Trust the key once one name was tried | About 35 | Not exact. Planted, it hid a mule in the comparison with brute force, at seeds 56 and 149 |
| Read the shorter side each time | By arithmetic, 10,000 | A mule that cashes out through a provider makes both sides long |
| Read the hub's side once, and keep the names | 10,000 once on each node, then under 50 | Chosen |

**Tests.** `KeptEdgesTest` counts the looks, and `BehindASketchTest` the questions. Five of their eight cases fail without the fix, and the other three guard exactness.

**Cost.** A set and a slot of a map more for each key that a kept hub has selected. One answer still takes a step for each distinct key that leads nowhere, such as the neighbours of
many cleared mules, until the filter is replaced.
