# A restore took files that others could have forged

**Found by** a reviewer (a model), by reading.

**Cause.** A plain backup only got a warning, even with `--key`. A key that was replaced because it had leaked stayed good, since older backups need it.

**Fix.** With `--key`, both need `--trust-older`. The check is where a key is looked up, so it covers each block of an archive. Without `--key` a plain backup restores with its warning, since the operator then expects no other.

**Test.** `BackupIT.aWrongKeyOrADamagedOrUnfinishedBackupLeavesNothingBehind`.

**Left.** The plain blocks at the start of an archive that later turned encrypted are still taken.
