# A restore that was unpacked over old data folders never respelt its names

**Found by** an independent tester (a model) of the operator's tools, on five real nodes with TLS.

**How it showed.** A backup of 0.1.0 was restored onto the hosts of an upgraded cluster, whose data folders were not emptied first. All nodes got ready.
80 of 80 payments to mules and closing legs were approved, and 80 of 80 resends got 409.

**Cause.** Unpacking replaced the checkpoint and the stores, but not the file `old-names`, which a restore does not write. It said that the upgrade was done, and named no cluster.

**Fix.** It names its cluster, and another's counts as absent. The other files that can be left over were looked at: the mule filter and the known legs
name their cluster already, runs count only if the checkpoint lists them, and the facts have no write-ahead log that could be replayed.

**Not chosen.** A restore could write that file itself. That would leave the backup's code to know the upgrade's, and each later file of the kind to be remembered there.

**A slip.** The file's new form first kept its old number, which only unreleased commits had written. An independent tester (a model) of this fix saw nodes of such a cluster end with a bare decoding error. The number has risen.

**Test.** `RespellingTest.aNodeSearchesThoughItsFolderSaysThatAnotherClustersUpgradeIsDone`.

**Cost.** None.
