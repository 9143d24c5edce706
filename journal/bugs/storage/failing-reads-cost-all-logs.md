# Reads that failed for a while cost all members their logs (mended)

**Found by** an independent tester (a model), by reading.

**How it shows.** Storage that the members share fails its reads while they start. Each takes its log for damaged and sets it aside. When the reads work again all logs are empty, and the cluster waits until someone moves the folders back.

**Cause.** A member gave its log up at once for damage in the open segment. For a closed one it did so when all others lacked that too. Neither asked whether the log could go on without it.

**Fix.** A member that cannot be mended now [answers as an empty disk](../cluster/a-rotten-segment-made-six-wait.md), so giving up early gains nothing. It keeps its files until a majority runs without it, and reads them again each second meanwhile.

**Cost.** None while the others run.

**Tests.** The log's `BadDisksTest.damageThatStrikesAllAndThenPassesCostsNoLog`. `LogFilesTest.aLogThatWasSetAsideIsKeptUntilItsReplacementIsWhole` had a lone member set its log aside. It now has the others run and send no entries.

On five whole nodes whose reads of the log failed for the first 25 s of a start, service came back with every row, and no log was set aside.
