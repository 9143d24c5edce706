# Unicode forms, `(0)` in a phone, and padded customers

**Found by** an independent tester (a model) of files, and in the manual. An `Ë` of one character and one of two made two accounts, which hid a ring and a mule.
`+44 (0)20…` and `+44 20…` did not link their customers, and nor did `C7` in one file and `C7` with padding in another.

**Cause.** Accounts were not composed, a phone lost only its brackets, and customers compare exactly. A cure had been put off, since stored names would lose their history.

**Fix.** Accounts are composed, and the zero goes after the codes of countries where no number starts with one. The rule reads the stored form, `+44020…`, so the upgrade can apply it.
The upgrade's search now runs for every cluster that an earlier release created. Its index has a new format, so a node that was respelt once searches again.
Customers still compare exactly, and a padded one in a CSV file is refused with its cause.

| Option | Why not |
| --- | --- |
| Look up the other Unicode form when an account comes | Where both are stored, one loses its flags. Phones have no such look-up |
| Drop a literal `(0)` in any country | What is stored has no brackets, and `+44 020…` would cease to match it |
| libphonenumber | Stored names would change with its data. The list of codes was written from memory, and leaves out any in doubt |
| Strip a customer's padding | Two ids that compare exactly would become one |

**Test.** `NamesTest`, which also shows for each character that a stored account is respelt as its input is spelt. `OldNamesIT.aClusterOfTheSecondReleaseIsRespeltToo`, `RespellingTest` and `NameCellsTest`.
An expected failure demanded that JSON's padded customer be the same. It is replaced by a test of the refusal, and one that JSON keeps the id exactly.
By hand, five real nodes went from `fd837d6`, and from 0.1.0 by way of it. The ring, the mule and the phone's link were missed before and found afterwards, resends got their rows, and `audit` passed.

**Cost.** An upgrade from `fd837d6` reads all transfers once before the cluster is ready. With a dozen events, search and rewrite took 2 to 6 s; nothing large was upgraded.
It also unlinks the marks for none that this release knows and that one did not. A data set whose customers are all padded alike must be stripped.

**The list of codes was short.** An independent reviewer (a model) found it so: libphonenumber 9.0.46 has 103 codes with a trunk zero, and the list had 54 of them. `+251 (0)11…` did not link.
The rule is now the other way round: the zero goes after any code but those where a number can start with one. `TrunkZeroTest` holds that against the library for each region, and checks that the upgrade respells alike.
The library stays in the tests, so no stored name changes with its data. Dropping the zero everywhere needs no list, but makes one of Bergamo's `+39 035…` and a mobile `+39 35…`.
