# A bad sector was not taken for damage

**Found by** a reviewer (a model) who read the code against Linux's and RocksDB's sources, and staged it with a preloaded `pread` that fails with EIO.

**How it showed.** With 512 unreadable bytes in one table file, a node stayed ready and counted as one of three copies. Once the file was due for compaction, it halted
18 times in ten minutes. A run that was cut short inside a block halted the scrub too.

**Cause.** We had assumed that rot comes back as wrong bytes, and took every I/O error for a file out of reach, such as one with the wrong owner. A disk checks its own sectors, and fails the read.

**Fix.** A file that opens but cannot be read is damaged. `StoredFile` makes that distinction for the stores and the log, and `Database` for RocksDB.
A small file that cannot be read counts as empty. Each reader has a cure for that already, so a cache costs only speed, and a vote file costs no log.
The scrub now reads a run's footer too, which only a start did.

| Way to tell | Why not |
| --- | --- |
| Match "Input/output error" | The C library translates that text. It would also miss the errors with which file systems report their own checksums |
| Every I/O error is damage | A wrong owner or a full disk may strike all copies at once, and all would set their files aside |

**Mapped runs.** A run that did not fit in memory was mapped. A bad sector under a mapping is a SIGBUS, which Java throws later as an `InternalError` that names no file.
Catching that would have been a guess. Such a run was already copied a block at a time, so it now reads each block from an open file. That costs a descriptor for each such run, and a system call for each 64 KiB, which we did not measure.

**Tests.** `BadSectorsIT` spoils tables, runs, the checkpoint, segments and the log's small files under a real node. All five kinds ended the node before. `DamagedRunsTest` has the cut runs, the footer and the former mapping.

**What stays.** A member that meets a bad segment while it runs halts once, as for a wrong checksum there, and heals at its next start. A sector that holds a folder or a file's inode fails the opening, and stops the node.
