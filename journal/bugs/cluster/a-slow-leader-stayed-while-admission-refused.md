# A slow leader stayed while admission refused (mended)

**Found by** the project's own run at full size. It was a known issue of 0.4.0.

**How it shows.** At 30,000 a second the leader's trips took 105 ms for about 10 s. That timed out 7,700 transfers, and 10,450 were refused.

**Cause.** Above 10,000 a second a leader stayed until timeouts had paid the price of a move, which was 5,000 at that rate. A transfer that was refused instead paid nothing. And the price was far too high.

**Fix.** The nodes' trips pay it, whatever becomes of the transfers, and it is [25 ms of traffic](../../a-cheaper-move.md). No slow leader has met that on real machines at such a rate yet.

**Cost.** The lead moves more often on busy hosts. While a node's trips take over 33 ms, as they always do between distant sites, it pings the members up to three times as often.

**Test.** `CandidacyTest.aSlowLeaderIsLeftOnceItHasCostAsMuchAsAMove`, in its rows with no timeouts.
