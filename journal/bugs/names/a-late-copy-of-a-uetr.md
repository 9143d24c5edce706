# A late copy of a UETR was saved a second time

**Found by** the developer (a model) of [the first fix](one-uetr-in-two-spellings-at-once.md), by reading.

**How it showed.** In the simulator, a node looked a UETR up, found nothing, and sent it to the log. The network held that batch for 13 s. Meanwhile the bank sent the payment to another node, as JSON in capitals. It got two rows.

**Cause.** The look-up covers the log through one position, and the ledger's `RecentUuids` covers its last 10 s. Nothing checked that the two meet.

**Fix.** From format 5, a batch says at which position its ids were looked up. If the ledger has forgotten an id from after that, the batch counts as empty, like one that its node has given up.
A batch also cites the look-ups of its node's earlier batches that are still out, so that it does not overtake one that is given up. The window's size now decides only how late a batch may be.

**Turned down.** We looked for one mechanism in place of the two, and built neither of these.

| Option | Why not |
| --- | --- |
| Choose a UUID's shard and digest without its letter case | Stored transfers with capitals are on other shards, which their edges name. The look-up would stay for them |
| Claim each UETR through the log, as an account's name is | It needs no window. But every pacs.008 would take a second event, position and fact |

**Tests.** `ResendsTest.aCopyThatIsHeldBackUntilTheLogHasForgottenTheOtherSpellingIsNotSaved`, which failed before, and `RecentUuidsTest` for the bound on ids and for checkpoints.

**Cost.** About ten bytes for each such batch, by calculation. Its other transfers are given up with it, long after their senders had 504.

**What is left.** Until an upgrade from 0.2.0 is finished, the log must apply as 0.2.0 applies it, so two copies that come at once are both saved.
