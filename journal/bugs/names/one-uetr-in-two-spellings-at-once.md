# A UETR that came in two spellings at once was saved twice

**Found by** two independent testers (models), of the connectors and of payments.

**How it showed.** A pacs.008 and its resend as JSON, with the UETR in capitals, reached two nodes at one moment. 30 payments got 58 decision rows.

**Cause.** The pacs.008 is saved in small letters and the JSON as it is written, so two shards ruled on them. Only a look-up before the log compared them, and that finds only what is saved.

**Fix.** From format 5, the ledger's `RecentUuids` keeps the spelling of each recent UETR, and of each UUID with capitals. It gives a later copy the first one's spelling, if either came as a UETR. One shard then rules on both, as on any resend.

**Turned down.** Saving every UUID in small letters needs no state. But JSON's ids compare exactly, and a bank whose ids have capitals would no longer find them in the feeds and exports. The look-up would stay too, for imported and older transfers.

**Tests.** `ResendsTest.twoSpellingsThatComeAtOnceAreOnePayment`, which was marked as a known bug, and `RecentUuidsTest`.

**Cost.** Each node unpacks and hashes each such transfer once more, which we did not time. It keeps 10 s of them, up to 524,288: by calculation at most 40 MB of heap, and 8 MB in a checkpoint.

**What is left.** Both copies are saved until an upgrade from 0.2.0 is finished. [A copy that came late](a-late-copy-of-a-uetr.md) needed a second fix.
