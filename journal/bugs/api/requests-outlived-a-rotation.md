# `token rotate` ended no request of the old token

**Found by** a reader (a model) of the cure for requests that outlived a restore.

**How it showed.** By reading: what a leaked `admin.token` had asked for could still be approved after its rotation.

**Cause.** That token is not in the log, so that it works while the log is down. The ledger never heard of a rotation.

**Fix.** From format 5, each change names the folder's token that its node honours. The ledger notes it on that token's requests, and ends those of another before it judges the change, so no approval can pass one. A node that gets a new token sends an empty change if such a request waits.
A call from `token rotate` was considered and dropped: the command must work while the cluster is down.

**Cost.** About 17 bytes for each batch of changes. While nodes differ in the token, they end each other's requests of it.

**Later.** [An event for the rotation](the-feed-lacked-operations.md) replaced the empty change, and covers a rotation before `upgrade --finish`.

**Test.** `SecondApprovalsTest.aRotationEndsTheRequestsOfTheOldFolderTokenAndNoOthers`.
