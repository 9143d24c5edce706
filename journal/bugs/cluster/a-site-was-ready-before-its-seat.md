# A site was ready before the log had its sixth seat again (mended)

**Found by** an earlier round of work, which listed it as a known issue.

**How it shows.** A site returns, and all nodes say that they are ready. For some seconds the log still has five members, so a power cut with one machine dead would make it wait.

**Cause.** The leader offered the seat only to a node that was ready.

**Fix.** `SixthSeat`: the first returning node that could take the seat is not ready until the log has six, and the leader takes that reason for an offer. If no seat is named within 10 s, as under a leader of 0.4.0, it stops waiting.

**Cost.** One node of the site is ready later, by the time that the move takes.

**Test.** `SeatCountTest.aSiteThatReturnsIsNotReadyUntilTheLogHasSixSeats`.
