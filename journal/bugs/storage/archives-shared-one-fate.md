# Archives shared one fate

**Found by** independent testers (models): one of backups and restores, and one who followed up a review of the design.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A backup and a new archive both ended with status 0, and the restore was refused for a gap | The ledger held the log after a backup only if it knew no archive, and a dead one counted | Since format 5 it always does. The archiver says whether it continues the backup that is under way |
| `archive_continues_backup` was 1 meanwhile | An archive that ended before the backup counted | It must have reached the backup. `status` speaks of each archive |
| A dead archive passed the bound, and a sound one was outrun | The leader waived the needs of all | It waives only as far as the next need that is within the bound |
| `--forget` ruined an archive whose disk was full | It dropped all, and counted on those that run to return before the next trim | It drops one, by id. An archiver that cannot write repeats its last note, and the ledger keeps when it heard that |

**Considered.** Forgetting all archives that are silent. That would drop one that is stalled, or between two runs of `--once`. So among several the operator has to name one.

**Tests.** `ArchivesTest`, `ForgettingTest` and `SeveralArchivesTest`.

**Cost.** Every backup holds the log for five minutes, within the archives' bound. `--forget` without a name takes 10 s. Format 5 gains a note and two fields.
Under format 4, `--forget` is refused if an archive is to stay.
