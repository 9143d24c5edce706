# The first version that worked end to end

Commit `396b2e0` was the first in which five real nodes loaded `meridian` and decided its live traffic. We measured it
against `e8daa6f`, about 50 commits later, in turns on one virtual machine with 32 cores that also ran the client.

Each turn started five nodes on a copy of seed 7 at scale 0.002, warmed them for 10 s, and ran
`ringwatch bench --seconds 6 --warm-up 2 --approvals 0` with single JSON at rising rates. Cells give p50 and p99 in ms, and timeouts.

| Commit | Turn | 10,000 a second | 20,000 a second | 30,000 a second |
| --- | --- | --- | --- | --- |
| `396b2e0` | 1 | 31, 126, 0.37% | 1,098, 7,238, 10.6%, refusals | not run |
| | 2 | 2,122, 10,052, 0.05%, refusals | 53, 142, 1.5% | not run |
| | 3 | 30, 59, 0%: **pass** | 41, 97, 0.02%: **pass** | collapsed |
| `e8daa6f` | 1 | 42, 66, 0%: **pass** | 61, 162, 1.6% | collapsed |
| | 2 | 42, 71, 0%: **pass** | 1,063, 6,066, 16.7%, refusals | collapsed |
| | 3 | 39, 99, 0.04%: **pass** | 53, 153, 2.5% | collapsed |

Loading 3 million transfers and their accounts took 37 s and 34 s. No run that reported had a wrong answer.

The first version passed 20,000 once and nothing twice. The later one passed 10,000 every time and never more, and its
median was about 10 ms worse. So those commits bought no speed that this test can show.

The runs were too short: the nodes' compilers still used one to two cores at the end, and in the first version's second
turn the host took away three cores. [The tuning that followed](one-machine-speed.md) ended with the figures in
[Performance](../docs/performance.md). Those come from warmer nodes, other data and a quieter host, so they are no ratio to these.
