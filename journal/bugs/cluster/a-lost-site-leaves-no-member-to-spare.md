# A lost site leaves no member to spare (mended)

**Found by** a run at full size on busy hosts. A developer (a model) gave it a seeded story.

**How it shows.** Six simulated nodes in three sites get 300 transfers a second, and two of them often pause for 40 to 90 ms. Nothing times out. Once the leader's site is cut off, up to a quarter do in a second.
On four seeds the last timeout came 1 to 10 s after the cut. Without those pauses, twelve seeds were normal within 0.3 s.

**Cause.** Every commit needs all three members that are left, until [a fourth is seated](../../a-fourth-seat.md) after 5 s.

**Tried.** Lending the seat after 1 s ended the timeouts 1 to 4 s after the cut. That still misses the promised 2 s, since a new leader first listens for two rounds. It would also move a seat at every short cut, so it was not kept.
Only more members at all times would leave one to spare.

**Fix.** [Six seats](../../six-seats.md), of which the absent site gives one up after a second.

**Test.** `BusyHostsTest.busyHostsAreNormalTwoSecondsAfterTheLeadersSiteIsLost`.
