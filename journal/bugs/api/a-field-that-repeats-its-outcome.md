# A field that repeats its outcome gets 400

**Found by** an independent tester (a model) of clients and connectors. It is still open.

**How it shows.** A JSON rejection with `"status":"RJCT"` or a `reject_reason` gets 400, and so does a return with `"status":"returned"`. The answer names the field to leave out.

**Cause.** An outcome's further fields are judged like those of a payment, which must stand.

**Why it stays.** We suspected a new refusal, but a cluster of 0.2.0 gave 400 for all eleven such fields that we sent. So no working client breaks, and we tried no fix.

**Test.** `FinalOutcomesTest.aFieldMayRepeatTheOutcome`, which is expected to fail.
