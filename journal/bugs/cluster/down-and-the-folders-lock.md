# `down` depended on the folder's lock, and did not hold it

**Found by** an independent tester (a model) of [the fix for two commands on one folder](two-commands-created-one-cluster.md), on real nodes. No data was lost.

| Case | Runs | Cause |
| --- | --- | --- |
| In a read-only folder, `down` exited 1 and the nodes kept running. Once each, a lock that root owned did the same, and a suspended `up` blocked it with no message | 2 of 2 | That fix had `down` open `up.lock` for writing, and wait for it. Before it, `down` stopped them |
| An `up` begun 0.3 s into a `down` started nothing, waited out `--wait`, and said that the nodes keep running | 2 of 2 | `down` let go of the lock before it stopped the nodes, so `up` found them running |

Our wrong guess was that `down` needs the lock only to see the nodes that an `up` is starting. It also needs it to keep a later `up` waiting.

**Fix.** `down` holds the lock while it stops the nodes. If it cannot open the lock, or has waited 20 s for it, it says so and stops them without.
A disk that has turned read-only is just when an operator wants to stop, and stopping a node never loses data. The 20 s are 5 more than a healthy `up` may hold the lock.
`FolderLockIT` has both cases.
