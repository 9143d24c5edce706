# A hard search on a helper blocked its token for two seconds

**Found by** the simulator's story of a flood of hard searches, which began to fail after changes that only moved its timing.

**How it showed.** One second after all nodes had restarted, a small ring's closing leg timed out. It had waited 970 ms to be let in, on a node with one transfer in flight.

**Cause.** A token whose transfers are costly may have only a few in flight, and here that was one. A transfer that has timed out stays in flight until its check ends, or proves hard.
But a node knew only of its own hard searches. This transfer had been let in late, so its check went to a helper, and held the token's one place for the full 2 s that are allowed. In the story, two tokens carry all banks' transfers, as a switch's does.

**Our wrong guess** was that the test was at fault, since its other bank shares a token with the flood. With a token of its own the flood is held back so well that the story cannot be staged. So we left the test as it was.

**Fix.** Each node's status already lists the positions of its hard searches, so that nobody takes them over. Admission now reads those too.

**Test.** `HardSearchesTest.floodOfHardSearchesIsNamedAndDelaysNoOtherBankEvenAfterARestart` failed before, and passes.

**Cost.** While some transfer of a node has timed out and is still being checked, the node collects those positions twenty times a second. We did not time that. A status comes four times a second, so the place can still be held for about that long.
