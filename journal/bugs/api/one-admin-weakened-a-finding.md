# Under second approvals, one admin could weaken a finding

**Found by** the developer (a model) who [guarded outcomes](one-admin-undid-a-leg.md), by reading.

**How it showed.** Alone, an admin submitted transfers and added holders of an identifier. Six transfers make an account busy, and an eleventh holder makes a path weak. A weak finding stops no money.

**Cause.** `Guard` took all that only adds facts for harmless, which it was before findings were graded.

**Fix.** Under second approvals, an admin who has signed in gets 403 for transfers and imports. Rows that take an identifier past ten holders wait for a second name.
Only the shards know the count, so the node reads it, and offers the rows on the precondition `Holders`. Two batches that have counted the same identifier cannot both pass. The folder's token is excepted, since it can be both names.

| Other design | Why not |
| --- | --- |
| Every new identifier waits | Only admins can send them, so no feed of customers would work |
| Large transfers are judged strictly | Most findings in a large graph are accidents, so most large transfers would be stopped |

**What failed.** At first every named admin's token was refused. An independent tester (a model) of fixes to money and oversight showed that a hub which submits with one got 403 from the first upgraded node, for its resends too.
Sent again with the bank's token, as the message advised, three payments made six rows. That was worse than the hole, so we undid it.

**Still open.** A person who holds an admin's token can add transfers. Nothing tells that token from a hub's, and a role for hubs would break the same programs.

**Cost.** A named admin's identifiers take one more query.
In format 4 the rows that would wait get 409, and only the node that sends a batch checks its count, so requests at the same moment can pass together.

**Tests.** `SignInTest.underSecondApprovalsAnAdminWhoHasSignedInPadsNoAccount`. In `TwoNamesIT`, `oneAdminPadsNoAccount`, which is expected to fail, and `oneAdminGivesNoIdentifierAnEleventhHolderEvenAllAtOnce`.
