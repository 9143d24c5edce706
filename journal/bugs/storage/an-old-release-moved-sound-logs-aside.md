# An old release moved sound logs aside

**Found by** a reviewer (a model) who started the old release on upgraded folders, as an automatic rollback would.

**How it showed.** Each node called its log damaged, moved it to `log/damaged`, and only then ended on the checkpoint's format. The new release then found five empty logs, and waited for ever.

**Cause.** The log was inspected before any format was read, and a trim point in a newer layout failed the old checksum.

**The difficulty.** The released builds cannot be changed, so the folder itself must stop them.

| Way | Why not |
| --- | --- |
| A file that names the format | They do not look for it. It serves from 0.2.0 on |
| A higher format in `cluster.json` | Operators copy that file between machines, so an old copy would undo it, and it is not on the data's volume. Only new clusters get it |
| Another name for the log's folder | They would start an empty log beside it, and go on to the stores |

**Fix.** The first thing that each does in a data folder is to open `lock` for writing. So `lock` is now a folder. The message, "Is a directory", is poor, so the file inside is called `needs-ringwatch-0.2.0-or-later`.
A folder of an earlier format whose log is empty also gets back the one in `damaged`. That is at worst an old disk in place of an empty one, and the guard makes both safe.

**Two flaws in the first fix.** A node that an earlier release had left half respelt asked to be started with that release, after it had shut that release out. It now asks first.
And a tester (a model) found that a node beside running nodes of 0.1.0 upgraded its folder, where it should have ended. That release's greeting is a byte shorter than the other two's, and could not be read.

**Shown with the real builds.** 0.1.0 created a cluster, `842b30a7` decided 70 transfers, and `fd837d6` moved all five logs aside. `842b30a7` was then not ready within 30 s. 0.2.0 started with the same 70 rows.
Each of the three builds then ended with status 1, by `up` and on each node. No data file's content or time changed, and 0.2.0 started again and passed `audit`.

**Tests.** `DataFolderTest`, `HalfRespeltIT` and `LogFilesTest`. The old builds themselves are not run by any test.
