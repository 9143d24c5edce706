# A caller with no token could end a node, or keep everybody out

**Found by** an independent tester (a model) of clients, on real nodes. The holding of all connections was already in [bounding-clients](bounding-clients.md), left open.

| How it showed | Cause |
| --- | --- |
| 13 HTTP/2 connections that never took their 401s filled a heap of 1 GiB, while the budget saw 3 MiB | A reply was charged for its body alone. The request, its stream and its headers stayed uncounted |
| 4,200 silent connections used up a node's 4,096 files, and it stopped | Vert.x tells of a connection only after its first request, and we counted there |
| Twelve unfinished bodies sent to `/healthz` made health checks answer 503 | All calls without a token shared one holder of the budget, and their bodies were kept |
| Connections that trickle a header, or ask only `/healthz`, could fill the limit | At the limit the newcomer lost |

**Fix.** One rule for both connections and memory: whoever has shown no token makes room for the next, oldest first.

- `Doorway` counts sockets where they are accepted, on all three ports. A connection is a stranger until a request on it has a good token, or a node has said hello.
- `Overflow` holds the requests that no token's share does, with their headers: those without a token, and replies that do not fit their share.
- Calls without a token keep no body and are answered on the connection's thread. Scrapes of `/metrics` that come together share one run.

| Option | Why not |
| --- | --- |
| A deadline for the first request | The caller dials again sooner than any deadline that a slow bank could meet, and a pool that connects ahead would lose its connections for nothing |
| Refuse strangers at their bound | Health checks and a bank's new connection are strangers too |
| Reset the stream, and keep the connection | A client that reads nothing does not take the reset either, so the bytes stay |

**Tests.** `StrangersTest`. `ConnectionsTest.turnsAwayConnectionsPastTheLimit` now holds its one connection with a call that needs the token, since one that has only asked `/healthz` gives way.
On real nodes, the first case held 40 MiB of the budget and failed no transfer, the second left 2,202 files open, and the third got 200 for every call.

**Cost.** Each request's headers are walked once. A stranger's connection can be closed while it is idle, if thousands of newer ones come. We now extend one more of Vert.x's internal classes, its epoll transport.

**Still open.** Memory and files are bounded, but time is not. An independent tester (a model) of this fix asked for `/openapi.json` on 4,000 streams five times a second. Nobody lost a reply, but a bank's median went from 45 to 328 ms.
Before the fix it went to 163 ms, since most of those calls were refused, along with the health checks. A pace for strangers' bytes would also have to let many analysts open the console at once, and is not built.
One that holds a good token can still fill the limit on connections.
