# A serving node waited for the sixth seat after an outage of the log

**Found by** the simulator, in seed 5 of `ResizingTest`'s random runs, after other changes had moved its timing.

**How it shows.** A node is added to five, and serves. Before it gets the sixth seat, three members restart. When the log is back and the cluster calm, the node refuses transfers: "This node waits until the log has its sixth member".

**Cause.** `SixthSeat` took every loss of touch for [the return of a site](a-site-was-ready-before-its-seat.md). But here the log had been away, and not the node, and no seat had been given up.

**Fix.** A node remembers the log's members with which it was ready. If it finds the same ones when it is in touch again, it does not wait.

**What is left.** It does not remember a smaller set in place of a larger, since a node that still hears the others may see its site lose a seat before it knows that it is away. So one that has been ready with six members waits as before, whatever the reason for five.

**Cost.** One more look at the nodes' statuses for each status that a node makes. Nothing on a transfer's path.

**Test.** That seed, and `SeatCountTest.aNodeThatWasReadyWithFiveSeatsIsReadyAgainAfterAnOutageOfTheLog`.
