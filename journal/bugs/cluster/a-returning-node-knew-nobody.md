# A returning node knew nobody

**Found by** an independent tester (a model) of upkeep.

**How it showed.** A node was frozen while all five members of the log were replaced. Once thawed it stayed unready until a restart.

**Cause.** It read `nodes.json` only at its start, so all that it could catch up from had left.

**Fix.** It reads the file every second, with `cluster.json`, and calls the nodes that are new in it.

**Test.** `ResizingIT.aRunningNodeThatHearsNobodyCallsThoseThatItsFolderGains`, which fails without the fix.

**Cost.** A small file is read each second.

**Limit.** The file must have been copied to that host, as the manual asks.
