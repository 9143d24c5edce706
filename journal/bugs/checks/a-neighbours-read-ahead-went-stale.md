# Imported rows left a neighbour's read-ahead stale, and `near_mule` was missed

**Found by** a reviewer (a model) who read the code. It was confirmed in a unit test, not on real nodes, and was in no release.

**How it showed.** A mule paid an account and was cleared. An import then gave that account another customer, and a second mule paid it. A payment to the new customer's other account got no finding.

**Cause.** While a node holds no name, it passes over imported accounts and identifiers without unpacking them. It asked the filters whether they were empty, but for the read-ahead it trusted a flag.
Only the read for a new mule set that flag, and the read for a new neighbour did not. That answer outlived the filter, missed the row, and was used for the second mule.

**Fix.** The flag is gone, and `Filters` asks the read-ahead whether it holds anything. Setting the flag in the second place would have left the same trap for a third.

**Test.** `StaleReadAheadTest`, whose case with a packed row failed before.

**Cost.** A node that has an answer left over unpacks every imported row, as one with a mule does.
