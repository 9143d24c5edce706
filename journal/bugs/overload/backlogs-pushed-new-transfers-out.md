# Backlogs pushed new transfers out

**Found by** a developer (a model), in traces of five real nodes after a restart and a stall.

**How it showed.** After a restart, over 1,000 a second were refused for as long as the load lasted. A little over a second after a stall, half of all transfers timed out for 3 s.

**Cause.** The client's budget for resends grew by a tenth of the new calls and 500 a second, and shrank only by refused resends. So that many were refused until the backlog was gone.
After a second's patience, releases of clean timeouts took all that they could beside an idle writer, though the cores were full. We infer this part from the timing.

**Fix.** A resend earns 1.125 tokens if it is prompt and nothing has been refused for a second, and else 0.625. The trickle is 100 a second. While transfers wait, releases get a tenth of the decisions at most.

**Tests.** `RetryBudgetTest` and `ReleasePaceTest`. Their cases for the old rules were replaced. `bench/upsets` shows it on real nodes.

**Cost.** Backlogs clear later, so more resends reach the end of their time: see [the figures](../../a-dip-near-the-capacity.md#what-stayed). In a lasting overload a stall's timeouts wait longer for their release.
