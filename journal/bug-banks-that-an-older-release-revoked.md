# Search needs the prefix for a bank whose last token an older release revoked

**Found by** the developer (a model) of [the fix for newer revocations](bug-console-said-untrue-things.md). It is open, and `FormerBanksTest` shows it.

**Cause.** Search tries each bank's name before the id. An older release dropped the name with the token, and its log is trimmed. The name survives only inside stored ids, whose index holds digests.

**Weighed, and not built.** A fix is possible, but each reads every stored transfer once.

| Design | Against it |
| --- | --- |
| Collect the prefixes of all stored ids | The hub's own ids have colons too: a pacs.008 without ids gives `MsgId:1`. Nothing stored tells those from a bank's, so there is a prefix for each such message, and a search would try them all |
| Index each stored id by its part after the colon | It is exact, but is a second index of ids, to be built at the upgrade and to be forgotten, fetched and backed up like the first |
| Save the name when the log's replay meets the revocation | It passes the test, but covers only the last seconds before the upgrade |

Giving the bank a token and revoking it again saves its name for good.
