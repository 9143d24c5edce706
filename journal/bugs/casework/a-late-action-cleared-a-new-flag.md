# A late action cleared a mule flag that was set after it was sent

**Found by** an independent tester (a model) who followed up what the journal admitted. An `unflag_mule` with no `seen` was held up until a colleague had flagged the account. It got 200, and a payment to the mule was approved.

**Cause.** An action with no view was refused only if it looked like a late second copy. That was on purpose, to keep programs working that send no `seen`.

**Fix.** It is refused if its flag has ever had the other value, as a row of reference data is. The answer names the `seen` to send.

**Cost.** A program that clears flags by actions must now send `seen` or the header. Three tests and the analyst of the promise suite did not, and now do.

A release or rejection still needs no `seen`. It undoes nothing, and every objection holds against it.

**Test.** `StaleViewsIT.anActionWithNoViewUndoesNoChangeOfAFlag`.
