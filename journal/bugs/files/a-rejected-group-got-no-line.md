# A rejected group in a pacs.002 got no line

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A report listed a transaction of one message, and rejected a second message whole. `outcomes` printed one line with 200, and exited 0. A transaction with no status beside two groups was `ignored`, and a pain.002 in the same file got no line.

**Cause.** Groups got a line only if the whole report had no transaction. And the reader had a weaker copy of the rule that tells a message from an envelope.

**Fix.** Each group that no transaction belongs to gets a line, and so does a rejected one that none surely belongs to. A transaction whose possible groups differ in status gets 400. Both readers use `OtherElement`.

**Test.** `FollowUpsIT.eachGroupAndEachOtherMessageGetsALine`.

**Cost.** A reply may have more lines than the report has transactions.
