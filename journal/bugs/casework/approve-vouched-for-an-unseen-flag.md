# *Approve* vouched for a flag that it never showed

**Found by** an independent tester (a model) of the clients, in Chromium. 0.2.0 has it too.

**How it showed.** Ana asked to release a ring's last leg, and Cy then flagged the ring's middle account. Bo pressed *Approve*, saw nothing of that, and the transfer was released.

**Cause.** The question reads the transfer's file at the click, and sends that view. The node then takes flags and alerts as seen, but the file had no flags, and the question showed no alerts.
[The earlier fix](pages-vouched-for-unshown-warnings.md) had covered only actions and objections.

**Fix.** The file has `flag_changes`, in the words of the refusal that a stale view gets. Every question that resolves one transfer shows them, and the transfer's alerts. That takes no further read.

**Test.** `ConsoleRequestsIT.anApproverSeesTheAlertsAndAFlagThatCameAfterTheRequest`.
