# A folder was put back under a running node

**Found by** an independent tester (a model), who followed a limit that this journal admitted.

**How it showed.** Two running nodes got old copies of their folders, and stayed ready, which says that a disk counts as good again. After one more lost disk, 20 of 20 acknowledged transfers got 404.

**Cause.** The guard against old disks runs only at a start. A running node went on writing to the files that it had open, which no path led to any more.

**Fix.** `Pulse` keeps an empty file in the folders of the log, the edges and the facts, and sets its time each second. Every 50 ms it looks at the inode and the time, and ends the node if either is not its own.
The next start then goes through the guard. A copy by 0.2.0 has no such file, so the log's lock file is stamped too, once, before it is locked.

**What failed.** At first the stores listed the new file as theirs. The respelling of old names deletes what it does not know, and so ended every node, which `OldNamesIT` showed. It is now left out of every listing.
Another tester (a model) then put back only the folder of Ratis inside `log/`, and the nodes stayed ready. The log now keeps such a file among its entries too, while it runs.
Watching the inode's time of change would need no writes, but `chmod -R` or a backup by hard links would then end all nodes, so that was not tried.

**Tests.** `ReplacedFolderIT`, which fails without the fix, and `PulseTest` for nine ways to replace a folder and for what is harmless.

**Cost.** A thread, 80 `stat` calls and three changes of an inode a second.

**Limit.** A node may acknowledge for 50 ms more. It does not notice single files that are replaced, or a `graph/` by 0.2.0 that is laid over its own without `log/`.
