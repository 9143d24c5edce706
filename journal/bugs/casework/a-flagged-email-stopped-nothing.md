# A mule flag on a customer's email succeeded, and stopped nothing

**Found by** an independent tester (a model) who followed up what the journal admitted. `/v1/flags` answered 200, and a payment to that customer was approved.

**Cause.** Any text is an account's id. Only analysts' actions refused an email. Feeds and files were [left as they were](pages-that-hid-or-promised-things.md), because a wallet's id may be its owner's email.

**Fix.** The API now refuses the row, and an import reports it, if its subject has an `@` or a leading `+`, and the cluster knows it as an identifier and not as an account. A known wallet passes, and so does an email that nobody holds.
A phone with no `+` passes too, since it cannot be told from an account's number.

**Cost.** One or two reads for each flag of that shape. On the API, a wallet that has no row and no transfer yet, while its owner's email is known, needs its row first.

**The first fix caused a worse bug.** It had the import refuse such rows as it met them, before the history was loaded. An independent tester (a model) of that fix flagged two wallets that only `history.csv` named, and payments to both were approved.
An import now saves every such flag, which can do no harm, and asks after its last file. A saved flag makes its subject a known account, so it asks for a customer or a transfer. The API [needed the same](a-flag-made-an-account-of-an-email.md).

**Test.** `StaleViewsIT.aKnownEmailOrPhoneIsNoMuleUnlessItIsAnAccountToo`.
