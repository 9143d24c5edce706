# Backups hold the sign-in provider's secret

**This is open.** A reader (a model) of the documents found it. The secret is part of an event, so it is in the log, the archive, the ledger's state and the stored feed of changes. A public client has no secret.

Neither of these cures was built:

| Design | What stands in its way |
| --- | --- |
| A backup leaves it out | An archive has the log's entries byte for byte, and would still hold it. Stored changes would have to be rewritten on the way |
| It is sealed with a key in `cluster.json` | The best. But existing clusters have no such key, and every host would need it at once. A restore would need the secret again |

**Test.** `SessionsTest.aBackupHasNoSecretOfTheProvider`, marked as a known bug.
