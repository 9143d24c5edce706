# A branch in two places, or with fewer ids

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** One number came with `Issr` 0001, then with `BrnchId` 0002. They were one account, and the first one's mule flag held the second's payment.
And after member id 200001 with `BrnchId` 0001, the same account with only the member id got 400.

**Cause.** Issuers and branches were claimed apart, and never met. A branch's ids were compared as one text.

**Fix.** If a name has only one of the two and a transaction only the other, they must share an id. From format 7 the claim says that it came alone, so the log settles a race too.
A branch is a set of ids. A subset is accepted, and from format 7 a superset takes its place, so that a third spelling cannot slip in beside it.

**Tests.** `AccountNamesTest.anIssuerAndABranchAreOneOnlyUnderOneId`, `soAlsoWhenTheyRace` and `aBranchMayComeWithFewerOrMoreOfItsIdsButNoOthers`.

**Cost.** An account that one bank names only by its issuer, and another only by its sort code, gets 400 for the second. A transaction with both, or an admin, ends that.
