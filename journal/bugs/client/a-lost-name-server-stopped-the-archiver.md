# A lost name server stopped the archiver

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A site was lost with the name service. The nodes served on, but the archiver stood still after 30 s. A restore lacked 1,203 of 1,626 positions.

**Cause.** The JDK's `HttpClient` resolves the host for every request. The Java client asked Vert.x's resolver for every new connection. Only the nodes' links used `Addresses`, which keeps the last address.

**Fix.** `NodeUrl` takes the address from `Addresses`, and still checks the certificate against the name. The Java client uses it, and with it `export`, `import` and `submit`. The JDK's client takes no resolver, so the archiver now uses Vert.x too, through `SingleCalls`.
The JDK's cache of stale addresses was not tried, since a request still waits each time that an address expires.

**Tests.** `ChangedAuthorityTest.bothConnectAgainOnceTheNameServerIsLost`, which fails if `NodeUrl` asks the JVM for each request, and `SingleCallsTest`.

**Cost.** Names now go through the JVM's resolver and its cache of 30 s, and one more call goes to the old address after a change. `StatusPoll`, the drivers of export targets and sign-in's link to its provider still resolve for themselves.

`StatusPollTest.nodesAreStillAskedOnceTheNameServerIsLost` shows the first of those three, and is expected to fail. It waits 30 s for that cache.
