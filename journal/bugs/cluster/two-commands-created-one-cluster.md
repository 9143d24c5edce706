# Two commands created one cluster, and it refused its own admin token

**Found by** an independent tester (a model) of the operator's tools, in two of three tries with two `up` commands at once on a new folder.

**How it showed.** The nodes ran, `admin.token` got 401, and `up` waited out its ten minutes. Once, a `down` beside an `up` that was starting nodes reported success and left one running.

**Cause.** Only the starting of nodes was under the folder's lock. Both commands found the folder empty, and one's token was left beside the other's settings.

**Fix.** The lock belongs to `ClusterFolder`, and every creation takes it: `up`, `init` and a restore. The second command is told that the folder already holds a cluster. `down` waits for the lock too.
A restore takes it only once the backup is verified, since a damaged backup must leave no folder behind.

**Test.** `FolderLockIT`, which holds the lock as the first command would.

**Cost.** `down` can wait for as long as an `up` takes to launch its nodes, 15 s at the most unless it is suspended. That brought [bugs of its own](down-and-the-folders-lock.md). The second `up` fails, and must be run again to wait for the nodes.
