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

**Still open.** A person who holds an admin's token can add transfers. No fix exists that keeps three earlier promises:

1. A hub may submit any transfer with an admin's token, and gets its decision at once.
2. Every saved transfer counts towards making its accounts busy, whoever sent it.
3. A token is all that a node knows of its caller.

A person with the hub's token sends the same bytes as the hub. By the third she gets its answers, so by the first her six transfers are saved, and by the second the finding is weak. Each cure gives up one of them:

| Cure | What it breaks |
| --- | --- |
| Refuse admins' tokens, or let their transfers wait | The first. Refusing was built and undone, as above |
| Count no admin's transfers as making an account busy | The second. At such a hub no account would be busy, so accidental rings would stop money. Edges do not store their sender either |
| A role for hubs, or a list of the tokens that may submit | The first, until each hub has changed over. Whoever holds that token could still pad, as a bank can |
| Refuse only imports | A hub's import of history, for nothing: a live transfer may bear any time |

**The 403 for a sign-in stays,** though 0.2.0 said that an admin may do everything. With it, a hub whose people sign in is safe from any one of them, since a new token needs two names. Without it, none is.
A program with a token is not affected, and the changelog has the step for a script that borrows a sign-in.

**Cost.** A named admin's identifiers take one more query.
In format 4 the rows that would wait get 409, and only the node that sends a batch checks its count, so requests at the same moment can pass together.

**Tests.** `SignInTest.underSecondApprovalsAnAdminWhoHasSignedInPadsNoAccount`. In `TwoNamesIT`, `oneAdminPadsNoAccount`, which is expected to fail, and `oneAdminGivesNoIdentifierAnEleventhHolderEvenAllAtOnce`.
