# Where weak alerts live, and how a cluster comes to be graded

**Problem.** At full size the exact rules held 10.6% of all payments and sent 7.3% to review, where about 0.3% are planted. Grading
keeps every alert, but only strong ones may stop money or open a case. So about 99 alerts in 100 have no case, and every stored alert lay on
its case's shard, with its case's indexes.

## Storing them

The counts are read from the code, not timed.

| Option | Facts for each weak alert | Shards that unpack it | What else |
| --- | --- | --- | --- |
| As a strong one, with a mark | 4 or 5, two of them with random keys | 2 | A SHA-256 for a case that nobody sees. Every reader in casework must remember the mark |
| In the table of alerts, without the case's indexes | 2 | 1 | The analysts' queues scan that table from its end, and would read about 100 alerts for each one that they show |
| **Two tables of their own, on the transfer's shard** | 2, both with rising keys | 1 | The feed scans two tables in each shard. It sorts by number anyway |

The last is also the safe one: code that knows nothing of strength sees only strong alerts, so it cannot show a weak one as a case.

In the log, strength is a second set of bits, 14 above the reasons in an outcome's header. Old headers have none set, and so mean what they
meant. A verdict with a weak finding takes two more bytes, and a clean one none. New reasons (`WEAK_RING` and so on) would have cost
nothing in the header, but "one alert for each reason" would then have had to know that two reasons are one.

## Which clusters are graded

A node may replay the log from its first entry, so changing the built-in rules would have regraded an old cluster's owed checks.

| Option | Verdict |
| --- | --- |
| `up` sends a change of the rules | `init` starts nothing, and a transfer could come first |
| The first leader saves one | `rules_version` would not begin at 0, and the first change of the policy would be an overwrite that needs a position |
| **The settings name the format that the cluster was created in** | Chosen. A restore takes its rules from the backup's ledger, so an old backup stays strict too |

Old rules lack the six settings, and `mule_money`'s default depends on the currency, which the ledger does not know. Our first plan gave the
ledger the settings. Instead a change carries the defaults of the fields that it does not name, and rules that lack a field take it from
there. The ledger stays a function of the log alone.

## One table of rules

A new rule touched about ten files and needed a migration. Now it is a row of `Rules.Field` with its accessor, the check that reads it, the
oracle and `openapi.json`: four files. Parsing, showing, the precondition, `backtest`'s option, whether a backtest must run a check again, and
`audit` all follow the row. The settings after the first four are one stored list of numbers, so a rule needs no stored field.

## Two judges that did not write the search

The oracle's grading was written from the definitions before the searches were, by another author (both are models). It prunes in one place:
a strong ring is two walks through quiet accounts that meet. `RingsTest` holds that to trying every sequence of legs, on 600 seeded graphs.
The promise check has a second grader, in Python, that lists every ring and path.

`audit` sees only what an alert cites, and no account is busy in such an excerpt. So it can show that rows and alerts agree on strength, but
not that a weak finding had to be weak. That is left to the two judges.
