# Under second approvals, one admin could weaken a finding

**Found by** the developer (a model) who [guarded outcomes](one-admin-undid-a-leg.md), by reading.

**How it showed.** Alone, an admin submitted transfers and added holders of an identifier. Six transfers make an account busy, and an eleventh holder makes a path weak. A weak finding stops no money.

**Cause.** `Guard` took all that only adds facts for harmless, which it was before findings were graded.

**Fix.** Under second approvals, an admin's transfers and imports get 403. Rows that take an identifier past ten holders wait for a second name.
Only the shards know the count, so the node reads it, and offers the rows on the precondition `Holders`. Two batches that have counted the same identifier cannot both pass. The folder's token is excepted, since it can be both names.

| Other design | Why not |
| --- | --- |
| Every new identifier waits | Only admins can send them, so no feed of customers would work |
| Large transfers are judged strictly | Most findings in a large graph are accidents, so most large transfers would be stopped |

**Cost.** Under second approvals, a hub that submits with a named admin's token must change to the banks' tokens before it upgrades. A named admin's identifiers take one more query.
In format 4 the rows that would wait get 409, and only the node that sends a batch checks its count, so requests at the same moment can pass together.

**Tests.** `TwoNamesIT.oneAdminPadsNoAccount` and `oneAdminGivesNoIdentifierAnEleventhHolderEvenAllAtOnce`.
