# A pause of a busy machine failed the test of the basic sample

**Found by** CI, where five clusters share 22 cores and skip the optimising compiler. A developer (a model) traced it.

**How it showed.** In `SamplesIT`, `T6`, `T7` and `T8` got `review` with `timeout`. The test demanded that all 37 rows be decided in time.

**A wrong guess.** Those three are the sample's first searches for a ring, so we suspected a cost of first use that the [rehearsal](../../warm-up.md) misses.
Three new clusters, on six busy cores and with the quick compiler only, logged each class that they loaded. Each got the sample, and then twice the same rows under other names.

| | The sample | Again | A third time |
| --- | --- | --- | --- |
| From the first decision to the last | 292, 422 and 369 ms | 312, 362 and 411 ms | 314, 360 and 312 ms |
| From that of `T4` to the last of `T5` to `T8` | 53, 64 and 63 ms | 52, 66 and 53 ms | 54, 51 and 56 ms |

None timed out. No node loaded more than 12 classes during the sample, or paused for its collector.

**Cause.** `submit` sends a short file in requests that double, and in all nine runs `T5` to `T8` were decided together. So one pause of about 100 ms, of a node or of the disk, is enough for what CI saw,
and `timeout` is then the promised answer. We could not see which pause it was. The fault was the test's.

**Fix.** The product is unchanged. `SamplesIT` now holds each row's alerts to the expected reasons, which no timeout changes. A payment whose row timed out is made again under a new id
until it is decided in time, and that decision must be the expected one. Fifty timeouts in a row fail the test.

**The same mistake elsewhere.** We read the other tests that use real time, and ran many while their processes were stopped at random.

| Test | What it took for granted | Shown by |
| --- | --- | --- |
| `SeatsTest` | The one member that had trimmed still led when a spare joined | Two failures in two runs with pauses |
| `BadDisksTest.neighbouringGapsAreFilled` | No further election kept its two gaps apart. It is expected to fail, and could then have passed | Reading |
| All that call `LocalCluster.status` | Each node answers within a second | Reading |
| `ChangingListsIT`, `IdentityIT`, `CreationIT`, `StoredChangesIT` | A node refuses no request | Reading |
| `CommandsIT` | An import is killed before it ends, and no writer lags when edges are counted | Reading |
| `LongTrimTest`, `ConnectionsTest` | A file's event has come at once, and the test looks within two seconds | Reading |

**Cost.** `SamplesIT` no longer shows that a new cluster decides its very first transfers in time. Only the timed promise check judges that.
