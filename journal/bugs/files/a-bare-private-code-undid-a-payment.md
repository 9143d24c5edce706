# A scheme's bare code for a duplicate undid the real payment

**Found by** a reviewer (a model) of the project's record: it had left the known issues with only an option as its cure.

**Cause.** [The same bytes can need opposite answers](a-duplicate-under-a-schemes-own-code.md#what-the-input-cannot-tell), and the default, an empty `duplicate_codes`, took one of them.

**Fix.** The default is now null, for "nobody has said". Until an admin sets the rule, even to `[]`, an ISO message whose only reason is a code not of ISO's form, with no explanation, gets 409 and names the rule.

**Test.** `ReturnsIT.aSchemesBareCodeUndoesNothingUntilItsCodesForADuplicateAreKnown`. `FollowUpsIT` now sets the rule before it sends an explanation that is too long to be read.

**Cost.** A hub on such a scheme must set the rule once.

**What stays.** A private code with an explanation is still judged by its words, so one that says "already received" undoes the payment until its code is listed. Refusing those too would refuse our real sample from Fedwire. JSON is taken at its sender's word.
