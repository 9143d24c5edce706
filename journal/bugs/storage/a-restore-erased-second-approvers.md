# The restore of an upgraded cluster erased second approvers

**Found by** an independent tester (a model) of backups and restores. A cluster of 842b30a7 was upgraded. Ana cleared a mule and Ben approved. After a backup and a restore, the action had no `approved_by`.

**Cause.** Three mistakes met. The restored cluster ran the upgrade again. That respelt all events, also those saved after the first upgrade. And it copied an action with a short constructor, which left the newer fields blank.

**Fix.** `Action.on` copies with the full constructor. The search lists only what an earlier release saved. A node that starts from a backup of format 4 or later notes the upgrade as done, since only upgraded copies give pages for a backup.

**Tests.** Three in `RespellingTest`, one for each mistake. `StoredClusterIT` restores a second generation of each stored release. Its first version failed, since it forgot that a backup takes a position.

**Considered.** A mark in the ledger that the upgrade is done. It needs a new format, and would not help the backups that exist. Setting `currentNamesOnly` would be wrong: it also turns off the look-up of accounts that were stored without their banks.

**Not mended.** An action that has lost the field does not get it back. The feed of changes and the backup still have it.

**Cost.** None. Such a restore no longer reads all its transfers a second time.
