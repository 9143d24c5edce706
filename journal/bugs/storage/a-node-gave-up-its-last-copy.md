# A node that the log had outrun gave up its data without looking for another copy

**Found by** a reviewer (a model), from the code.

**How it showed,** in a test: a node whose data ended below the trim point gave it up 300 ms after members said so, though no other node had its shard.

**Cause.** A trim proves that three disks held each shard when it was made. `Follower` took that to hold still.

**Fix.** The node keeps its data, says why and stays unready, until each of its shards is whole on a node that is further in the log.

Looking only at the nodes that it hears would have made a new hang: an old ledger does not know the nodes that were added since, and a shard may have moved wholly to those.
So it also fetches a newer ledger, and does not wait for shards that lie on such nodes.

**Tests.** `FollowerTest.keepsItsDataThoughAllHaveTrimmedUntilAnotherNodeHasANewerCopy` fails without the look. `givesUpItsDataWhenItsShardsHaveMovedToNodesThatItDoesNotKnow` covers the hang.
`givesUpItsDataWhenAllHaveTrimmed` now has a node that holds the shard.

**Cost.** Such a node begins to fetch only once a newer copy of each of its shards runs.
