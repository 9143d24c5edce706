# A node that was ready within 200 ms inherited no checks

`RestoringTest` found a check from a backup that waited 2.2 s for its verdict, in a cluster that had been calm for the last second. We suspected the copying of mule filters, which was new.
A trace showed that the first node in the check's line had never begun it.

`Takeover` runs at once what was owed before its node came up. It noted that position only in its sweeps, every 200 ms, so a node that was up before the first sweep noted none, and waited a second.
It now notes the position at every tick. A real node warms up for longer than that, and no answer was wrong.
