# A node that reached no copy of some shard stayed ready, and showed no alert

**Found by** an independent tester (a model) who checked a record against the promises. A follower that reached only the leader answered `/readyz` with 200, while its feeds hung for 8 s and gave 503.

**Cause.** Readiness asked only whether the log was in touch. A page of a feed needs every shard.

**Fix.** `/readyz` and `/v1/status` say no while the node hears no copy of some shard and a node that it hears does. If none does, all stay ready, since a balancer would have nowhere to go.

My first form changed the one status that the simulator's banks steer by too. A story then failed that demands that such a node still decides what is sent to it. It does, so the clients' view is now a method of its own, and the story is unchanged.
Relaying reads through another node was the other option. It would be a new path for every kind of read.

**Test.** `OutOfReachTest`. On real nodes `/readyz` gave 503 in all 72 calls during three cuts.

**Cost.** Balancers and the Java client leave a node that could still have decided transfers.
