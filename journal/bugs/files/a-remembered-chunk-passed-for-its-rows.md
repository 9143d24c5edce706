# An import counted rows as saved because their chunk was

**Found by** independent testers (models) of storage, of the controls, and of earlier leads.

**How it showed.** `import` exited 0 with rows that were neither stored nor reported: after a retention had forgotten the transfers that had their ids,
after second approvals were lifted, and when a taken id stood over two million rows before the file's end.

**Cause.** The cluster remembers a chunk's number, and not which of its rows were void or left out. The loader took that for proof. A node also took a void row whose id nobody had for a harmless repeat.

**Fix.** A row that this run did not save itself is checked against what is stored. Every chunk is sent again, and the node looks up each transfer. One that is not found is reported,
unless the whole file is forgotten, for which the ledger keeps each file's last position from format 5 on. For reference data, a last pass finds the rows that are not in force, and saves or names them.
`generate` still skips early chunks: it stops at its first conflict, so a much later chunk proves that they had none.

**Test.** `RepeatedImportsIT` kills a run, moves the retention or the rules, and repeats it twice at once. No test has a file of over two million rows.

**Cost.** A repeated run looks up every saved transfer, and reads a file of reference data once more. In one run on six cores, three million transfers took 17 s to save and 33 s to check again. A repeated run of a partly forgotten file exits 1, since the cluster cannot tell its forgotten rows from lost ones.
The last pass needs a call that nodes of 0.2.0 lack, so during an upgrade it may fail with their 404.

**Not taken.** One bit for each chunk with a conflict would be cheaper, but would not help a cluster that has lost rows already.
