# A mule flag on a customer's email succeeded, and stopped nothing

**Found by** an independent tester (a model) who followed up what the journal admitted. `/v1/flags` answered 200, and a payment to that customer was approved.

**Cause.** Any text is an account's id. Only analysts' actions refused an email. Feeds and files were [left as they were](pages-that-hid-or-promised-things.md), because a wallet's id may be its owner's email.

**Fix.** Both now refuse the row if its subject has an `@` or a leading `+`, and the cluster knows it as an identifier and not as an account. A known wallet passes, and so does an email that nobody holds.
A phone with no `+` passes too, since it cannot be told from an account's number.

**Cost.** One or two reads for each flag of that shape. An import makes them one row at a time. A wallet that has no row and no transfer yet, while its owner's email is known, needs its row first.

**Test.** `StaleViewsIT.aKnownEmailOrPhoneIsNoMuleUnlessItIsAnAccountToo`.
