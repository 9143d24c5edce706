# A return that waited for approval could not be taken back

**Found by** an independent tester (a model) of a hub's controls.

**How it showed.** The scheme's rejection of the return got 404. The return was approved later, undid a paid leg, and the ring passed.

**Cause.** Only saved returns were searched, and only those had an alias.

**Fix.** Waiting returns are searched too. [The return and its rejection are saved together](../../money-is-a-sum.md#a-return-that-waits-and-its-rejection), which ends the request.

**Test.** `ReturnsIT.aReturnThatWaitsIsTakenBackAndCanNoLongerBeApproved`.

**Cost.** One more barrier for a request that rejects returns. Before `upgrade --finish`, this gets 409 for a payment that is not `paid`.
