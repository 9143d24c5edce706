# A client that fell behind sent everything again, and stayed behind

**Found by** runs at full size. Three times one `bench` client on a starved host fell behind by up to a minute. Once it resent 213,000 requests, though nothing was refused.

**Cause.** It is in the Java client, so banks had it too. A lane sent all waiting calls before it read anything, and Netty reads nothing for up to a second while tasks follow one another.
The lane measured each node's silence by the wall clock, so it took its own backlog for frozen nodes. It dropped their connections, made new ones with TLS, and sent every open call again. That was more work, so the next nodes looked frozen too.

**Fix.** A lane sends 256 calls at most between two looks at its connections. Time between two ticks beyond 50 ms counts as no node's silence.

I staged it against 33 stand-in nodes with TLS that answer after 50 ms, on cores that other work kept far overloaded. The old and the new client ran in turns.

| | Old | New |
| --- | --- | --- |
| 2,000 a second, stopped for 450 ms of every 500 for 7 s: calls sent again, in two runs | 608, 571 | 0, 0 |
| The slowest answer that was printed, s | 5.2, 6.4 | 2.2, 5.0 |
| 10,000 a second on about half a core, which neither can carry: calls sent again in 50 s, in one run | 8,510 | 0 |

In the last row the old client had no answer at all for 18 s, and the new one had its first after 10.
**I could not stage a client that stays behind once it has its cores back.** Both recovered within 3 s in the first two rows. So that this is the whole cause at full size is an inference.

**Tests.** Both of `OwnStallTest` fail on the old client.

**Cost.** A client that is held up all the time needs eight ticks to leave a node that is really frozen, however long those take.
