# Search needed the prefix for a bank whose last token an older release revoked

**Found by** the developer (a model) of [the fix for newer revocations](console-said-untrue-things.md).

**Cause.** Search tries each bank's name before the id. An older release dropped the name with the token, and its log is trimmed. The name survives only inside stored ids, whose index holds digests.
The hub's own ids have colons too: a pacs.008 without ids gives `MsgId:1`, and nothing stored tells that from a bank's id.

**Fix.** The upgrade reads every stored transfer anyway, and notes which shards have an id whose prefix is no bank with a token. While it rewrites its stores, each copy indexes those ids by what follows the colon (`StrayIds`).
The index is one more table of facts, so rebuilds, backups and the retention treat it like the others. Search asks every shard.

A shard lists 16 matches at most, since a million messages can each have a transaction `1`. The answer then says `"complete": false`, and the page asks for the prefix. An empty answer is always exact.

| Other design | Against it |
| --- | --- |
| Tally the prefixes, and try the weightiest 256 | It was the first fix. A bank whose few ids were small numbers lost to 256 larger messages, and search said that nothing had the id |
| Try all prefixes | There is one for each such message |
| Read the old transfers at each search | A large cluster has hundreds of millions |
| Index every id that has a colon | It would write a key for each transfer of every bank, where search can try the bank's name |
| Save the name when the log's replay meets the revocation | It covers only the last seconds before the upgrade |

We first took the second index for too much machinery. Forgetting, fetching and backing it up came to one word in each of four switches.

**Tests.** `StrayIdsTest`; `RespellingTest.aBankWhoseIdsAreThoseOfASmallMessageIsFoundAmongLargerOnesWhereverTheRewriteCrashes`, which has the ids that the tally failed on;
and `OldNamesIT.searchFindsTheTransferOfABankThatTheSecondReleaseRevoked`, on a backup that `fd837d6` wrote. `BackupTest` leaves the new table out of those that its story must fill, since the simulator has no upgrade.

On five real nodes, `fd837d6` stored 27,200 of the hub's own ids with 9,200 prefixes, and two of a bank that it then revoked. Search found both after the upgrade, with two nodes emptied, with two others killed, and after a restore, and neither once a retention had forgotten them.

**Cost.** A cluster with such ids reads those shards' transfers a second time at the upgrade and at a restore, and its nodes start again once. Each id takes a key of 24 bytes. Every search asks each shard one more question: 37 to 70 ms on those nodes, against 28 to 37 under `fd837d6`.
The facts and backups have one more table.
