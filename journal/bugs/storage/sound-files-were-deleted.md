# A node deleted sound files on a suspicion

**Found by** a reviewer (a model) who read the code after [three copies had deleted themselves](old-facts-wiped-three-copies.md).

**How it showed.** By reading only. With `facts/` not mounted or under the wrong owner, a start deleted the edges. Without its `checkpoint`, it deleted all runs, and later all facts.
Each is a mistake that an operator can make on every machine at once.

**Cause.** `Files.exists` is false when the look fails. A missing checkpoint looked like a first start. And all damage, like a log that was trimmed past the node, ended in deleting `graph/`.

**Fix.** A look that fails stops the node. The facts' label shows that a checkpoint is missing.
On damage the files move aside (`SetAside`), and go only when they cannot be the last copy (`AsideWatch`). A store that was away finds its other half again (`GraphFiles`).

| Option | Verdict |
| --- | --- |
| Ask the other copies, and then delete | All three would hear "I am whole" |
| Rename `graph/` | One step, but it fails if that is a mount, and it takes a mounted `facts/` along, so that the new facts land on the wrong volume |
| Move the files into a folder inside each store | Chosen. A marker lets the next start end a move that a crash cut short |
| Short of room, always wait for two other copies | Two bad disks that share a shard and are over half full would never heal. So a disk that is nearly full settles for one |

**Tests.** `GraphFilesTest`, `AsideWatchTest`, and `BadDisksTest.aNodeHealsFromAnyHarmToOneKindOfFileAndCanDoWithoutItsFilter`. With the label's check taken out, 10 of the first one's 33 cases fail.

**A wrong guess.** We took RocksDB to call a table corrupt when it may not open it, and added a rule for that. Its test passed without the rule, and with real permissions
RocksDB reported a plain I/O error for each file that it needs. So the rule went again. A missing file still counts as damage, which now destroys nothing.

**Cost.** A node that heals holds its old files beside the new ones, while it has the room. A disk with no block free cannot make the folder, so that node stops until there is room.
