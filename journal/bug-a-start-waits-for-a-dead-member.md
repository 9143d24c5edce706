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

A cure needs something that cannot be put back with a disk, or a word from outside. `nodes lost` is that word.

**After a planned stop.** A third developer (a model) worked through three kinds of seal on paper, and built none. Each time B to E start, and A is late with the only copy of an event.

| The four go on if | What happens |
| --- | --- |
| Each has marked its disk at a clean stop | B and C are stopped, copied and started again, one after the other, as for a backup of their machines. D and E stop cleanly. A, B and C save the event, and stop. B and C are put back. All four show a mark, and the event is lost |
| That, and none has been seen to start since its mark. The three who vouch for a start note it on disk | This holds while the seats stand still, since one of the three is D or E. But let F have D's seat, and E be down. D passes the guard as a newcomer. B and C restart, noted by A, F and each other. The seat moves from F to D, and the first story goes on. No disk in reach knows of the restarts |
| All four show the same numbered seal, and nothing is committed until four have broken it on disk | Sound. Of four that broke it, one is at most late and two put back, so one in reach shows a later state. That holds for a disk that goes back to an earlier seal too, and an empty one shows no seal |

The last needs four members to stop at the same entry. But nodes are stopped one by one, and the cluster must go on saving after the first two, so no more than three share the last entry.
It would take a new command that freezes the log before the stop: an operator's word beforehand, in place of `nodes lost` afterwards. The second might be mended by handing the notes on with each move of a seat. We have no proof of that.

**Tests.** `OldDisksTest.fourMembersGoOnByThemselvesAfterAllHaveStopped` is the first run, marked as expected to fail.
`aClusterThatStartsTogetherWaitsForTheLateHolderOfAnEntry` with two old disks is the second, which a cure must keep passing.
