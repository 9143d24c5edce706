# Five small mismatches with libraries and standards

**Found by** a reviewer (a model) who read the code against the sources of its libraries and against the RFCs. None lost a transfer or changed a decision.

| What we assumed | How it showed | Fix | Test |
| --- | --- | --- | --- |
| Every cipher of the TLS library is fit to offer | A node agreed to HTTP/2 over a CBC suite, which RFC 9113 advises against | Netty's own list for HTTP/2 | `HandshakesTest` |
| Nobody sends HEAD | A health check got 405. In HTTP/2 the reply had a body, since Vert.x drops it only in HTTP/1 | It is routed as GET, and we leave the body out | `HeadTest` |
| A failed purge fails its future | Ratis ignores that error, so segments stayed and the member went on | After a purge we delete what is left, and stop if that fails | `RatisLogTest` |
| `Accept` has no weights | `application/xml, application/x-ndjson;q=0.1` got NDJSON, and `application/xml;q=0` got XML | Vert.x's parser reads the weights | `AcceptTest` |
| Version 10 of the pacs.002 is that of CBPR+ | That profile requires agents that our reply does not name | The docs say that the reply is in no scheme's profile | None |

The OpenAPI file also lacked 415 and 500, and 429 for changes of nodes. Any call with a token can get the first two, and any write the third, so each now lists them.
