# Mules that pay, reported payees and trusted rings

**Problem.** A flagged mule could pay 50,000 to an exempt provider with no alert, and three confirmed reports did not protect a fourth victim.
The other way round, a group that sweeps money among its own accounts was held as a ring every day. An ordinary transfer was to pay no question for any of this.

## `from_mule`

Every node has all mule flags by name and position, so it is one look-up in memory. While that table loads, the payer's shard is asked.
Its evidence is the step from the payee to the payer, so the console's picture and the mule's case serve as they are.

## `reported`

| Option | Why |
| --- | --- |
| The ledger keeps each payee's standing | No. It would grow without bound in every checkpoint, and the answer also depends on the account's row |
| Every node keeps all reports and verdicts | No. A closing names only its case, so all closings would have to be kept, and loaded at a start |
| **Every node keeps the keys that were ever reported, and the shards answer for those** | Taken. It is 22 bytes a payee, loaded with the mules. A yes costs two questions in one round. An exempt payee costs none, however often it is reported |

A payee that was cleared keeps costing those two questions. That is the price of a set that only grows.

One reporter's reports in one case are versions of one topic, and a read gives the newest. So a bank cannot slow an account's checks by reporting it ten thousand times.
The newest can hide an older one that was confirmed, so after a confirmation the list is read again as of that position. Reports made while the reason was off have cases of their own, and cost a question each.

### What the definition left open

| Case | Taken | Why |
| --- | --- | --- |
| A reopened case | Its reports stand again | A report cannot be sent twice, so a slip could otherwise never be mended |
| A false alarm after a confirmation | Ends the reports | Otherwise only an exemption could ever clear the account |
| A false alarm whose author has not seen a new report | 409 | It ends reports by position, while a case closes by alerts' numbers, which no event carries. The refusal keeps the two alike |
| An analyst reports what a bank has reported | Saved, with no second alert | It was dropped as a resend, though it weighs more |
| A report in a case of its own | The payee's case judges it too | Its own case may be forgotten, and then nothing could end it |
| Reports from before format 6 | Count only when sent again | They name neither the payee nor the reporter's role, and the index would have to be built across shards |
| The report on a cited payment | Is no warning against releasing the next | Otherwise every `reported` review would need a `seen`, and a watched one would bar a release |

## `trusted`

Dropping a strong ring whose accounts are all trusted is not enough, since it may hide another that has a stranger, and the walk has dropped trails that others could stand in for.
So a trail that has passed a stranger is covered only by such trails, and two trails join only if one has.

The flags were first put into every node's table, beside the mules. That was taken out before it ran: only a ring that is otherwise strong needs them, about one transfer in a thousand.
One question about the payer now rides in the round that confirms the ring. Only if the payer is trusted does the search walk again, asking about each account that it reaches.
Accounts that share a 64-bit key with a trusted one count as trusted in that second walk, which can make a finding weak and never loses one.
