# A copy could remember for good that a shard had no confirmation of fraud

**Found by** an independent tester (a model) of clients and connectors, by reading. It was not shown on real nodes: a shard must be dropped in the middle of one read, and later return to the same process.

**Cause.** A node throws away the answers that it read while its shards changed. But `ConfirmedLegs` also remembers how far it has read a shard's confirmations, and a scan that the drop cut short
passed for a whole one. Back on that node, the shard would have given no objection to releasing a leg of confirmed fraud. `ResolvedRuns` remembers in the same way which timeouts it may skip.
The mule check had met this mistake before, and ties what it keeps to the node's holdings.

**Fix.** Both keep their state in a `ShardMemory`, which forgets it all when the holdings change.

**Test.** `StandingsTest.aConfirmationThatWasMissedWhileItsShardLeftIsReadOnItsReturn`.

**Cost.** After a move, the first release and the first list of timeouts read those lists again, in steps, as after a restart.
