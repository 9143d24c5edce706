# Under second approvals, one admin could get a held payment approved

**Found by** an independent tester (a model) of earlier leads.

**How it showed.** Alone, an admin shortened the retention, or removed a country, an identifier or an account's customer. A payment of 50,000 was then approved.

**Cause.** The ledger listed the kinds of event that need a second name. Any other passed.

**Fix.** `Guard` judges every kind of event, in a switch with no default. From format 5 on, those changes and numberings wait. Before that, nodes refuse them.
The ledger has no accounts' rows, so the node reads them, and names in the precondition the accounts that would lose a customer or country.

**Test.** `TwoNamesIT`. The refusal under format 4 has none.

**Cost.** Under second approvals, each saved account's row takes one more read, and an import stops at a chunk that would unlink an account. Without them, a request or chunk with accounts takes one more barrier. Neither was timed.

**Still open.** History or further holders of an identifier can weaken a finding. The hub sends all of these in bulk, so guarding them by kind would stop its daily work. [Outcomes](one-admin-undid-a-leg.md) were guarded later.
