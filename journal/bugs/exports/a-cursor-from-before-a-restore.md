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

**What stays.** Revoking that token removed it from the ledger, and we found no other trace. Then the backup is like that of a cluster which was never restored, and no default is safe for both.
Refusing all unmarked cursors after the restore of any old backup would give every such reader its whole feed again, though the manual promised that a cursor within the backup stays good.
A cluster that `842b30a7` has already made from such a backup keeps the notes that it got. They are in `cluster.json`, and notes worked out from the running ledger would change the cursors' text whenever a token is revoked.
Either way, the reader that is not told is one that has not called since before both restores.

**A slip in the fix.** The refusal names the cursor from which to read on. For a feed that was empty in the backup it named `0`, which means the oldest item that is kept.
Under a retention, a reader that took the advice would have missed forgotten items with no 410. An independent tester (a model) of this fix read that in the code, and one of the operator's tools showed it on real nodes. It now names `00`.

**A second slip.** That tester backed a restored cluster up with the command of `fd837d6`, which knows no `lineage`. It succeeded. After its restore a good cursor got 400, and a lost one skipped five rows.
A restored cluster now gives its snapshot only to a caller that says `with_lineage=true`. So a job with the old command fails there, and names the cure.

**Tests.** `RestoredFeedsIT`, through two restores on real nodes, and `CursorsTest`. `IdentityIT` restores a backup that `fd837d6` took of a cluster that it had restored.

**Cost.** On a restored cluster, a program that turns cursors into numbers, or gives a position as a cursor, fails until it keeps the text or adds `plain=true`.
