# Correcting a short `records` left `edges` short

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `--records PT5S` and then `--records P400D`, edges still left the graph after 5 s, and a ring was approved.

**Cause.** The route saved the lesser of the two times as `edges`, so a limit became a setting.

**Fix.** `Retention` keeps `edges` as it was given, and takes the lesser only where it is used or shown. Its bytes are the same.
An `edges` that an older release has shortened cannot be told from one that was set, so it stays until the operator sets it.

**Test.** `RetentionIT`. **Cost.** None.
