# `bench` missed the first refusals of a run

**Found by** CI, which refused a whole batch of fixes for this one test of 4,072. Its output had only the test's name.

**How it showed.** The seconds of a run added up to 298 or 299 refusals, where the nodes had given 300.
With the test's process on two cores, and stopped for about 150 ms several times a second, 4 runs of 20 failed so.

**Cause.** `Trial` started the sender's thread, and only then read the client's count of refusals as its zero. On a busy machine the first answers came in between.
The same loop asked whether the run had ended after it took a second's counts, so the last answers could be in no second.

**Wrong guess.** We first blamed the test's comparison of two seconds, and had designed a new test. Reproducing the failure showed that the test was right and the program wrong.

**Fix.** The zero is read before the sender starts, and the end before the counts.

**Test.** `BenchCommandTest.aRefusalCountsInTheSecondThatItCameAndItsTransferIsNotInTime`, unchanged. Under the same pauses it passed 60 runs of 60.

**Cost.** A run can list one more second, with no answers in it.
