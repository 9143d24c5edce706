# A resent rejection renews its objection (open)

**Found by** an independent tester (a model) of the fix that made a waiting rejection an objection, three times of three on real nodes. That fix caused it.

**How it shows.** A release overrules a rejection that waits for approval. The hub sends the rejection again, and the release's approval gets 409. Nothing is paid wrongly.

**Cause.** `Approvals.note` replaces the request by its resend, and the objection takes the new position.

**Not tried,** and it has no test. Keeping the first position changes how the log is applied.
