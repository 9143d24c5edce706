# Backlogs pushed new transfers out

**Found by** a developer (a model), in traces of five real nodes after a restart and a stall.

**How it showed.** After a restart, over 1,000 a second were refused for as long as the load lasted. A little over a second after a stall, half of all transfers timed out for 3 s.

**Cause.** The client's budget for resends grew by a tenth of the new calls and 500 a second, and shrank only by refused resends. So that many were refused until the backlog was gone.
After a second's patience, releases of clean timeouts took all that they could beside an idle writer, though the cores were full. We infer this part from the timing.

**Fix.** While transfers wait, releases get a tenth of the decisions at most. **The resends' part is still open.**

**A fix that we took back.** A resend earned 1.125 tokens if it was prompt and nothing had been refused for a second, and else 0.625, beside a trickle of 100 a second. That cut a restart's refusals to a third.
But a second reader (a model) saw that the quickest answer never aged, and stood for requests of all sizes. So on a sound cluster, batches or one refusal a second held a client to 267 resends a second, and a stall's backlog would expire unsent.
That is worse than a refusal. The commits are "client: let resends take only what the cluster has to spare" and "client: give resends their earlier budget back".

**Tests.** `ReleasePaceTest`. Its case for the old rule asked for over 12,000 releases while transfers wait, and now asks for about 200. `bench/upsets` shows it on real nodes.

**Cost.** In a lasting overload a stall's timeouts wait longer for their release.
