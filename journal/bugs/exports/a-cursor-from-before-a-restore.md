# A feed's cursor from before a restore skipped items

**Found by** an independent tester (a model) of clients and connectors, from the code.

**How it showed.** On five real nodes. A reader had come one transfer beyond a backup. The restored cluster decided two more, and then
answered that reader's cursor with 200 and only the second. All feeds are paged alike.

**Cause.** A cursor was only a number, and a restore gives the numbers beyond its backup to other items. It was refused only while it lay beyond the feed's end.

**Fix.** A restore notes in `cluster.json` where the backup's rows, alerts and positions ended. A cursor above that has the restored cluster's
mark, so each item has one text, the same on every cluster that holds it. Any other text gets 400. A backup carries these notes on in the file `lineage`,
whose digest follows the shards' in the manifest. A cluster that was never restored has the cursors and backups that it had.

The exporters, `audit`, `bench` and the console's count of resolutions work their cursors out, and ask for `plain=true`. Stored bookmarks stay numbers,
and the exporters' fingerprints guard them as before.

**Not chosen.** Neither was built.

| Way | Why not |
| --- | --- |
| Note only the last restore | After a second one, a cursor that was lost in the first lies below the second backup's end, and passes |
| A fingerprint of the last item in every cursor | Cursors that readers hold have none. Cases and resolutions have no item at their cursor, and a retention forgets it |

**What we first called incurable.** A cluster that an earlier release restored has given out plain numbers beyond its backup. A reader with `812` from
before that restore and one with `812` from after it send the same request, and only one of them may be refused. Nor did that release note where the backup ended.
But refusing both is safe. Such a cluster now counts its backup as empty, so it marks every cursor and refuses all unmarked ones. Its readers start over once,
and the exporters, which have fingerprints, do not. That took three lines and no new mechanism.

**What we called incurable next.** We believed that an earlier release's backup of such a cluster does not say that it was restored. It does: every release's restore adds the old admin token to the ledger, under the name `admin`.
If an earlier release's backup has more of those than notes, a restore now puts a note of an empty backup before the others, and so refuses all unmarked cursors. If an operator gave an admin token that name, readers start over once for nothing.

**A cluster that `842b30a7` restored** has notes, but that release did not look for an earlier restore. We had thought of working the missing note out from the tokens, which would change the cursors' text whenever one is revoked.
Assuming the earlier restore needs no token. Such a cluster now refuses all unmarked cursors. That costs little, since every reader that has had an item since the restore holds a marked one.

**What stays.** If the old admin token was revoked before the backup, nothing is left of the first restore. We read what those restores wrote again: the log's index and term, the senders and the placement begin afresh, as in any new cluster, and all else is copied.

We built the refusal, in "restore: refuse every unmarked cursor after an earlier release's backup", and took it back. With it, all five stored backups in `StoredClusterIT` answered with other cursors than their releases had,
so every reader of every old backup would get its whole feed again. The manual of `842b30a7` says that a cursor within the backup stays good.
The only reader that it saves has not called since before both restores, and has left out a step: the manual of `fd837d6` says that a reader must go back after a restore.
No default is safe for both, and we keep the promise to the one that followed its manual. The manual states this limit, with what an operator can do.

**A slip in the fix.** The refusal names the cursor from which to read on. For a feed that was empty in the backup it named `0`, which means the oldest item that is kept.
Under a retention, a reader that took the advice would have missed forgotten items with no 410. An independent tester (a model) of this fix read that in the code, and one of the operator's tools showed it on real nodes. It now names `00`.

**A second slip.** That tester backed a restored cluster up with the command of `fd837d6`, which knows no `lineage`. It succeeded. After its restore a good cursor got 400, and a lost one skipped five rows.
A restored cluster now gives its snapshot only to a caller that says `with_lineage=true`. So a job with the old command fails there, and names the cure.

**Tests.** `RestoredFeedsIT`, through two restores on real nodes, and `CursorsTest`. `IdentityIT` restores a backup that `fd837d6` took of a cluster that it had restored.

**Cost.** On a restored cluster, a program that turns cursors into numbers, or gives a position as a cursor, fails until it keeps the text or adds `plain=true`.
