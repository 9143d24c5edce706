# Nodes that joined together got too few shards

**Found by** two independent testers (models), of members and of resizing.

**How it showed.** Three nodes that joined five ended with 20 shards against 24, where the manual promises a difference of one.

**Cause.** One placement moved at most one copy of each of the 60 shards, and 66 had to move. What was left was under the threshold that starts a new evening out.

**Fix.** One placement may move several copies of a shard, once no shard that is at rest will do. The old copies stay until all three that replace them are on disk, as before.

**Test.** `ResizingTest.nodesThatJoinTogetherEndWithEvenShares`, for two to five newcomers. It fails with the old limit.

**Cost.** A shard may have up to six copies while it moves.
