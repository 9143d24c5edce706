# On two cores, hard searches made another bank's alert late (open)

**Found by** a developer (a model) who ran both of the README's commands on a fresh clone of `93fa53cb`, on two cores. The machine's other thirty were busy.

**How it showed.** The demo passed in 3 minutes. In `./run-tests`, `HardSearchesIT` failed in `othersAreServed`: the other bank was served 3.1 s past the test's limit. The same commit passed the whole CI on thirty cores.

**Cause.** Not traced. Five nodes and the test shared the two cores.

The limit is the promise's own, so the test is unchanged.

**Four more runs**, each on two cores of a machine whose load was 100 to 200. `d409b654` passed its one. With [the new admission](../../one-queue.md) two passed, and one missed by 0.19 s, after the restart of all nodes.
There five cold nodes begin thousands of inherited checks. Two suspects remain untested: late checks begin in the order of their coming, whoever sent them, and hard searches keep half of a thread on each node however short the cores are.

**The senders of late checks now take turns** (`LateChecks`). With that, two runs of two passed, and the other bank's slowest ring took 2.5 and 3.2 s. Beside them, without it, one passed with 4.6 s.
The other failed for a different reason: a starved node became unready and answered 429. Nothing was done about that, and two runs prove little, so this stays open.
