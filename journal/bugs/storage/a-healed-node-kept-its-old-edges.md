# A node that healed kept its old edges in memory for good

After damage a node starts again within its process, and fetches its shards anew. It asked for a collection in between, to give back the memory of the old edges. That freed nothing.
So a node that met damage while it served then held its edges twice, and at full size they do not fit twice. We did not run that case. All three releases register their metrics in the same way.

It showed once cold runs kept their files open: the node had deleted the damaged runs, and still held 72 descriptors of them, so the disk did not get their room back.

Our first guess was that the transport and the log still led to the old start when the collection ran, and we added a later one. The test failed as before.
A dump of the heap then gave the path. The metrics library notes every registry that has had the JVM's metrics in a static set, and a registry's gauges lead to all of a node.

A start now clears its registry when it ends. The later collection stayed, and we did not try the fix without it. `ColdEdgesIT` waits until no such descriptor is left.
