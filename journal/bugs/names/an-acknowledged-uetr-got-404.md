# An acknowledged UETR got 404

**Found by** an independent tester (a model) of payments.

**How it showed.** A payment came as JSON with its UETR in capitals, and then as a pacs.008 in small letters, which got 200. `GET` and an outcome under the small letters got 404, which means "never acknowledged".

**Cause.** The transfer keeps its capitals, and a look-up by id tried only the id and its small letters.

**First fix.** `Sought.ById` also tries the capitals, which lead to any mixed spelling, and `GET` now uses it too. A transfer that did not come under a UETR, and has another letter case, gives 409 with its stored id.

**Turned down.** Answering with that transfer. JSON's ids compare exactly, and the resend leaves no trace under its UETR. So an id that was never sent would get another payment's decision, or undo that payment.

**Cost.** An outcome under a UUID, and a `GET` that misses one, ask one more shard. We did not time that.

**Second fix.** From format 5 the resend leaves a trace. It went through the log anyway, as a void copy. It now has the kind `RESPELT_UETR`, for which the writers store an alias from the UETR to the stored id.
With that alias the answer is 200. Without it, it stays 409.

A transfer's file, trace, alerts, case and actions took only the exact id, so even an ordinary UETR in capitals got 404 there. They now share `TransferInPath` with `GET`.

**Tests.** In `FollowUpsIT`, `anAcknowledgedUetrIsFoundThoughJsonSavedItInAnotherLetterCase`, `aUuidThatNeverCameAsAUetrIsInDoubtInAnotherLetterCase` and `everyPathOfATransferTakesItsUetrInCapitals`. All three failed before.

**Its cost.** One fact for each pacs.008 whose UETR is written or stored with capitals. An outcome under a UUID asks one more shard, and an analyst's call on one takes one more read. We timed none of it.

**What is left.** A resend from before `upgrade --finish` left no trace, so its spelling still gets 409.
