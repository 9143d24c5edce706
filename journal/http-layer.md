# Where a request's time goes, and who runs it

**Problem.** The main job is 30,000 single requests a second, on nodes whose cores the checks need. The same port takes
32 MiB bodies and gives pages of 10,000 alerts, and neither may hold up a single transfer.

**Choice.** A write of up to 32 KiB is parsed and answered on its connection's event loop, with one hop into the node and
one back. Larger bodies and all reads are parsed and written by a few workers. JSON is streamed into a small map of
texts, and the one `EventParser` makes events of JSON, CSV and XML alike.

The routes are our own table of about 80 lines, on Vert.x's core server. Its router tidies a path before matching it, and
`..` is a valid transfer id. That was decided by reasoning, and the router was never measured.

**Measured** with `ApiBench`: two cores, one event loop, a stand-in node, and a load average of 45 to 50 on 32 cores.
Server CPU for each transfer, two runs each:

| | flush for each reply | HTTP/2 flushes gathered |
| --- | --- | --- |
| single JSON, HTTP/2 | 31.1, 28.5 µs (35,000 to 36,000/s) | 20.1, 17.8 µs (55,000 to 56,000/s) |
| single JSON, HTTP/1.1 | 41.6, 45.5 µs | 40.6, 28.9 µs |
| single pacs.008, HTTP/1.1 | 43.0, 46.7 µs | 44.7, 40.8 µs |
| NDJSON of 100 | 4.8, 4.6 µs | 3.5, 3.6 µs |

The change (0959654) touches only HTTP/2 connections, so the other rows show the noise: up to a third. The gain in the
first row is only a little larger, but it has a plain cause. Vert.x flushes after every reply that is written outside a
read, and every decision is, because it arrives from another thread. Netty's `FlushConsolidationHandler` lets the replies
of one batch share a write. Adding it takes one internal class of Vert.x, `ConnectionBase`.

**Wrong guess.** We expected parsing to matter, and XML to be the hard part. The NDJSON row bounds parsing, normalising and
writing at under 5 µs. The rest of a single request is the socket and the HTTP codec, so a pacs.008 through Woodstox runs
at 73 percent or more of the rate of JSON with no tuning. No method had over 5 percent of the profile, so the regular
expression for times stayed.

**Not done.** HTTP/1.1 pays a read and a write for each transfer, and nothing in our code can share those. Clients at high
rates should use HTTP/2, as `bench` and `submit` do.

## Turns, and refusals that are not parsed

**Roofline.** A request over HTTP/2 needs about 4 µs of parsing and writing, as the NDJSON row shows, and about 14 in Netty's and Vert.x's
codec. A wake-up with its poll, read and write costs more than both, and finds the caches cold. So the floor with this server is about
18 µs, reached only when many requests share a turn.

**Wrong guess.** We had blamed the token's hash, the budget's lock, the map of fields and the futures. In a profile of the event loops at
5,000 a second, none of them had over 1 percent by itself, and no method had 2. So the hash, the map and the futures stayed.

**Choice.** After a turn with small writes, a loop rests until 2 ms after that turn began. Nothing wakes it meanwhile, so requests and
replies gather by themselves, with no queue of ours. It adds about a millisecond each way, and its gain has not been timed by itself. There is one loop for eight cores, where it
was one for two, so that turns are fuller. The budget has atomic counters in place of its lock. A sender that would be refused gets a
stored reply before its body is parsed, on the connection's thread.

**Cancelled streams** are no longer limited. Netty's limit guards servers that free a stream's place when it is cancelled, while its work goes
on. Here the request keeps its memory in the budget until it is answered, so cancelling gains a client nothing.
