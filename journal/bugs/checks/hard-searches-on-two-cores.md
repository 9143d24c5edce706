# On two cores, hard searches made another bank's alert late

**Found by** a developer (a model) who ran both of the README's commands on a fresh clone of `93fa53cb`, on two cores. The machine's other thirty were busy.

**How it showed.** The demo passed in 3 minutes. In `./run-tests`, `HardSearchesIT` failed in `othersAreServed`: the other bank was served 3.1 s past the test's limit. The same commit passed the whole CI on thirty cores.

Five nodes and the test shared the two cores.

The limit is the promise's own, so the test is unchanged.

**Four more runs**, each on two cores of a machine whose load was 100 to 200. `d409b654` passed its one. With [the new admission](../../one-queue.md) two passed, and one missed by 0.19 s, after the restart of all nodes.
There five cold nodes begin thousands of inherited checks. Two suspects remain untested: late checks begin in the order of their coming, whoever sent them, and hard searches keep half of a thread on each node however short the cores are.

**The senders of late checks now take turns** (`LateChecks`). With that, two runs of two passed, and the other bank's slowest ring took 2.5 and 3.2 s. Beside them, without it, one passed with 4.6 s.
The other failed for a different reason: a starved node became unready and answered 429.

**The cause was a storm of elections.** We had looked at the searches, and not at the nodes' logs. In two more failures, on a machine with a load of 100 to 170, the log passed term 50 in four minutes.
Each node was slow by turns, so the others took its lead. A cold, starved election then took longer than its 0.3 s, and so did the next. After 1.5 s without a commit, all five were unready.

| On two busy cores | Runs that passed | Last term | The other bank's slowest ring |
| --- | --- | --- | --- |
| Before | 0 of 2 | 52 to 57 | 7.2 s, or refused |
| The log's timers are three times as long | 1 of 2 | 20 | 2.5 s, or undecided after a hand-over that failed |
| And a slow leader keeps the lead eight times as long | 4 of 4, at a load of 130 to 220 | 9 to 13 | 2.1 to 4.6 s |

Both hold only where the whole cluster shares one machine, with three nodes or more to two cores. There a frozen leader is now replaced after 0.3 s, and one whose `front` loop is stuck after 2 s. We did not try the second change alone.
4.6 s is near the limit of 5, so cores that are busier still can fail the test.
