# A timeout that was found twice stopped a node's later releases

**Found by** reading the nodes' logs of a full-size run, in which a machine was lost.

**How it showed.** One node logged "Clean timeouts could not be released" with `Duplicate key` every 3 s, for over two minutes. It still released new timeouts, but none whose objection had ended. Nothing was released wrongly.

**Cause.** A node keeps one range of old rows for each shard that it takes over. If it loses the shard before it is through, and gets it again, the range grows over rows that it had read as new. A disputed timeout among them was then kept twice.
Both copies came into one batch, which failed, and was put back first in line.

**Fix.** A batch is a set.

**Test.** `LateReleasesTest.oneThatIsFoundTwiceIsReleasedOnceItsObjectionHasEnded`, which failed with the same message.
