# A confirmation weighed only 10,000 of a case's transfers and accounts

**Found by** the project, which listed it as a known issue.

**How it showed.** A note on a later transfer of a very large case stopped no confirmation. A false alarm closed only the alerts that it had weighed.

**Cause.** A closing scanned the case from its start each time, and named every item in its precondition.

**Fix.** [One search for warnings](../../a-warning-finds-what-it-protects.md) has no such edge.

**Test.** `UnseenNotesIT.closingsWeighAllOfAVeryLargeCase`. It replaces the test that a false alarm leaves the rest open.

**Cost.** A node's first read of a case goes through all of it.
