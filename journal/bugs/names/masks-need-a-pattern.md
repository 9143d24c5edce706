# Where the same bytes need opposite answers

Four tests were expected to fail, each taking the side of one of [two senders with the same bytes](limits-where-the-input-cannot-tell.md). Such a case ends only with more knowledge, or with a stated rule.

| Input | Now | Why |
| --- | --- | --- |
| The mask `X4417` | An admin's `account_patterns` refuses it for a bank | Refusing it everywhere once lost 1,000 sound rows. A pattern also catches the masks and fillers that no list has |
| One IBAN's currencies | One account, by rule | They have one holder, and a flag has only the bare IBAN |
| The phone `+965 2222 2222` | Refused, by rule | A refusal is told and loses one link. A filler that is taken links strangers in silence |
| Only a `TxId`, under a new `MsgId` | 409, by rule | The first row would approve a second payment unchecked |

**Not built.** Regular expressions as patterns: an admin's slip could stall every request, and fixed places say all that account formats need.
Taking `PssblDplct` in the business header as proof of a resend: it says only "possibly", so a shop's second equal payment in such a message would get the first one's approval.

**Tests.** `BulksIT.aBanksPatternsTellItsMasksFromItsNumbers`. The other three now assert their rule.
