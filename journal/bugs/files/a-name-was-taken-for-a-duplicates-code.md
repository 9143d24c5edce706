# A name was taken for a duplicate's code

**Found by** an independent tester (a model) of payments. [Our own fix](a-duplicate-under-a-schemes-own-code.md) caused it, and no release had it.

**How it showed.** A rejection with `AC04` got 409 if its `AddtlInf` said "Mme Duplessis", "ROTTERDAM05" or "EDU0317".

**Cause.** The rule for reason codes matches anywhere in a code, and it was run over free text.

**Fix.** In `AddtlInf`, a code counts only as a whole word. `duplic`, `duplik` and `dupliq` count anywhere, as in "Zahlungsduplikat".

**Turned down.** Whole words in reason codes too: a private code such as `DUPLPMT` would then undo a payment that stands.

**Test.** `FollowUpsIT.anExplanationMeansADuplicateOnlyByAWordOfItsOwn`, which failed before.
