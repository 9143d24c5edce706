# Founding once, under read-only settings

## The problem

A node deletes its founding marker once it holds a committed entry. Among read-only settings it cannot, so [we had let that marker lapse after a day](hardened-hosts.md#read-only-settings). Within that day, [emptied nodes began a new history](bugs/cluster/emptied-nodes-began-a-new-history.md).

Five nodes with the same settings and empty disks are in exactly the state of their first start. No rule can let one start go on and stop the other. So the first start needs an act that no later start repeats.

## Options

| Option | Verdict |
| --- | --- |
| A shorter time than a day | Still a clock, and a slow first start would fail |
| A flag or a variable for the first start | It stays in the pod's description |
| A marker that is put into the volume beforehand | Whatever prepares the volume makes it again for the next one |
| `status` founds a waiting cluster, so that the recipe stays as it was | A command that only looks would then begin a new history |
| A new command and call, as CockroachDB has | One step for all nodes, but a new route that must work before the log does |
| **A file that is made in the data folder while the node runs** | Chosen. A start deletes one that is already there, and it is lost with the disk. It replaces the code for the clock |

**Cost.** The first start under read-only settings takes one more command on each host. Until then the nodes wait, and their logs name the step.

## Markers that are put back

An operator can still send `founding/` to a machine that replaces a lost one. The guard used to believe every marker. Now an empty folder counts as a lost disk, marker or not, once any node in reach shows that an entry was committed.
A node's landmark shows that, and so does a log with more entries than terms, since a leader writes its second entry only after its first is committed.
Founding is not held up: by the first commit three of the five hold entries, and two empty disks are allowed.

If every node is emptied and is also given a writable marker anew, nothing is left that could tell. The manual has the operator delete the markers from the cluster's folder.
