# A status report did not find a UETR that was saved in mixed case

**Found by** an independent tester (a model). No release had it.

**How it showed.** A transfer came as JSON with its UETR in mixed case. Its pacs.008 found it, and its pacs.002 got 404.

**Cause.** Outcomes looked up three spellings, and not the index of mixed ones that resends use.

**Fix.** They read that index too. A `TxId` still compares exactly, and two saved spellings get 409.

**Test.** `FollowUpsIT.aUetrFindsATransferThatJsonSavedInMixedCaseAndATxIdDoesNot`.

**Cost.** One more round of reads for a request with UETRs.
