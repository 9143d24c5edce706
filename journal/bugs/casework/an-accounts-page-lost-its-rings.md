# An account's page lost the rings that passed through it

**Found by** a reviewer (a model) of this journal, by reading.

**How it showed.** A ring that an account had not closed was on its page only while it was among the last 1,000 alerts of each shard. And the page could say "None." after a retention had forgotten alerts.

**Cause.** No index leads from an account to an alert. The count of searched alerts included forgotten ones.

**Fix.** The index from a transfer to the cases that cite it now gives the strong alerts on the account's listed transfers. A list is not complete once any alert is forgotten.

**Tests.** In `OldAlertsTest`: `aStrongRingThroughAnAccountIsFoundBehindAMillionAlerts` and `noAccountIsSaidToHaveHadNoAlertOnceSomeAreForgotten`.

**Cost.** One more question to every shard for the page.

[Weak rings and older transfers](an-accounts-page-missed-old-weak-rings.md) were mended later.
