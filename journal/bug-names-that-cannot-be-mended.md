# Names that are wrongly one or two, and flags that a changed file brings back

**Found by** an independent tester (a model) of files, and in the manual. These are open. Each has a test that is expected to fail. The cures were weighed on paper, and none was built.

| Case | Test | Why it stays |
| --- | --- | --- |
| In a pacs.008, accounts that differ only in clearing system, `Issr` or `SchmeNm` are one | `Pacs008ReaderTest` | An account is its agent, a colon and its number, and files flag it by that name. With more in the name, every such account would lose its flags and transfers, also where nothing clashes. What is stored lacks those parts, so it cannot be renamed |
| An account in two Unicode forms is two | `NamesTest` | Stored accounts would have to be respelt, and the upgrade that does so runs only once, from 0.1.0. Refusing one form would refuse a stored account's payments |
| A padded customer is another | `NamesTest` | Customers' ids compare exactly. One that is stored with its padding would lose its identifiers and other accounts |
| `+44 (0)20…` is not `+44 20…` | `NamesTest` | It is stored as `+44020…`, with no brackets. New rows would no longer meet that, and in Italy such a zero is part of the number |
