# Under a retention, a weak alert named a false cause

**Found by** an independent tester (a model) of the checks, on five real nodes.

**How it showed.** Two busy accounts made a ring weak. Once the other payments of one had left the graph, the alert said that the second one's legs were "over an hour apart". They were a minute apart.

**Cause.** The explanation is worked out from the edges that are kept. From one busy account it inferred the hour, without looking at the legs.

**Fix.** One busy account is named only if its legs are that far apart, by the check's own constant. Otherwise the sentence says that the records no longer show the cause.
A strong path to a mule whose transfers are forgotten was explained by a like inference, and now says that they are gone.

**Test.** `OldAlertsTest.theOneAccountThatStillLooksBusyIsNamedOnlyIfItMakesTheRingWeak`.

**Cost.** None.
