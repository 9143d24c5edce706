# Backups held the sign-in provider's secret

**Found by** a reader (a model) of the documents.

**How it showed.** The secret stood in plain text in a backup's snapshot.

**Cause.** It is part of an event, so it is in the log, the archive, the ledger's state and the stored feed of changes.

**Fix.** From format 5, the node that takes the secret seals it with a key in `cluster.json`, by the JDK's AES key wrap. That needs no nonce, so a resend still equals its first copy.
`init` and a restore make the key, and `upgrade --finish` adds one to an older folder. Nodes take it up while they run.

| Other design | Why not |
| --- | --- |
| A backup leaves it out | An archive has the log's entries byte for byte |
| A key derived from what the hosts share already | Backups hold both the seed of names and the admin token's hash |

**Cost.** A restored cluster needs the secret again. On many machines, an upgraded one needs `cluster.json` copied before a secret is set. What was set in format 4 stays in the history, and must be replaced at the provider.

**Tests.** `SignInIT.aBackupHasTheProviderButNotItsSecret`, on real nodes. In `SignInTest`: `theSecretIsSavedSealedAndReachesTheProviderPlain` and the two after it.
They replace a simulated test of the open bug, which saved its event below the API, where nothing is sealed.
