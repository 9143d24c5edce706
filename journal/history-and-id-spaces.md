# A payment in the history and in its bank's id space

**Problem.** History had the id `H2`, and its bank sent the same payment live, as `north:H2`. Both were legs: a trace found 1,000 where 500 had gone. The bank could not report `H1` either.

A column `bank` puts each id into that bank's space, and then the log's own rule for ids settles it, whatever the order or the timing. The hard part is a history without the column, which is every history so far.

| Option | Verdict |
| --- | --- |
| A warning | Not enough. The answer is still wrong |
| Refuse such a history once banks exist | Not built. Most histories overlap with nothing, and each nightly job would stop |
| A fact for each live transfer, keyed by its bare id and content | Not built. Exact, but it doubles the ids that are stored, on the hot path |
| Look every bank's transfer up under its bare id | Not built. A barrier and a read for each transfer |
| The same, only if it is no later than the newest imported transfer | Chosen, for a history that comes first. The ledger keeps that one number (`HistoryEnd`), from format 6 on |
| For a history that comes second, walk the feed of decisions | Not built. It grows with the cluster's age |
| Look each row up under each bank | Chosen, up to 50,000 look-ups. A year of 100 million rows and 50 banks would take 5 billion |

Past that bound `import` asks for the oldest and the three newest rows of each chunk, and for the whole chunk if one is found. Exports overlap at their ends, so the work follows the overlap.
A few twins in the middle of a long file are missed, and the command says how many rows it did not ask for.

**What the fix could have broken.** A user who follows the advice adds the column to a history that is imported already. That is a new file with new ids, so every row would have counted twice.
Rows with a bank are therefore looked up under their bare ids in the same way. And a file whose column `bank` 0.3.0 ignored keeps ignoring it when its import is repeated.

**Limits.** One wrong date in 2199 would send every transfer through the look-up for good, so the ledger counts at most a day ahead. A transfer with no time is not looked up.
Neither side sees a payment that the other is saving at that moment. We did not measure what the look-up costs a backdated transfer. It takes the path of a pacs.008's.

Tests: `IdSpacesTest`, and both orders on real nodes in `RepeatedImportsIT`.
