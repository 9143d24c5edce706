# A copy of an archive took its original's progress for its own

**Found by** an independent tester (a model) of backups and restores. `archive COPY --once` ended with status 0 while the first archiver ran. A restore from the copy reached position 1 of 500,004.

**Cause.** A copy has its original's id, and the archiver believed what the ledger had under that id. The cluster also kept its log only for the faster of the two.

**Fix.** The label notes the folder's real path. An archiver takes a new id if the path is another, or if the ledger has more under its id than its own files have. The second rule covers a copy at the same path on another machine, and a folder that was set back.
So it has caught up only when its own files have.

**Tests.** `SeveralArchivesTest`, which also runs an archive and its copy under faults on 12 seeds, and replays each whenever it says that it has caught up. Two of its stories fail without the fix, but those seeds do not.

**Cost.** A folder that was only moved counts as a copy, and the cluster keeps its log for the old id until `--forget`.

**Left.** The path [was not enough](a-copy-of-an-archive-still-broke-its-original.md).
