# A log-only node never regained its seat

**Found by** an independent tester (a model) of upkeep.

**How it showed.** With two sites, a log-only node of the site with three seats was away until its seat had moved to the other. When it returned, a graph node kept the seat.

**Cause.** The way back forbade a site's third seat, though with two sites one must have it. The leader's hand-over had a copy of that rule.

**Fix.** Both ask `Sites.allowsReturn`: where the rule of sites does not bind, the heir's site may end with as many seats as the lender's has now.

**Test.** `SiteRuleTest.withTwoSitesEachLogOnlyNodeGetsItsSeatBack`, which fails without the fix.

**Cost.** None.
