# Threads for strangers

**Problem.** Replies to callers with no token were paced, but reading their requests was not. Four connections that opened and cancelled HTTP/2 streams took a bank's median from 32 ms to about a second.
[The earlier entry](bugs/api/callers-with-no-token.md) left this open: a token shows only once HTTP is parsed, and Vert.x cannot move a connection after that.

**Choice.** Parse it twice. `Porch` already held a connection for its handshake. It now also looks at the first request with Netty's decoders, and then hands the same bytes to Vert.x, on one of two sets of threads.
That look only chooses a thread, so a mistake in it admits nobody.

| Other design, none of them built | Why not |
| --- | --- |
| Pace the reading of strangers' connections by the time that they take | A bank's new connection is a stranger too, and a pace has kept banks out before. A free first read would let each new connection bring a hundred requests |
| Close a connection at its first cancelled stream | Pipelined requests and other frames cost as much |
| Serve strangers on the handshake's threads | A proxy whose first call is a health check would wait behind every flood of handshakes |

Some HTTP/2 clients, ours among them, send nothing until they have the server's settings. So the porch sends those, and Vert.x sends them again. Our client's first call was `/readyz` with no token, and now has one.

Five nodes on six cores, with no TLS, one transfer at a time for 6 s, three runs each in turn:

| A bank's median | 0.3.0 | With the porch |
| --- | --- | --- |
| Calm | 34, 32, 32 ms | 32, 32, 32 ms |
| In that flood | 889, 1,022, 985 ms | 32, 32, 32 ms |
| Its slowest call in the flood | 1,169, 1,240, 1,232 ms | 83, 83, 92 ms |

**Cost.** Up to four more threads, or eight without TLS, and one move for each plain connection. Each set of threads has half of the memory for requests with no token.

**What stays.** A flood still takes the cores of the strangers' threads. A connection that began with no token stays on those, as a proxy's or an older client's may. It is as exposed as all were before.

**Tests.** In `HandshakesTest`, `malformedRequestsTakeNoTurnOfTheThreadThatServesABank` and `norDoAStrangersCancelledStreams`.
