# Questions ignored the format in force

**Found by** a developer (a model), by reading, minutes after adding fields to three questions. It was in no release.

**How it showed.** A claim with a field of format 7 was never saved in a simulated cluster of format 6. Tracing that showed that a value is written in the oldest format that holds it, unless its codec is capped.

**Cause.** The mesh caps each message at the format in force. But the codecs of questions and answers, and a backtest's errands, did not pass the cap on. So a node of 0.4.0 would have got bytes that it cannot read, with each screen for `pass_through`.

**Fix.** They pass it on, so a later field of any question or answer is left out until the upgrade is finished.

**Test.** `QuestionsTest`.
