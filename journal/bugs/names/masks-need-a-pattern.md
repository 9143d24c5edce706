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

**A safe default for `X4417`** was looked for once more. Each rule that refuses it also refuses a sound name, or depends on what came before:

| Rule | Fails on |
| --- | --- |
| Refuse `X` and four digits | The 9,000 accounts from `X1000` to `X9999` of a ledger that counts from `X0`. Their payments would go unchecked |
| Refuse it unless the accounts' file or the history has it | A history with the same masks, and a new account's first payment. The way in would also have to ask a shard |
| Take each use for a new account | Every ring and flag of that ledger, in silence |
| Learn each bank's shapes from its traffic | A bank that masks all its payees. The answer would also depend on the order of arrival |

So the manual states the rule: one `X` is a letter.
