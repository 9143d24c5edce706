# `init` took host names that no node could call

**Found by** an independent tester (a model) of clients.

**How it showed.** With hosts such as `ring_0`, `init` succeeded and the nodes ran, but their handshakes failed and none became ready.

**Cause.** Our own pattern for a host allowed more than Java's URLs and TLS do. Besides the underscore: a hyphen at either end, an empty label, a last dot, and a last label that starts with a digit.

**Fix.** A host must be one that both `URI` and `SNIHostName` take. `init`, `nodes add` and `PUT /v1/nodes/{id}` refuse any other, and say what is allowed. `nodes add` checks its whole list first.

**Test.** `BlueprintTest`, which fails with the old pattern.

**Cost.** None. A cluster that exists is not checked again.
