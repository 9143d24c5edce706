# A disk read moved a cold hub's scan under another thread

**Found by** a review of the design (a model), and shown by an independent tester (a model). Flagging a hub with cold edges made questions throw. By the code, a neighbour could also be left out of its sketch.

**Cause.** A read that may not wait hands its fetches to a disk loop. One of them also moved the reader's window, outside the lock of the scan that all nodes' questions share.

**Fix.** A fetch touches nothing that its reader keeps. The reader takes the blocks only after it has waited for them itself.

**Tests.** `ColdRunsTest.aFetchThatIsMadeLateDoesNotMoveThePassThatWasRefusedIt` and `aPassGivesEveryEdgeWhileAnotherThreadFetchesWhatItWasRefused`. The tester's case had no failure in 414 rounds of flags.

**Wrong guess.** My first test passed on the old code too. I blamed the width of the race, but it began to fail only once the store had memory for its summaries.

**Cost.** A refused step of a long scan may read its first blocks twice.
