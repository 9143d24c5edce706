# One line with the payee `N/A` timed out the good lines of its request

**Found by** an independent tester (a model) of clients, while analysts read large pages at the same node.

**Cause.** Such a line may be the resend of a transfer that an earlier release saved, so it is looked up. The whole request waited for that, behind the analysts' reads, while its deadline ran.

**Fix.** The valid lines are submitted at once, and a resend is answered from the look-up itself. A cluster that no earlier release can have written to looks nothing up.

**Test.** `OldResendsTest.theValidLinesOfARequestDoNotWaitForTheLookUpOfAnother`.

**Cost.** The reply still waits for the look-up. Such a resend gets 202 at once if its first is undecided.
