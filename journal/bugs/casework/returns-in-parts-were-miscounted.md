# Returns in parts were miscounted

**Found by** a tester (a model) of what banks send, and the limit by the project's own list of known issues.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 300, and then 690 with charges of 10, left 1,000 `paid` | Only one return and its own charges were compared with the whole | Each return keeps its charges, and all are added up |
| Two returns of 50 under one `RtrId` in one message saved 50, with 200 for both | The second passed for a resend | It is saved as `1#2`. Two with no `RtrId` are two as well |
| The 101st partial return got 409 | [Every file carried all outcomes](../../money-is-a-sum.md#the-101st-return) | A file has a tally of the older ones |

**Tests.** `ReturnsIT.partsAndTheirChargesAddUpInAnyOrder`, `twoReturnsInOneMessageAreTwoAndItsResendAddsNone` and `aPaymentGoesBackInHundredsOfParts`.

**Cost.** The first and the last need format 7. A status that names an `RtrId` which two returns share gets 409, unless its amount tells them apart.
