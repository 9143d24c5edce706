# Search needed the prefix for a bank whose last token an older release revoked

**Found by** the developer (a model) of [the fix for newer revocations](bug-console-said-untrue-things.md).

**Cause.** Search tries each bank's name before the id. An older release dropped the name with the token, and its log is trimmed. The name survives only inside stored ids, whose index holds digests.

**Fix.** The upgrade reads every stored transfer anyway, and now tallies the prefixes of their ids (`IdPrefixes`). They travel with each shard's listing, so every node gets them, a new or emptied one too. Search tries the weightiest 256.

The hub's own ids have colons too: a pacs.008 without ids gives `MsgId:1`, and nothing stored tells that from a bank's id. So an id that could be a transaction's number weighs 1, and any other outweighs a whole message.

| Other design | Against it |
| --- | --- |
| Try all prefixes | There is one for each such message |
| Index each stored id by its part after the colon | It is exact, but is a second index of ids, to be built at the upgrade and to be forgotten, fetched and backed up like the first. Not tried |
| Save the name when the log's replay meets the revocation | It covers only the last seconds before the upgrade |

**Tests.** `OldNamesIT.searchFindsTheTransferOfABankThatTheSecondReleaseRevoked`, on a backup that `fd837d6` wrote, and `IdPrefixesTest`. The first replaces a story in the simulator, whose bank had no transfer to find.

**What stays.** A bank is left out if 256 prefixes outweigh it, or 96 on each of its shards. That takes a bank whose few ids are all numbers up to 10,000 among larger messages, or a hub whose own ids have hundreds of prefixes.
`IdPrefixesTest` shows it, as a known bug. Giving the bank a token and revoking it again saves its name for good.

**Cost.** A match of each id with a colon during the upgrade. On an upgraded cluster, up to 256 more look-ups for a search, which may also list the hub's own `X:T1` for `T1`.
