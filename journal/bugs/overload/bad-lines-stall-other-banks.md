# One bank's malformed lines stalled a node's other banks

**Found by** an independent tester (a model) of clients. Eight connections sent 30 kB bodies of 10,000 lines that were no JSON. Another bank's median went from 94 ms to 3,574.

**Cause.** A body of up to 32 KiB was read on the event loop, as "well under a millisecond". But a bad line costs a parser, an exception and 200 bytes of reply, and admission sees only valid transfers.
The workers, which read large bodies and serve reads, had one queue for all callers.

**Fix.** NDJSON of over 100 lines goes to the workers whatever its size. So do all requests of a caller for a second after it has sent several bad rows in one, and it then gets one thread.
Each caller has its own queue there, and none gets every thread.

| Option | Why not |
| --- | --- |
| Only the count of lines | A thousand streams of 100 bad lines each still fill the event loop |
| Refuse a bank for its bad rows | One file in the wrong currency would get its next, valid transfers a 429 |
| Move whoever's request took over a millisecond | A cold or preempted node would move everybody |

**Test.** `WorkersTest`. On real nodes the other bank's median was 38 ms before the flood and 44 ms in it.

**Cost.** One caller's large bodies, such as an import's, have one worker fewer than before: one to three.
