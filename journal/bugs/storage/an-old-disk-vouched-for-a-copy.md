# A peer's old disk could vouch for files that were then deleted

**Found by** a reviewer (a model) who read the code. It was confirmed in a unit test, not on real nodes.

**Cause.** A node that needs the room deletes what it has set aside once other nodes report each shard on disk. A peer reports its checkpoint's shards before it has caught up. If that checkpoint is from an old disk
and the log is trimmed beyond it, it is no copy, and the peer learns so only when the log runs.

**Fix.** Only a peer that is ready vouches. It has caught up, and its checkpoint and the log would give back all that it holds.

**Test.** `AsideWatchTest.aPeerThatHasNotCaughtUpVouchesForNothing`.

**Cost.** The files stay until such a peer is ready.
