# An old cluster's `nodes.json` locked a restored node out

**Found by** an independent tester (a model) of disks and recovery, on real nodes, in the [fix that refuses a removed node's certificate](../api/every-host-got-every-key.md).

**How it showed.** A cluster that had once removed node 2 was restored onto its old hosts. They refused the new node 2, and no node got ready.

**Cause.** `nodes.json` named no cluster, and `init` writes none that would replace it.

**Fix.** It names its cluster, and another's is ignored. One from an earlier release still lists the members, but shuts nobody out.

An independent tester (a model) of the operator's tools then restored onto hosts that had an earlier release's file, and node 2 again did not start.
A file that names no cluster is now ignored too, unless an earlier release created this cluster.

**Tests.** The three about rosters in `ClusterFolderTest`.

**Cost.** After an upgrade, a node with an empty disk learns of earlier removals only from the log, until a `nodes` command has renewed the file.
