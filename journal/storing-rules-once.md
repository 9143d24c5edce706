# Storing the rules once

**Problem.** [Each owed check stored all rules.](bugs/cluster/each-owed-check-stored-all-rules.md) The cure has to hold in format 6 too, where a node may go back to 0.4.0, and for the checkpoints that are stuck already.

| Option | For | Against |
| --- | --- | --- |
| Give each debt only what its check reads: its own bank's rules, and no texts | No new format, and 0.4.0 reads it | An alert stores its check's rules as that version's record, in 0.4.0 too. The cut rules would have replaced the whole ones |
| A table of versions in the state, which debts name | Plain | A component that format 6 silently drops, with all its readers to change |
| Take no checkpoint while it would be large | No new format | The log and the recent edges grow until the stall ends |
| **A debt says that it shares the last one's rules** | Debts are in order of position, so versions come in runs. The first stays whole, which is all that other readers look at | Format 7 only |

The first was my first choice. It fell to a search for every reader of a subject's rules, before it was built.

## Before the upgrade is finished

In format 6 a checkpoint keeps the old layout while the copies take under 24 MiB. Above that it is written in format 7, which 0.4.0 refuses by name, and could hardly have read. The next checkpoint after the stall is of format 6 again.
A copy of such a ledger goes only to a node that reads format 7. An empty node of 0.4.0 asks again until the debts are few.

## What is stored already

A record that is marked `@Shared` reads back as the last one that was read, if the two are equal. So 2,000 copies are garbage at once, and a start needs little more than the file's own bytes. Writing that file took over three times as much.

## The rest of the ledger

| Part | Bound |
| --- | --- |
| Requests for a second approval | [Was a count](bugs/cluster/waiting-requests-slowed-every-outcome.md), and is now in bytes too |
| Imported files | [16 MiB of charges](bugs/files/imports-ended-for-good.md) |
| Recent writes, alerts and UUIDs | Counts of hashes, and a minute |
| The history of settings | A digest for each |
| Events that are not announced | Transfers are refused in a stall. An admin's changes are not, and no bound in bytes holds them |
| Tokens | None |
