# *Release anyway* counted above a later confirmation of fraud

**Found by** an independent tester (a model) of connectors and casework, once, on five real nodes.

**How it showed.** An analyst overruled "its check has not ended yet", at a node that was cut off just then, and got 504. The check
raised an alert, a colleague confirmed the case, and her resend got 409. When the node came back, its copy of the release was saved
two positions above the confirmation, and counted.

**Cause.** A release is saved on the condition that its payee and its cases have not changed since it was read. While the check
runs the transfer has no case, so the condition watched the payee alone. A rejection had the same hole.

**Fix.** A condition may name "any case" or "any confirmation", which no stored condition does, so old logs replay as they did. A
resolution of a transfer whose check is running names the first. Every release names the second, because
[any case may cite it](known-fraud-was-called-clean.md). Asking the ledger whether the check is still owed was not tried: a
transfer counts as being checked until all earlier checks have ended, so one whose own had ended could never have been released.

**Test.** `StandingsTest.noReleaseIsSavedAfterAConfirmationOfACaseThatWasNotKnownWhenItWasRead`.

**Cost.** The ledger rules on two more names, so all nodes must be upgraded together. A release is judged again when an unrelated
case is confirmed between its read and its save. It now has eight tries where it had five, and then gets 503.

**What failed.** The tester's script cut a node off at a random moment, and mostly caught no release between its read and its
save. A copy drops just the packets between nodes that carry the release's reason. Its first form left the node running, and the
cluster then answered no reads while the rule stood, so it now pauses the node once a packet is lost. In one run each, it showed the
bug before the fix and not after.
