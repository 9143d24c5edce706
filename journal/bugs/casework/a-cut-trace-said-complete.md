# A trace that `hops` had cut short said that it was complete

**Found by** an independent tester (a model). No release had it.

**How it showed.** An account held money that had come by one hop, and more that had come by the last. It paid all of it on. The trace showed the second part as resting there, with no `ended`.

**Cause.** The limit was noted only for a payment that carried nothing.

**Fix.** It is noted whenever a payment has room for money that the limit keeps behind.

**Test.** `TraceTest.isIncompleteIfAPaymentLeftBehindWhatCameByTheLastHop`. The comparison with a plain walk had not looked at `complete`, and now does.

**Cost.** None.
