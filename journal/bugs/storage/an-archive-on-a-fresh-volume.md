# An archive could not begin on a fresh volume

**Found by** a reviewer (a model) of how libraries and system calls are used. On a volume that root owns and a group may write, `archive` ended with "Operation not permitted". So did `backup`.

**Cause.** Both changed the mode of any empty folder, which only its owner may do. `backup` also took `lost+found` for content.

**Fix.** Such a folder stays as it is, and each file in it is readable only by its owner. Both commands share the code.

**Test.** `BackupFolderTest`. As root it acts as two users, and only then shows this bug. For any other user it checks open folders of their own.

**Cost.** Each write of an archiver first reads the folder's mode.
