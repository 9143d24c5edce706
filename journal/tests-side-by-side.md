# One build, and four lanes of tests

The CI took 1,677 s on 32 cores, and ran its parts one after another. We wanted about 12 minutes, with no test, limit, seed or workload changed.

`./run-tests` now builds once, and runs four lanes side by side: the static checks; the unit tests, the promise check and the two classes that wait in real time;
the classes that open stored clusters, which have fixed ports; and all other classes on real nodes, four at once. The last two lanes share 22 cores, so that the second has ten to itself.

The suite grew meanwhile, above all by tests that start real nodes. Each row is one run on 32 cores, in seconds.

| Run | Static | Unit, promises, timed | Stored | Other clusters |
| --- | --- | --- | --- | --- |
| Four lanes, beside other work | 149 | 379, 223, 106 | 1,009 | 882 |
| The same with more tests, beside less other work | 193 | 552, 293, 123 | over 1,170 | 1,170 |

We had taken the time for waiting, which lanes would overlap. But the 22 cores were fully busy, at a load of 125.

**A mistake.** `-DskipTests` does not skip Failsafe's tests, so our first build step ran them all, one at a time. It needs `-DskipITs` too.
