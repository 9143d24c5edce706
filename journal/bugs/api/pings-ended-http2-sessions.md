# One ping for each change ended HTTP/2 sessions

**Found by** an independent tester (a model) of the fixes for [held-up changes](a-change-held-up-in-the-network.md).

**How it showed.** Node's client sent 1,500 changes at once with no position, on a connection over a second old. It then closed the session for flooding, in 3 of 4 bursts.

**Cause.** Each request got its own ping for a sign of life, and nghttp2 gives up at 1,000 queued acknowledgements.

**Fix.** A connection has one ping under way. Requests that come meanwhile share the next one.

**Test.** `HangUpTest.aBurstOfChangesSharesItsPings`.

**Measured** with the tester's script on five nodes, in one run: 0 of 5 sessions ended, with up to 4,000 changes at once.

**Cost.** A request may wait for two round trips instead of one.
