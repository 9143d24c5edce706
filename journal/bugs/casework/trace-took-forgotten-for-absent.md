# A trace took a forgotten payment for none, and ignored partial returns

**Found by** an independent tester (a model) of the controls, on real nodes. A reviewer (a model) found the partial returns in the manual.

**How it showed.** Ann paid Ben 1,000, and Ben passed 950 on. Once a retention of `edges` had forgotten those, the trace left all 1,000 with Ben, and said `"complete":true`.
A trace also left money with an account that had returned it.

**Cause.** The tracer read the graph, and never looked at the cutoff. Of a leg it asked only whether all of it was undone.

**Fix.** A transfer that has left the graph is not followed, and ends as `forgotten`. After any other trace the ledger is asked whether all that is forgotten was saved before the transfer was made. If not, that trace ends so too.
Asking last covers a cutoff that comes meanwhile. From format 5 on, a leg counts with its amount less its returns.

**Tests.** In `TraceTest`: `isIncompleteWhereARetentionMayHaveForgottenALaterPayment` and `whatWasReturnedRestsWithItsPayer`.

**Cost.** One more trip through the log for each trace. Once any edge is forgotten, traces of imported history are marked as incomplete, also those that lack nothing.

[Payments that were dated ahead](a-trace-missed-a-payment-dated-ahead.md) were mended later.
