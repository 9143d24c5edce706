# One name, or two analysts, got round second approvals

**Found by** an independent tester (a model) of a hub's controls, and the misspelt bank by one of the console.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An analyst approved `trust`, and a ring passed | Every action took an analyst's role | An admin approves all but three named changes |
| One admin dropped an account's `bank`, and its bank's report stopped counting | Only `customer` and `country` were compared | Every field of the row is |
| A bank whose token was declined paid through the switch | The note that keeps a bank known after its token was saved beside the request | It is saved once the token is in force |
| A rule for `nrth` got 200, and north's ring was only watched | Nothing looked the name up | 400, in a backtest too |
| `admin.token` got 202 for settling a large hold, against the manual | Its right was tested only for an undoing | It is tested first, from format 7 |
| Expiry and late checks had a `token_id` of null, the sign of `admin.token` | Both have no token | They show `cluster` |

[The design](../../a-second-name-is-the-default.md) is meant to end the kind.

**Tests.** In `TwoNamesIT`: `onlyAnAdminApprovesTrustAndWhoeverAskedCanWithdrawIt`, `whatTakesFactsFromTheChecksWaits`, `aTokenThatWasOnlyAskedForMakesNoBankAndOneThatHasExpiredDoes` and `theFoldersTokenAloneSettlesALargeHold`. `RecipesIT.whatTheClusterDoesItselfDoesNotLookLikeTheFoldersToken`.
Two tests had held the bugs as rules: `GuardedImportsIT` had an analyst approve trust, and `MovementIT` expected 202 for the folder's token.

**Cost.** The note is a second batch. If it fails, so does the call, and an approval must be sent again or the bank is forgotten when that token expires.
A name that 0.4.0 noted for a declined token stays a bank: the note does not say why it was made. `FormerBanksTest` has a marked test for each.
