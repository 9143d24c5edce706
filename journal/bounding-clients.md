# Bounding what clients can make a node hold

**Problem.** A limit on each body bounds nothing when there are 20,000 connections. One bank's flood must not starve the
others, and an analyst's script that stops reading a feed must not stop transfers sent with the same token.

| Option | Why not |
| --- | --- |
| A count of requests in flight | Requests range from 100 bytes to 32 MiB |
| One pool of bytes, first come first served | One sender takes all of it |
| A fixed share for each name | With 40 banks, a share is smaller than one allowed body |
| Charging `Content-Length` up front | A few clients that send only headers would fill the pool |

These were set aside by reasoning. None was built.

**Choice.** One pool, charged as bytes arrive, with the rule that switches use for shared buffers: nobody may hold more than
is then left free. One sender alone gets half, and a newcomer always finds room. A name counts as three holders: small
writes, large writes and reads. A reply to a write is always kept, since the write has happened. A reply to a read that
does not fit becomes a 503.

A sweep on each event loop closes a connection whose client has kept a request waiting for 30 s, which spares each
request a timer. It closes the socket below Vert.x, whose own close waits for pending writes.

A refused body is read and thrown away instead of cut off, because clients that send everything before they read would
otherwise see a reset and not the 413.

**Left open.** A client that trickles the headers of one request holds a connection and 8 KiB for as long as it keeps
trickling. The limit on connections is shared, not one for each sender, since a connection has no token.

**What the limits missed.** 10,000 rows and 32 MiB were each harmless to the server, and the tests against a stand-in node
passed. On a real cluster, 10,000 addresses of 500 two-byte letters became one log entry of 10 MB, and the leader stopped on
its limit of 4 MiB. Reference rows are now saved in parts of about 1 MiB, one after another.
