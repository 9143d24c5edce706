# The restore of an upgraded cluster put every `TxId` in doubt

**Found by** an independent tester (a model) of the operator's tools. A cluster of 842b30a7 was upgraded, and then took payments with a UETR and a `TxId`. After a backup and a restore, a pacs.002 with only an `OrgnlTxId` got 404. Before the restore such a message worked.

**Cause.** The restored cluster ran the upgrade again. That took those payments for an earlier release's, which kept no `TxId`, and marked their bank as one whose `TxId`s could mean any payment.

**Fix.** That of [the erased second approvers](a-restore-erased-second-approvers.md): the upgrade runs once, and only over what an earlier release saved.

**Test.** `RespellingTest`.

**Clusters that 0.2.0 restored** have the false mark in their stores. Each mark has its payment's position, so a second fix reads only those from before format 4. `ResendsTest.aMarkThatARestoreLeftOnALaterPaymentPutsNoTxIdInDoubt` plants such a mark, and failed before. We did not run that on a cluster that 0.2.0 had really restored.

**Cost.** None.
