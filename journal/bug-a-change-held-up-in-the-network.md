# A change that the network held up undid a newer one, though its sender did as the manual said

**Found by** an independent tester (a model) of changes that get no answer, with a client's link down for 10 s.

**How it showed.** The client timed out, closed its connection, waited 6 s and sent the opposite change to another node. When the link came back, the first change
was saved: 10 of 10 newer mule flags were removed, and a short retention landed above its correction and forgot 60 of 60 transfers.

**Cause.** After a plain close the kernel goes on sending. A change's life begins when its node reads it, and the close arrives too late to stop it.

**Fix, in part.** The Java client, and so every command, closes with a reset, which drops what is unsent. The manual now tells other clients to do so.
The tester's script with that one change to its client lost 0 of 10 flags, in one run. The Java client itself was not run over a broken link.

**What stays.** A client that closes plainly, a proxy, and a Java client that stays open can still deliver a change that was given up. A node cannot tell
a request's age, so a cure needs a bound that the sender puts in each request. That was not built. An action with `seen` is safe.

**Tests.** `DoubtTest.closingTheClientResetsItsConnections`, and what stays as a known bug in `HangUpTest`.

**Cost.** A node or proxy sees a reset where it saw a close. Nothing changes while a connection is open.
