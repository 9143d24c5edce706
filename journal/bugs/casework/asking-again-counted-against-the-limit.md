# Asking again counted against the limit of waiting requests

**Found by** an independent tester (a model) of the controls on casework. A resend of 600 exemptions got 409, as if 1,200 waited. *Release all clean* got stuck the same way, with 200 small transfers left.

**Cause.** The ledger counted every guarded change of a batch, also those that only repeat a request. And *Release all clean* always took the first 1,000 timeouts, with those that wait for approval.

**Fix.** From format 5 on, only new requests count. *Release all clean* first releases all that need no second name, and then asks for the others.

**Cost.** Under second approvals, that call reads the list of timeouts twice.

**Test.** `SecondApprovalsTest.askingAgainTakesNoFurtherRoom`. *Release all clean* has no test for this. On real nodes, with 300 small timeouts behind 1,200 large ones, its first call released all 300.
