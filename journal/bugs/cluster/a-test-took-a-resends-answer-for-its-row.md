# A test took a resend's answer for its bare row

**Found by** the full test run, in which `RollingUpgradeIT` failed once among 5,214 tests. The log's end named the test and gave no message.

**How we found the cause.** Three runs at once on seven busy cores all passed. But the failed run had left its cluster's folder. Its logs showed all ten restarts done, so one of the last assertions had failed.
We started a copy: all 10,328 rows and 3,441 alerts were right, and one row was a timeout. Its transfer had been saved as the test killed its node.

| Time | What happened to that transfer |
| --- | --- |
| 0 s | Saved, and its node killed. The client sent it again, and the resend waited for the row |
| 10.8 s | Another node took the check over, after the test's deadline of 10 s. The row was a timeout |
| 11.3 s | The late check released it |
| About 11.8 s | The resend was answered. Its node looks for the row only every eighth of its age |

**Cause.** The test's. [A resend tells the present state](../../a-resend-tells-the-present.md), so this answer rightly had `resolution` and `money`. The test still required each answer to equal its row in the feed.
It needs a transfer in flight on the killed node, and then the release before the next look. With eight times the load and two kills, 4 of 10 timeouts were answered so, and the same comparison failed.

**Two wrong guesses.** We first suspected `upgrade`, which [took a short pause for silence](a-pause-of-a-node-stopped-an-upgrade.md). That is a bug too, but not this failure. Then we took the gap of 1.2 s after the row for a 429 and its `Retry-After`.

**Fix.** `SteadyLoad` takes those two fields off an answer, but only if it is a timeout that closes no ring, was released by `late_check`, and is `paid`. Any other fails the test. The rest must equal the row, as before.
That also mends `LastReleaseIT`, `AllSitesLostIT`, `StoppingIT` and `CertificatesIT`, which compare the same way. No limit, load or timing changed. A second reader (a model), who had not written the change, found it as strict.

A test now prints `FAILED` and its message as it fails, and `./run-tests` ends with each failure's message and frames.

**Test.** `SteadyLoadTest`. The staged run then passed, with 12 timeouts.

**Cost.** None.
