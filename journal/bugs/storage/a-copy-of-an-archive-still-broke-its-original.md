# A copy of an archive still broke its original

**Found by** an independent tester (a model) of [the first fix](a-copy-of-an-archive-took-its-originals-progress.md). `archive --once` ran on a copy under the same path, as on another host, while the original's archiver was down. The log was trimmed past the original, whose next run ended with status 1.
A copy under any path did the same if 0.2.0 had written the archive last.

**Cause.** A folder was known only by its path. That stood in the label, which could have it only in format 5, and a label without it passed for the original.

**Fix.** The place also has the inode number and birth time of the lock's file, which copying files does not keep. It stands in a file of its own, which 0.2.0 ignores, so it is noted under format 4 too. Under format 5, a folder without it counts as a copy.

**Considered.** The folder's own inode number, but that is the same for the roots of two volumes. The host's name, but a container may get a new one at each run.

**Tests.** `ArchiveFilesTest` copies a real folder to its own path. `SeveralArchivesTest` copies an archive that has no place.

**Cost.** An archive that this release first runs after `upgrade --finish` gets a new id, and the old one holds the log until `--forget`. So does one whose volume changes its inode numbers.

**Left.** A clone of the whole volume under the same path cannot be told from its original. Under format 4, two folders that only 0.2.0 has written both keep their id, since that format cannot forget one archive alone.
In both cases the slower takes a new id when it next runs, or is refused with status 1 if the log was trimmed past it.
