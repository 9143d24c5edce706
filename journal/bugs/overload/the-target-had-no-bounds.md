# Admission's target had no bounds

**Found by** a run of 0.4.0 at full size.

**How it showed.** After a power cut a node logged a limit of 1 and a target of 3 ms, while no answer was late. In one sender's flood the target stood at 126 to 147 ms, and the calm banks lost 2.3 percent to timeouts.

**Cause.** While most answers were late, the target fell by 8 percent in each period, with no floor. Senders within their share pass the limit, so the fall changed nothing and went on. Coming back took as many steps.
A flood of under twice the best rate counted as a load that nearly fits. For that, 3 percent may be late, and the limit may grow by 1.4. We reproduced both in unit tests, and saw the second on five real nodes.

**Fix.** The limit keeps room for half of the answers that come. Above 1.3 times the usual rate no timeouts are tolerated, and an underused limit grows to 100 ms at most. A slow start also gives up unused room in every period: a story of two waves had begun to fail for that.

**Tests.** `ConcurrencyLimitTest.afterHalfAMinuteOfLateAnswers…` and `anOverloadWellAbove…`, and `OtherSeedsTest.aFloodBehindAWave`.

**Cost.** Such a flood may get a little less. That was not measured. [A slow log and a slight dip](../../a-dip-near-the-capacity.md) still bring refusals.
