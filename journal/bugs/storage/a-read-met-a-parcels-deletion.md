# A read that met a parcel's deletion stopped the node

**Found by** a reviewer (a model) who read the code. It was confirmed in a unit test on real files, not on real nodes, and was in no release.

**Cause.** `FolderDisk.read` asked whether a file exists, and then opened it. One thread deletes and rewrites parcels while others read them.
A file that went between the two steps counted as a folder out of reach, which stops the node. The simulator has one thread, and cannot show it.

**Fix.** `read` just opens the file, and takes "no such file" for absence, whoever calls. A parcel that is half rewritten fails its checksum, and counts as absent too.
A lock in `ParcelFiles` would have made readers wait for a sync, and mended only that caller.

**Test.** `ReadBesideDeleteTest` reads beside 1,000 writes, deletions and rewrites. It failed before.

**Cost.** An exception for each read of a missing file.
