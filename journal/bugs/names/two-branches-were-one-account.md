# Two branches' accounts were one

**How it showed.** Two pacs.008 named `CdtrAgt` by one BIC and by the sort codes `200001` and `200002`, with one `Othr/Id`. The first account's mule flag held the stranger's payment.

**Cause.** A name takes the agent's first id. All others were dropped, and `BrnchId` was never read.

**Fix.** Whatever else names the agent is the account's *branch*, and is [claimed](../../who-has-a-name.md) like an issuer. The second branch gets 400, which says how to name it. No name changes, so stored accounts keep their links.

| Option, weighed and not built | Why not |
| --- | --- |
| Put the sort code into the name | Every stored account of such a bank would part from its flags and legs |
| Give the second branch a longer name | A flag on the short name may have meant it, and its payments would pass |
| Add the branch to the set of the other qualifiers | Sets compare whole. Each stored claim of `BBAN` would refuse its own account once the message's sort code was read |
| A kind of qualifier for each element | A sort code in `MmbId` and another in `BrnchId` would never meet. So only the values count |

**Cost.** An account that is named with a BIC and a sort code now costs a look-up, and a claim once. One that banks reach under two routing numbers gets 400 for the second, until an admin adds it.
Branches that were joined before stay joined in their old legs: what is stored does not tell them apart. Format 5 claims no branch.

**Tests.** `AccountNamesTest.twoBranchesHaveTwoAccountsWhicheverElementNamesThem`, and `whatFormat5SavedOfTwoBranchesKeepsItsRowsAndItsName`.
