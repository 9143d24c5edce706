# Under `ring_skips_exempt`, a search started again for each exempt account

**Found by** an independent tester (a model) of the core. V had paid 1,000 exempt accounts that later paid U, and a true ring ran beside them. Its alert had not come after 30 s, and the search never counted as hard.

**Cause.** Shards give no edges for an exempt account, but two trails can still meet at one. Each such ring was confirmed, thrown away, and the search begun again with one more account barred, and with its work at zero.

**Fix.** The second start is the last: it reads a `ScreenedGraph`, which asks in bulk which far ends are exempt and drops their edges. It uses no known legs, since those may lead to accounts that have become exempt.
Screening from the first start would have doubled the rounds of every search under that rule.

**Test.** `HostileShapesTest.aThousandExemptAccountsAtWhichTrailsMeetCostOneNewStart`. On real nodes, on an overloaded machine, the alert came after 1.1 s, and all of 60 more came too.

**Cost.** Only for a search that has met at an exempt account: two rounds for each of its own, and a look-up for each account that it reaches.
