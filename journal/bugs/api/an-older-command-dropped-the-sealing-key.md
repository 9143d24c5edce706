# `token rotate` of 0.2.0 dropped the sealing key

**Found by** an independent tester (a model) of the latest fixes, on real nodes.

**How it showed.** On an upgraded cluster it exited with 0, and every sign-in then got 503.

**Cause.** With [its new key](backups-hold-the-providers-secret.md), `cluster.json` still named the cluster's first format. 0.2.0 read it, and wrote back what it knew.

**Fix.** A file with a key names format 5. A cluster that is restored in format 4 gets its key only from `upgrade --finish`.

**Cost.** After that, no command of 0.2.0 opens the folder.

**Test.** `ClusterFolderTest.onlySettingsWithASealingKeyAreClosedToTheLastRelease`.
