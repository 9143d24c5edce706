# A restore revived revoked tokens, and the metrics named banks

**Found by** a reviewer (a model) who listed the manual's caveats that were really unsafe defaults. We knew both, and had written a warning for each.

## Tokens

A backup cannot know what was revoked after it. So a restore now marks each token as disabled, in the ledger's first state, and an admin enables those that are to work.

| Way | Verdict |
| --- | --- |
| Drop all tokens | Safe, but every bank would need a new secret in the middle of a disaster |
| Keep the disabled ones in `cluster.json` | Each machine has its own copy, and the next backup would lose them |
| Enable by saving the grant again | An enabling that was held up would revive a token that was revoked meanwhile |
| A flag on the grant, and an event that only clears it | Chosen. It does nothing for a token that is gone. Search still knows the banks' names |

`BackupIT` asks every node with each token, before and after, and across a restart. `RestoredLedgerTest` has the late enabling.

## Metrics

Three metrics have the label `sender`, and `/metrics` is on the banks' port. A token for every scrape would fail when the log is down, since a node then cannot judge one,
and that is when metrics matter most. Another port is one more thing to guard. Dropping the series would silence any alert on them after the upgrade.
So a scrape with no analyst's or admin's token gets their sums. That goes by the label and not by the metric's name, so a later metric with that label is covered too. `TokensTest` shows it.
