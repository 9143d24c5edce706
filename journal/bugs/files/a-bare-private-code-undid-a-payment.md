# A scheme's bare code for a duplicate undid the real payment

**Found by** a reviewer (a model) of the project's record: it had left the known issues with only an option as its cure.

**Cause.** [The same bytes can need opposite answers](a-duplicate-under-a-schemes-own-code.md#what-the-input-cannot-tell), and the default, an empty `duplicate_codes`, took one of them.

**Fix.** The default is now null, for "nobody has said". Until an admin sets the rule, even to `[]`, an ISO message whose only reason is a code not of ISO's form gets 409 and names the rule.
The first fix spared a code with an explanation, so as to take our real sample from Fedwire. A second reviewer (a model) removed that exception, since "already received" still undid the payment.

**Test.** `ReturnsIT.aSchemesBareCodeUndoesNothingUntilItsCodesForADuplicateAreKnown`. `FollowUpsIT` now sets the rule before it sends an explanation that is too long to be read. `FollowUpTest.noExplanationVouchesForASchemesOwnCodeUntilItsCodesForADuplicateAreKnown` failed with the exception in place.

**Cost.** A hub on such a scheme must set the rule once. Until then even its well explained rejections, such as that sample, get 409.

**What stays.** [A private code of ISO's form](a-private-code-had-isos-shape.md) was mended later. Once the rule is set, a code that it omits is judged by its explanation alone. JSON is taken at its sender's word.
