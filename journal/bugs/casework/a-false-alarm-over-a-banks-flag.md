# A stale false alarm passes over a bank's mule flag

**Found by** [the model of casework](../../a-model-of-casework.md), in one of about 1,500 stories on the mended code.

**How it showed.** Ana opened the case of the reports against an account. The account's bank then flagged it as a mule, with `POST /v1/flags`. Her false alarm from the old page got 200, and ended the reports. So it does on a ring's case. The same flag by an analyst's action gets her 409.

**Cause.** A case's index hears only actions. A flag that comes as a row has none, so it is in no case's standing. The standings of transfers and accounts do weigh it.

**Fix.** None yet. The flag stays, and still stands against releasing that account's payments.

**Test.** `promises/model/open/a-false-alarm-over-a-banks-flag.json`, which every run of the model tells, and which must fail.
