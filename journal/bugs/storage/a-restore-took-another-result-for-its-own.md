# A restore took another result for its own

**Found by** an independent tester (a model) of backups and restores. In each case the command ended with status 0.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A second `up --restore` with a longer archive replayed nothing | It compared only whether an archive was given | It surveys the archive, and refuses if that has more events, decisions or alerts |
| `restore` said "has its data already" of nodes that had been started empty, and the cluster never got ready | Any checkpoint passed for a finished restore | The checkpoint must be this node's, and hold its shards. Else the node is restored anew, or refused if that would erase newer events |
| The printed tokens were the backup's, not those at the archive's end | It read the wrong ledger | It reads the survey's |

Looking for the same mistake found a fourth. Two backups that began in one empty folder wrote over each other's files. Now each creates its files exclusively before it writes, and the manifest is read back.

**Tests.** `RestoreCommandsTest`, which also interrupts a restore, repeats it and runs two at once, and `BackupFolderTest`.

**Considered.** A node could refuse to start beside an unfinished restore. But one such node heals itself from the other copies, and that would end.

**Cost.** A repeated `up --restore --archive` reads the archive once more. Plain `up` does not.
