# A rejection that waited for its second name stopped no release

**Found by** an independent tester (a model) of clients, on real nodes. Our [guard on outcomes](../api/one-admin-undid-a-leg.md) caused it.

**How it showed.** Under second approvals, a hub reported a held transfer as rejected, and got 202. The transfer's file did not tell of that, and an analyst's release paid it.

**Cause.** Objections went by saved outcomes. A request is only in the ledger.

**Fix.** A waiting outcome gives the same objection as a saved one, until its request ends. The request also outdates a release that was judged before it.

**Test.** `SecondApprovalsTest.aRejectionThatWaitsIsAnObjectionUntilItIsDeclinedAndOutdatesEarlierReads`, which fails without the fix.

**Cost.** Each read of objections goes once through the waiting requests, on the front loop. That was not timed.
