# A late copy of a request let an approval pass that had got 412

**Found by** an independent tester (a model). No release had it.

**How it showed.** An exemption was asked for, and the account was then flagged as a mule, so the approval got 412. A late copy of the request arrived, and the same approval exempted the mule.

**Cause.** A resend moved the request to its own position, and an approval is judged from there. But the copy had not been checked against the mule flag. Nor is an action that comes with no view.

**Fix.** A resend moves a request only if saving it shows that its sender saw all that could stop the approval. Actions and exemptions of accounts keep their first position.

**Test.** `SecondApprovalsTest.aLateCopyCarriesNoExemptionAndNoActionPastAMuleFlag`.

**Cost.** Such a request must be declined before the same one can be asked for anew.
