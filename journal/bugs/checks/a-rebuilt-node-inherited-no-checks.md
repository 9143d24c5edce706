# A node that got ready quickly inherited no checks

Checks from before a node came up are taken over at once, since after a restore they have no owner. The node noted how far those reach only at its sweeps, every 200 ms.
One that took a copy of the ledger and got ready between two sweeps had noted nothing. The checks for which it was first in line then waited a second, and so did a resend of their transfers.

Seed 1 of `RestoringTest` showed it, after a change of routing had moved the simulator's timing. The next change hid it again, so we tried the cure on the build that had failed.
It also showed as a check from a backup that waited 2.2 s for its verdict, in a cluster that had been calm for a second. We suspected the copying of mule filters, which was new, until a trace showed that the first node in line had never begun the check.
No answer was wrong, and a real node warms up for longer than a sweep takes to come.

The position is now noted at every tick, up to the one that finds the node ready.
