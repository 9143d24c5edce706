# The console said untrue things

**Found by** an independent tester (a model) of the console, in Chromium on five real nodes. All tests are in `ConsoleIT`, `ConsoleStalePagesIT` or `ConsoleFaultsIT`, unless another is named.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A case with 3,000 of confirmed fraud was listed and exported as a false alarm, once a later 5.00 was closed as one | The status went by the last closing | It is fraud while any confirmation stands, and the page says what became of the rest | `confirmedFraudStaysSoUntilEveryClosingSinceIsUndone` |
| Of two confirmations only the later could be undone | An open case had no button for it, and a second `reopen` with the same reason passed for a resend | *Undo closing*. A `reopen` whose author has seen the last is a new one | The same |
| "3 alerts in this case" above a list of one | The page began at a later alert | It says how many are on the page | The same |
| The "latest 40" transfers were the oldest, after an import with the newest first | They were chosen by position | They are chosen by time | `lookingAroundListsTheLatestAndClaimsNoMoreThanItListed` |
| 61 payments were labelled "7.00" from one end and "40 transfers" from the other. A box said "mule" after the flag was gone. "1 transfers" | An arrow counted the listed rows, and nothing that was drawn was ever updated | A hub's arrows say "at least", and a later look corrects arrows and boxes | The same |
| A restarted node charted zeros for the time before its start | A second that it had not seen was given as idle | Only seconds between its first and last entry are given | `PulseTest` |
| With three nodes down an analyst got 503, and no node was named | A node that is out of touch cannot rule out that a token is revoked | It names the nodes that are not ready, whatever the token, and gives no figure or address. Honouring the token would have broken the promise that a revoked one does nothing | `withThreeNodesDownTheOverviewNamesThem` |
| A revoked token was told that the node does not answer | The poll took every failure alike | It signs out, with the cause | `aRevokedTokenIsToldSo` |
| Bursts of timeouts between idle seconds were invisible | One point makes no line | It gets a dot | `aBusySecondBetweenIdleOnesIsDrawn` |
| Behind 2,880 clean timeouts, the list of flagged ones showed none of its three | Each shard gave seven rows a round, and the rounds are bounded | Later rounds ask for 125 | `StandingsTest.aFewWithAnObjectionAreFoundBehindThousandsOfCleanOnes` |
| Ids with trailing spaces were not found, and `.` and `..` could not be opened | Search stripped its text. Browsers drop those two from a path | Search tries both forms. The console sends ids in the query | `oddIdsAreFoundAndOpened` |
| After a bank's only token was revoked, its transfers were found only with their prefix | Search tried the names of the tokens in force | A revocation saves the bank's name, as a note on a subject that no account can be, so no format changes. Of a bank that an older release revoked, no stored list has the name | `aTransferIsFoundByItsBanksOwnIdAfterThatBanksOnlyTokenIsRevoked` |
| Refusals showed `false_alarm` and positions | They were the API's own words | The console rewords them | `aTransfersOwnPageKnowsWhatColleaguesDidToItsCase` |

**Cost.** `/v1/overview` may have fewer than 300 seconds, and a case's `status` can be `confirmed` where it was `false_alarm`.
