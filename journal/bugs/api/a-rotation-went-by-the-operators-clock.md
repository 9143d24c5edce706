# A rotation went by the operator's clock

**Found by** an independent tester (a model) of the latest fixes, on real nodes.

**How it showed.** After `token rotate` on a machine an hour ahead, the new token's requests got 409. With one behind, or with the command of 0.2.0, the old token's request was approved in format 4.

**Cause.** [The fix for rotations](the-feed-lacked-operations.md) compared the log's times with the one that the command wrote.

**Fix.** A running node dates a rotation by the cluster's time at which it sees the new token. The written time counts only at a start, and never as later than that start. From format 5, approvals go by the ledger alone.

**Later.** That [was not enough in format 4](a-rotation-is-dated-by-each-node.md). The time now serves only the feed of changes.

**Test.** `OperationsTest.aRotationEndsJustTheOldTokensRequestsWhateverTimeItsCommandWrote`.
