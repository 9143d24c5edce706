# A backup that no restore could load, and a rebuild that ended healthy nodes

**Found by** two independent testers (models), one of clocks and one of membership, on real processes.

**How it showed.** Under a retention, `backup` ended with 0, and every restore of it ended with "Broken invariant: an edge lies within its run's bounds".
The same message ended two of four healthy nodes while they rebuilt a dead one's shards. Both need a shard of over 32,768 edges.

**Cause.** A shard travels in pages, each from any copy. The loader took its run's bit layout from the first page. Copies erase at different times, so a later
page could hold edges below that layout's least position or time, or above its largest amount.

**Fix.** A page whose edges do not fit ends the run and begins a wider one, and the end of the load merges them (`RunKeeper.Load`). Readers already pass over forgotten
edges, and the next erasure removes them. The backup's bytes are unchanged, so those already taken restore.

| Option | Why not |
| --- | --- |
| Keep a fetch at one copy | Leaves the backups that exist, and a copy may die or erase between two pages |
| Drop edges below the first page's least position | Runs are erased one by one, so a forgotten edge can break the bounds of amount or time too |

**Tests.** `RunEdgeStoreTest.pagesMayComeFromCopiesThatHaveErasedDifferently` failed for all 5 seeds before the fix. In the simulator's `RebuildingTest`,
the rebuild failed for 3 seeds of 3 and the restore for 1 of 3. Both testers' scripts now pass.

**A backup from before the fix,** on real processes, once. Five nodes of `fd837d6` backed up 1,402,000 transfers while a retention took its steps. That release's own restore
ended with the broken invariant. The fixed code restored the same backup onto 5 nodes and onto 7. Each time the totals were the same, and so were 501 of 501 sampled transfers.

**Cost.** A load that meets such a page writes its shard twice. Nothing changes on a transfer's way, in a format or in a message.
