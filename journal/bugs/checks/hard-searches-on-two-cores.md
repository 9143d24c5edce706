# On two cores, hard searches made another bank's alert late (open)

**Found by** a developer (a model) who ran both of the README's commands on a fresh clone of `93fa53cb`, on two cores. The machine's other thirty were busy.

**How it showed.** The demo passed in 3 minutes. In `./run-tests`, `HardSearchesIT` failed in `othersAreServed`: the other bank was served 3.1 s past the test's limit. The same commit passed the whole CI on thirty cores.

**Cause.** Not traced. Five nodes and the test shared the two cores.

**No fix was tried.** The limit is the promise's own, so the test is unchanged, and it was not run again.
