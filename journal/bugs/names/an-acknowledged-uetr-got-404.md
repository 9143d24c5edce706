# An acknowledged UETR got 404

**Found by** an independent tester (a model) of payments.

**How it showed.** A payment came as JSON with its UETR in capitals, and then as a pacs.008 in small letters, which got 200. `GET` and an outcome under the small letters got 404, which means "never acknowledged".

**Cause.** The transfer keeps its capitals, and a look-up by id tried only the id and its small letters.

**Fix.** `Sought.ById` also tries the capitals, which lead to any mixed spelling, and `GET` now uses it too. A transfer that did not come under a UETR, and has another letter case, gives 409 with its stored id.

**Turned down.** Answering with that transfer. JSON's ids compare exactly, and the resend leaves no trace under its UETR. So an id that was never sent would get another payment's decision, or undo that payment.

**Test.** `FollowUpsIT.anAcknowledgedUetrNeverGets404ThoughJsonSavedItInAnotherLetterCase`, which failed before.

**Cost.** An outcome under a UUID, and a `GET` that misses one, ask one more shard. We did not time that.

**What is left.** The caller must ask again with the stored id. A 200 needs a stored alias from the resend's UETR, which changes the format, and which we have not tried. `anAcknowledgedUetrIsFoundThoughJsonSavedItInCapitals` is marked as a known bug.
