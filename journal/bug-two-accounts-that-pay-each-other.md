# Payments between two accounts that often pay each other time out other banks

**Found by** an independent tester (a model) of the core. **Open; no fix has been tried.**

**How it shows.** Two accounts have paid each other 200,000 times, and one bank sends 80 more such payments a second. Five nodes ran on six cores of a busy machine, once each:

| The past payments went | That bank's timeouts | Another bank's |
| --- | --- | --- |
| Both ways | 483 of 1,599 | 158 of 1,200 |
| One way | 0 of 1,600 | 0 of 1,200 |

**Cause,** as far as it is traced. Each search lists the pair's own transfers, though no ring can use one: 25,110 units of work in the test. That is under the 65,536 that a search may do beside
the other checks, so only 4 of the searches counted as hard, and nobody was charged for the rest.

**To try.** Charge a sender for the work of searches that end below their allowance. Or let a probe pass over the edges to accounts that its trail holds, which needs an order by far end that runs lack.

**Test.** `HostileShapesTest.thePayersAndPayeesOwnTransfersWithEachOtherAreNotAllRead`, which is expected to fail.
