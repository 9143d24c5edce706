# Imports ended for good at 21,000 files

**Found by** an independent tester (a model) of storage, on five real nodes.

**How it showed.** After about 21,000 files every new one got 413, whatever the retention. The stated limit was over 120,000.

**Cause.** Each file was charged 527 bytes for its own copy of a dialect that nearly all share, and twice for its digest. And nothing was ever forgotten, so the stated limit would have been an end too.

**Fix.** From format 7 a dialect is stored and charged once. At the bound, the sixteenth that was used longest ago is forgotten. Format 6 keeps the old charges, since they decide what its log saves, and its refusal names `upgrade --finish`.

| Other design, none of them built | Why not |
| --- | --- |
| Keep a short hash of each forgotten file, and refuse it | It only moves the end |
| Forget a file with its rows, by the retention | Most clusters have none, and reference data never ages |
| Keep the files in the shards | Right in the long run, but the ledger judges each chunk at its place in the log, and cannot ask a shard |

**Tests.** `ImportedFilesTest`. The tester's script begins 60,000 files, and the next import now succeeds.

**Cost.** A file that is run again after 110,000 later ones counts as new, as one with a changed byte does, and so can bring back a flag that was removed. With the memory full, each checkpoint has about 20 MB of files.
