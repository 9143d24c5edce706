# A clone of an archive's volume

**Problem.** A clone of the volume has the path and inodes of its original. If it ran while the original was stopped, it reported under the same id, and the log was trimmed past the original.
[An earlier fix](bugs/storage/two-clones-of-an-archive-shared-an-id.md) concluded that no rule can tell this from a restart. That is true, but the cluster need not tell. It can keep the log for both readings.

| Option | Cures | Costs |
| --- | --- | --- |
| A new id whenever the machine or device changes | Nearly all clones | Each reboot leaves a dead archive, which raises alerts and takes one of four places |
| At every start, hold the log where the archive stood, up to the bound | All clones | With `--once` in a timer, the log always stands at its bound of up to 16 GiB, and a member reads all of its log at a start. An upgrade restarts the archiver just when it restarts the nodes |
| **Hold it only after a reboot or a change of device** | All but a clone that takes the very device of its original within one boot | One such hold for each reboot |

These were weighed on paper. Only the last was built.

The archive keeps its id, and the ledger notes a *fork*: the id and the index. If the original returns, it sees that more was reported than it has, takes a new id as before, and finds its entries still there.
A fork ends silently at the bound. It also gives way to `nodes remove`, which would otherwise wait days for the parcels of an archive that may not exist.

The mount's id would also tell a remount, but the kernel reuses it, and a sandboxed service gets a new one at each start.
