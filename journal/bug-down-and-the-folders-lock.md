# `down` depends on the folder's lock, and does not hold it (open)

**Found by** an independent tester (a model) of [the fix for two commands on one folder](bug-two-commands-created-one-cluster.md), on real nodes. No data was lost.

| Case | Runs | Cause |
| --- | --- | --- |
| In a read-only folder, `down` exits 1 and the nodes keep running. Once each, a lock that root owned did the same, and a suspended `up` blocked it with no message | 2 of 2 | That fix has `down` open `up.lock` for writing, and wait for it. Before it, `down` stopped them |
| An `up` begun 0.3 s into a `down` starts nothing, waits out `--wait`, and says that the nodes keep running | 2 of 2 | `down` lets go of the lock before it stops the nodes, so `up` finds them running |

**No fix was tried, and neither has a test.** `down` should hold the lock while it stops the nodes, and go on without it if it cannot have it soon. A disk that has turned read-only is just when an operator wants to stop.
