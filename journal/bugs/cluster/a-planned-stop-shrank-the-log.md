# A planned stop shrank the log to five (mended)

**Found by** an independent tester (a model) of the log, on real nodes.

**How it shows.** Six members in three sites get SIGTERM in the order of their numbers. One machine then stays dead, and the log waits for it.

**Cause.** The leader took the first site for lost after 0.4 s, and dropped one of its seats. Five seats need all five at a start, unless all were stopped under the same seats.

**Fix.** A node whose last word was that it is stopping keeps its seat, until it is replaced like any node that stays away.

**Cost.** While a whole site is stopped, for up to ten minutes, every commit needs all four other members.

**Test.** `SeatCountTest.aSiteThatIsStoppedInOrderKeepsBothSeats`.
