# Replies that never left

**Problem.** Under 30,000 single requests a second on real machines, a few calls hung until the server's sweep cut their connection 30 s
later. The client also printed many stack traces for `Broken pipe`.

**Finding it.** A steady flood of small requests at a real server with a stand-in node did not show it, nor did one burst of 2 KB replies.
Bursts of random size did, if each reply had two to six lines: 10 of 98 bursts hung. A dump of the server's streams showed a writable
channel, an open window and nothing queued in Netty, while Vert.x held thousands of streams to be unwritable.

We read the cause from that and from the source. Bytes that wait in front of TLS count against the channel, but the event that says it
is full comes in a later task. Gathered writes flush in between. Netty's flow control then sees a writable channel, as it last knew it,
and does not wake the streams that had found it full.

| Option | Outcome |
| --- | --- |
| Gather no writes | Not tried: each reply would cost a system call and a TLS record again |
| A channel that is never full | Not tried: a client that does not read would hold its replies twice, once outside the budget |
| Look at every stream whenever the channel is writable again | 0 of 496 bursts hung. Chosen |

**Three more faults** came to light on the way.

- The client cancelled each call that it moved from a silent node. The server takes 200 cancellations in 30 s for an attack and hangs up,
  which also failed the calls that could not move. Now a moved call is left to finish.
- Vert.x tells every open stream of every write that fails. One broken connection with 4,096 calls held the client's thread for about 15 s.
  Now the streams close at the first error. With connections cut every 400 ms for 16 s, answered calls went from none in that time to about 200,000.
  A probe's reply had no handler for these errors, and Vert.x logs a stack trace for each that has none. We take that for the source of the traces,
  but did not see them locally.
- A client with an even number of threads used only half of them, since Vert.x hands out its threads in turn and a deployment takes two turns.
