# Under second approvals, one changed account ended a whole import

**Found by** an independent tester (a model) of the clients, and one of the operator's tools. Our own fix, which made removals wait for a second name, had caused it. No release had it.

**How it showed.** A nightly `accounts.csv` had one account with a new country. `import` ended with a 409 that named no row, and loaded none of the later files, so a new mule in `flags.csv` was never flagged.
Two relatives came with it. A file that added an identifier and then removed it brought the identifier back. And a repeated run reported a row as waiting that had been saved, and changed by someone since.

**Cause.** The importer took guarded rows out one by one, by their look. Whether an account's row takes something away depends on what is stored, so those rows reached the ledger, which refuses whole chunks.
Taking out a removal alone left the earlier addition as the last word.

**Fix.** The node leaves such rows out of a chunk, and gives their indexes. The importer keeps back all rows of a thing that has a guarded one, and its last pass judges only the thing's last row.
The node lists the indexes among the overtaken ones too, so that the importer of 0.2.0 reports them, if with the wrong cause, and does not count them as saved.

**Test.** `GuardedImportsIT`.

**Cost.** Under second approvals, each file of reference data is read once more.

**A wrong guess.** We expected the removal of an identifier that the cluster never had to pass as in force. It is reported, since no removal is stored.

**Left.** If a file gives an account a country and, thousands of rows later, takes it away again, the first row is saved and the second reported.
