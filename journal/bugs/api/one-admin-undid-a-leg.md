# Under second approvals, one admin could undo a leg

**Found by** an independent tester (a model) of earlier leads, by reading.

**How it showed.** Alone, an admin sent `rejected` for a transfer and got 200. An undone leg is part of no strong ring. She could also make a token in a bank's name, and send it as that bank.

**Cause.** `Guard` counted every outcome, and every bank's token, as a bank's own business.

**Fix.** An outcome that undoes a transfer waits, unless a bank sends it. Every token waits. The folder's token is excepted from both, since it can be both names anyway. The approval judges the outcome again, on the precondition that the transfer gains no other. Under format 4, nodes refuse what would wait.
A threshold on the amount was considered and dropped: a small transfer can be the link between a large payment and a mule.

**Cost.** Under second approvals, a hub that passes on rejections and full returns with an admin's token needs an approval for each, and at most 1,000 can wait. It avoids that with the paying bank's token.

**Tests.** In `TwoNamesIT`: `oneAdminUndoesNoLeg`, `anApprovalUndoesNoLegThatHasBeenSettledSince` and `aBankUndoesItsOwnLegOnceTwoNamesHaveMadeItsToken`.
