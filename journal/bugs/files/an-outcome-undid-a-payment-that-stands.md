# An outcome undid another payment, or one that stands

**Found by** two independent testers (models), of the connectors and of the reviews' leads. The last two rows were found by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A rejection or return that named Bob as the payer undid Ann's payment with the same `TxId` or UETR | The payer counted only in favour of a match, and a UETR was enough whatever else differed | `Original` holds all that a message says of its payment. Any fact that differs rules a transfer out, and the 404 names it |
| The scheme's `AM05` for a resent copy rejected the payment | Only our own three reasons were spared | `OutcomeRules` gives 409 to a rejection with one of ISO 20022's codes for a duplicate, also as JSON |
| A return of half with no `RtrId`, sent again in a new message, returned all | Its id was made from the message's | 409 if a return of that amount is saved |
| `"refund":"30.00"` returned all 1,000 | A list of five words knew the other names of an amount | The list is gone. With no `amount` a return takes no unknown field, and with one no unknown number |
| Another system's `RJCT` for `invalid` was ignored with 200 | Only the reason marked a report as ours | Our reports' ids start with `RW-`. In any other, those reasons get 400 |
| The rejection of a return could reject its payment | A message of unknown kind, or `MT103 RETN`, passed for a payment | Both get 404 |

A ring through a payment that was undone like this was weak, and its last leg was approved.

**Tests.** In `FollowUpsIT`: `anyStatedFactThatDiffersRulesAMatchOut` and the seven after it.

**What the first fix got wrong.** Another independent tester (a model) *returned* a duplicate with `AM05`, which still undid the payment, and so did a rejection for `possible_duplicate`. The rule now covers returns, and a code anywhere in the reason.
That tester also found sound outcomes refused: an agent's id with a colon, a whole return with `ccy` or a null field, and a group that states no status. They pass now. [Returns with a reference or a date](sound-returns-were-refused.md) took a second fix.
The tests are `norDoesAReturnOfOneOrAReasonInOtherWords` and `whatLeavesNoDoubtIsTaken`, which both failed before.

**Turned down.** Ignoring every `AM05` would lose true rejections with a 200. Keeping the `MsgId` of a payment under a UETR would refuse nearly every report that has crossed a second agent, which names its own message, and would not tell a copy that came in the same message.

**Cost.** Some true outcomes are refused, and must be sent as JSON: a rejection for a duplicate, and a rejection or return under a `TxId` that an agent on the way has changed.

**What cannot be seen.** Some rejections [do not show what they are about](a-duplicate-under-a-schemes-own-code.md). Outcomes that were booked wrongly before stay as they are.
