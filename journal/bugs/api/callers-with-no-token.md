# A caller with no token could end a node, or keep everybody out

**Found by** an independent tester (a model) of clients, on real nodes. The holding of all connections was already in [bounding-clients](../../bounding-clients.md), left open.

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

## Their time was not bounded

**Found by** an independent tester (a model) of the fix above, who asked for `/openapi.json` on 4,000 streams five times a second. Nobody lost a reply, but a bank's median went from 45 to 328 ms.

**Cause.** Strangers are answered on the banks' thread, as fast as they ask.

**Fix.** `Strangers` paces every reply to a request without a good token, whatever its path or status, and the discarding of its body. Replies wait in a fair queue by connection, which holds a flood back through its own limit on streams.
A connection that has had 16 MiB of files gets 503 for more.

| Option | Why not |
| --- | --- |
| Refuse above a rate | A refusal costs the thread nearly as much, and a browser does not ask again for a script. With most calls refused the median was still 163 ms |
| A share for each address | Behind a proxy, all have one |
| Stop reading the connection | A proxy's connection carries banks too |

**Tests.** `StrangersTest`: `aStrangerIsNotServedFilesWithoutEnd`, and the three after it.
The first queue took its clock from the finish of the last reply. On real nodes a health check then waited a whole round, 0.34 s behind 30 connections.

**Cost.** One HTTP thread answers about 2,000 health checks a second, and serves the whole console about ten times a second. A bank that went on sending with a revoked token, on 600 connections, slowed `/metrics` from 0.05 s to 2 s and `/readyz` to 0.19 s, in one run.

## Nor were their handshakes

**Found by** an independent tester (a model) of the fix above, in the code. A developer (a model) measured it on five real nodes, with 500 connections that each sent a TLS hello, hung up and dialled again.

**Cause.** Every accepted connection went at once to the thread that serves the banks. A flood of the two ports between nodes took up to 0.9 cores too, and hardly slowed the bank.

**Tried, and taken out.** `Doorway` let in 2,000 strangers a second on each port. The others waited unread, their addresses took turns, and the address with most waiting lost its oldest first. That eased the slowdown:

| One run each, on a busy machine | No pace | Paced |
| --- | --- | --- |
| Handshakes a second, and the cores that they took | 6,900, 0.9 | 2,000, 0.5 |
| A bank's median without the flood | 37 and 42 ms | 60 and 43 ms |
| With it | 89 and 93 ms | 72 and 58 ms |
| A new connection from another address | 127 ms | 21 ms |
| One from the flood's address | 187 ms | 259 ms |

But another independent tester (a model) connected and hung up 6,000 times a second, with no TLS and no byte sent. Of 100 new connections with a transfer, and 100 with a health check, so many were closed with no answer:

| The flood comes from | No pace | Paced |
| --- | --- | --- |
| The bank's address, as behind a proxy | 0 and 0 | 64 and 63 |
| One other address | 0 and 0 | 0 and 0 |
| 250 other addresses | 0 and 0 | 87 and 88 |
| 60,000 other addresses | 0 and 0 | 100 and 100 |

A connection used up the pace even if it was long closed, or had no handshake to make. And against a flood from many addresses, the one with most waiting was the bank's. We had foreseen only the first row.
Being kept out is worse than being slowed. Pacing in the kernel's backlog would keep banks out too.

**Fix.** `Handshakes` takes each accepted connection to threads of its own, with no pace. Only when its first bytes are decrypted does the connection move to a thread that serves requests.
Vert.x then takes it for a plain connection, and tells HTTP's version from those bytes.

Netty's executor for a handshake's delegated tasks is one switch in Vert.x, so we measured that too. It moves only a fifth of the work. The same flood, twice each, on five nodes that shared six cores of a busy machine:

| | Before | Delegated tasks | Threads of their own |
| --- | --- | --- | --- |
| Handshakes a second | 9,000 and 8,000 | 6,000 and 6,100 | 7,100 and 7,600 |
| Cores that the banks' thread took | 0.91 and 0.83 | 0.57 and 0.54 | 0.05 and 0.05 |
| A bank's median without the flood | 41 and 41 ms | 53 and 49 ms | 42 and 48 ms |
| With it | 78 and 83 ms | 98 and 113 ms | 50 and 53 ms |
| A transfer on a new connection, with it | 209 and 219 ms | 216 and 220 ms | 261 and 264 ms |

Under 6,000 connections a second that sent nothing, from the bank's address and from 60,000 others, none of 155 new connections was cut off.

**Tests.** `HandshakesTest.handshakesTakeNoTurnOfTheThreadThatServesABank` holds that thread and makes 16 handshakes meanwhile. It replaces a test of `Doorway` that asked for a pace.
The others there cover hang-ups during the move, silence after the handshake, and an upgrade.

**Cost.** Up to four more threads, and one move for each connection. A flood still takes their cores, and a new connection waits behind it: nothing in a hello tells a bank from a stranger.

**Not covered.** Closing a connection that has sent some bytes, or any without TLS, and reading a request that is then cancelled, take unpaced time too, and so does a malformed request. `HandshakesTest.malformedRequestsTakeNoTurnOfTheThreadThatServesABank` shows that, marked as a known bug. A token shows only once HTTP is parsed, and Vert.x cannot move a connection to another thread after that. A caller that holds a good token can fill the limit on connections.
