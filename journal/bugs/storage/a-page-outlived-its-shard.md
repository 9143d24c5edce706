# A fetched page outlived its shard

**Found by** a review (by a model), as a suspicion. `HoldingsTest` proves it, by giving the shard up between the fetch's last look and its write.

**How it showed.** It was never seen on a cluster. Up to one page of 500 KiB stayed in the store of a node that no longer had the shard, until its next start. Nothing reads such a shard, so no answer was wrong. A page rests as it is written, which makes the window milliseconds or more.

**Cause.** The writer cancels a fetch and drops its shard at once, while another thread stores the pages. Edges were safe, since a load names the shard's epoch.

**Fix.** After each page the fetch looks again. If it has been cancelled, the writer drops the shard once more, unless that has come back meanwhile. A lock would have made the writer, and so all checks, wait for a resting page.
