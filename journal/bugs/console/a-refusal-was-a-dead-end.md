# A refused action could not be repeated, and a dead request looked alive

**Found by** two independent testers (models) of the console, in a browser on five nodes. After a stale refusal the open question failed again, and to cancel it lost the typed reason. An asker read "Needs a colleague" on a request that nobody could approve, and a case showed a revoked token's request as if it waited.

**Cause.** A question keeps the view that it was asked on, as it must. The page read a request's obstacle only for those who could approve it, and had no words for the end by a revocation.

**Fix.** After a refusal the button becomes *Show what has changed*, which draws the page anew. The same question then begins with the same reason. To renew the view inside the open question would be shorter, but would vouch for what was not shown.
Everyone is shown the obstacle, and the activity has the lapse. A failure after a closing was saved says "Cut short", never "Not done".

**Tests.** In `ConsoleQuestionsIT`: `aRefusedClosingSavesNothingAndCanBeRepeatedWithItsReason`, `anAskerLearnsThatHerRequestCannotBeApproved` and `aRequestThatEndedWithItsTokenSaysSo`.
