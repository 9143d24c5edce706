# Asking again never renewed a waiting release

**Found by** an independent tester (a model) of the clients. A nightly list sent the payer's mule flag again, so the approval of a release got 409. Its author overruled the objection anew, as the manual says, and approvals still got 409.

**Cause.** The second request had the same words, so it counted as a late copy of the first, and kept that one's position.

**Fix.** From format 5 on, a release whose `seen` covers its first request renews it. No late copy can have such a view.

**Left as it is.** A repeated flag still counts as a new objection, which errs on the safe side.

**Test.** `SecondApprovalsTest.aReleaseIsAskedForAnewOnlyByWhoeverHasSeenItsFirstRequest`.
