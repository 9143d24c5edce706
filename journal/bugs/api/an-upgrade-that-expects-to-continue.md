# An upgrade to HTTP/2 with a body hung

**Found by** an independent tester (a model) of late changes. Without TLS, `curl --http2` with 1.3 MB of accounts had no answer in 20 s, three times of three.
The JDK's client with `expectContinue(true)` failed 24 of 24. Nothing was saved. Only a cluster on loopback runs without TLS.

**Cause.** Vert.x answers 101 as soon as it has the headers, before our code sees the request. RFC 9110 wants a 100 first. We took `Expect` for the whole cause, but curl also hung on 11 MB without it, with the 101 as its last answer.

**Fix.** `Upgrades` drops `Upgrade` from a request that has a body or expects to continue, which is then answered in HTTP/1.1. Vert.x builds that part of the pipeline only on a connection's first bytes and has no hook there, so a handler waits for those bytes and then puts the screen in.

| Option | Why not |
| --- | --- |
| Drop it only with `Expect` | It leaves the large body |
| Turn off HTTP/2 without TLS | Vert.x has one switch for the upgrade and for prior knowledge, which our own client uses |

**Tests.** `ConnectionsTest.saysContinueBeforeItUpgrades` and `upgradesOnlyARequestWithoutABody`. On real nodes, curl and the JDK's client each sent 130 bytes to 61 MB, with and without `Expect` and a good token.

**Cost.** Without TLS, a connection whose first request has a body stays on HTTP/1.1, unless its client speaks HTTP/2 from the start. We name two more of Vert.x's internal classes.
