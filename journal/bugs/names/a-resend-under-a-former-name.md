# A resend under a former name got 409 once its edges were forgotten

**Found by** an independent tester (a model) of the operator's tools. After an upgrade, two transfers to `AAAAINBB:SB4709748453205` were stored under the bare number.
With a retention that kept records longer than edges, their resends got 409.

**Cause.** The bare number counts only while that account exists, and one with no row or flag exists only by its edges. The resend then had the whole id, and the stored transfer the bare number.

**Fix.** For a transfer with such an account, `FormerNames` also looks up its id, and takes whichever of the two names the first has. History is treated alike.
Accepting either name in every comparison was weighed and not built: on a cluster with no past, two ids would then be taken for one.

**Test.** `FormerNamesTest.aResendHasTheNameOfItsFirstThoughTheAccountIsForgotten`, in both directions.

**Cost.** A third read for such a transfer, on clusters that were upgraded or restored. About one local number in 97 that starts like an IBAN is one.

**A reused id split the account.** An independent tester (a model) of files sent a payment to such a mule under an id that a retention was just forgetting. It was saved under the whole id, and all later payments were approved.
Where the first had other accounts, the name stayed as given, in trust that the answer would be 409. The first now decides a name only if it has one of that account's two.
Test: `FormerNamesTest.anotherTransferWithItsIdDecidesNoNameSinceItMayBeForgottenBeforeTheSave`.
