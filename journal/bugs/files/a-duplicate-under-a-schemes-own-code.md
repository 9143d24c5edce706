# A duplicate's rejection under a scheme's own code undid the payment

**Found by** the developer (a model) who fixed [the same for ISO 20022's codes](an-outcome-undid-a-payment-that-stands.md).

**How it showed.** In a test, a pacs.002 with `Prtry` `E004` and the `AddtlInf` "Duplicate message" got 200, and the payment counted as rejected.

**Cause.** Only the codes were read.

**Fix.** The rule for duplicates also reads the `AddtlInf` of a rejection or a return. Text that is too long refuses nothing.

**Test.** `FollowUpsIT.aSchemesOwnCodeMayBeExplainedAsADuplicate`, which failed before.

**Cost.** A true rejection whose text says "no duplicate" gets 409, and must be sent as JSON. At first, [so did names](a-name-was-taken-for-a-duplicates-code.md).

## What the input cannot tell

**A bare private code.** Take two schemes, in which `E433` means "duplicate" and "account closed". Each sends the same bytes about a payment that Ringwatch has seen once, since a copy that is sent to the scheme need not pass through it. One payment stands and the other does not, so no rule is right for both.
Refusing every private code would refuse all true rejections of such schemes, such as that in our Fedwire sample. The sender must drop such a report, or add `AM05`. If it does not, the payment's later settlement gets 409, which shows the mistake.

**A rejection of a message of the kind `UNKNOWN`.** The rejection of a return, or of a cover, carries the payment's UETR, amount and parties too. In our only real sample with `UNKNOWN`, the rejected message is a pacs.009. So it gets 404, which says to send it as JSON.
It is taken where the kind cannot matter: if it names the message that the payment is known to have come in, or if it is a settlement. `FollowUpsIT.aMessageOfUnknownKindIsTakenWhereItsKindCannotMatter` passed with no change.
