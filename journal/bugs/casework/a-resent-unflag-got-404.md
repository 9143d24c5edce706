# The resend of a saved `unflag_mule` got 404

**Found by** an independent tester (a model) of resends.

**How it showed, and why.** An action on an unknown account is refused as a slip. If the flag was all that was known of an account, clearing it made
the account unknown, and the resend after a 504 was told that there is no such account.

**Fix.** An account that has actions on record is known.

**Test.** `StaleViewsIT.clearingAFlagThatWasAllThatWasKnownOfAnAccountCanBeSentAgain`. **Cost.** None.
