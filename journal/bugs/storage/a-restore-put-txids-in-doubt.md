# The restore of an upgraded cluster put every `TxId` in doubt

**Found by** an independent tester (a model) of the operator's tools. A cluster of 842b30a7 was upgraded, and then took payments with a UETR and a `TxId`. After a backup and a restore, a pacs.002 with only an `OrgnlTxId` got 404. Before the restore such a message worked.

**Cause.** The restored cluster ran the upgrade again. That took those payments for an earlier release's, which kept no `TxId`, and marked their bank as one whose `TxId`s could mean any payment.

**Fix.** That of [the erased second approvers](a-restore-erased-second-approvers.md): the upgrade runs once, and only over what an earlier release saved.

**Test.** `RespellingTest`.

**Not mended.** A cluster that 0.2.0 restored keeps the mark until those payments are forgotten. Its outcomes need [something else that bears the match out](../../../docs/older-data.md#outcomes-by-txid).

**Cost.** None.
