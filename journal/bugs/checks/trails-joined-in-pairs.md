# Trails that met at one account were tried in pairs, in one step

**Found by** an independent tester (a model) of the core. V had paid M, and M had paid U, 100,000 times each, with amounts that rose by a cent. A payment from U to V then held a node's thread for hard searches,
and with it other banks' alerts.

**Cause.** A new trail was tried against every opposite trail at its account. With rising amounts none is covered from the start, so all were kept. That work was counted nowhere, so no pace applied to it.

**Fix.** Dominance already knows the moment from which others stand in for a trail. So each trail is a span of time, few spans hold any moment, and `Crowd` finds those in a search tree.

| Option | Why not |
| --- | --- |
| Cut the join into paced steps | It spares the others, but leaves 10^10 tries, and the hunts along known legs join in the same way |
| An index by amount | Pairs that fit, and fail only by sharing an account, would stay quadratic |

**Test.** `HostileShapesTest.crowdsOfTrailsThatMeetAtOneAccountAreNotTriedInPairs` takes 5 s, and did not end within its minute before. `AgreementTest` passed on 6,000 graphs with a tree at every account of two trails or more.
On real nodes the other bank's slowest alert then took 0.4 s.

**Cost.** An account with eight trails or more is sorted once more, in each round that both adds to it and joins at it.
