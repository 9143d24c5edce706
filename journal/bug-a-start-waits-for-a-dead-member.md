# A start of all nodes waits for a dead member (open)

**Found by** the developer (a model) who [wrote the guard](old-disks.md), as its price. Another developer (a model) looked for a cure.

**How it shows.** All nodes stop, and one member's machine does not come back. The other four wait until an operator runs `nodes lost`.

**Why no rule can do better after a power cut.** Three promises are in play: three members go on saving when two are down, a saved event survives two disks being put back,
and a 404 is never wrong. Take members A to E, and two runs that are the same up to a moment T.

| | After T | At the start |
| --- | --- | --- |
| First run | Power fails everywhere | A is dead. B to E start |
| Second run | Power fails on D and E only. A, B and C save an event, as they must. Then they fail too | B and C are put back to their copies of T. A is late. B to E start |

In both runs B to E start with exactly the disks that they had at T, and hear nothing of A. So they do the same in both. In the second run they must not answer before A is back, since only A
holds the event, and A can be late by any time. So they wait in the first run too. Nodes without a seat change nothing, as they can fail at T with D and E.

**What was considered.**

| Idea | Why it fails |
| --- | --- |
| Wait some minutes, then go on | The second run with A later than that loses the event |
| Commit on four, and on three only after noting that | The note is on A, B and C, and goes back with the disks of B and C |
| Mark each disk as in use, or count its starts | A copy has the mark that the disk had at T |
| Compare clocks | The time from T to the start is the same in both runs |
| Seal the log on four members at a planned stop, and unseal it on four | It would be sound, but helps only after a stop that all members agree on, which is a new protocol. Not built |

A cure needs something that cannot be put back with a disk, or a word from outside. `nodes lost` is that word.

**Tests.** `OldDisksTest.fourMembersGoOnByThemselvesAfterAllHaveStopped` is the first run, marked as expected to fail.
`aClusterThatStartsTogetherWaitsForTheLateHolderOfAnEntry` with two old disks is the second, which a cure must keep passing.
