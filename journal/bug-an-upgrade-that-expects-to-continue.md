# An upgrade to HTTP/2 that expects `100 Continue` hangs (open)

**Found by** an independent tester (a model) of late changes. The manual already named it as a limit. Without TLS, `curl --http2` with 1.3 MB of accounts had no answer in 20 s, three times of three.
The JDK's client with `expectContinue(true)` failed 24 of 24. Nothing is saved. With TLS or HTTP/1.1 the header works, and only a cluster on loopback runs without TLS.

**Cause.** Vert.x answers 101 before our code sees the request. RFC 9110 wants the 100 first.

**Not tried.** A handler between Vert.x's decoder and its upgrade, which drops `Upgrade` from a request with `Expect`. Vert.x builds that part of the pipeline only on a connection's first bytes, and offers no hook there.

**Test.** `ConnectionsTest.saysContinueBeforeItUpgrades`, marked as expected to fail.
