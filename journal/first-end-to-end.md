# The first version that worked end to end

Commit `396b2e0` was the first in which five real nodes loaded `meridian` and decided its live traffic. We measured it
against `033eb8b`, 173 commits later. **The later one loads in two thirds of the time and copes better at 28,000 a second.
Up to 20,000 a second both pass, and the later one is a few milliseconds quicker.**

## Method

The two took turns, three each, on one virtual machine with 32 AMD EPYC cores and 128 GiB that also ran the client. Each turn
made a new cluster of five nodes, without TLS. No tuning had used the seed. The scale gives 1.5 million transfers of history.

```sh
export RINGWATCH_JAVA_OPTS='-XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=20 -XX:CICompilerCount=4'
data='--dir /var/tmp/rw --seed 4271 --scale 0.001'
./ringwatch up --dir /var/tmp/rw
time ./ringwatch generate $data
./ringwatch bench $data --approvals 0 --rate 6000 --warm-up 22 --seconds 10    # warms the nodes
./ringwatch bench $data --approvals 0 --rate 10000 --warm-up 5 --seconds 10
./ringwatch bench $data --approvals 0 --rate 20000 --warm-up 6 --seconds 10
./ringwatch bench $data --approvals 0 --rate 28000 --warm-up 6 --seconds 10
```

## Results

Cells give p50 and p99 in ms, and timeouts, for single JSON requests. A run passed, with no refusal, unless it is marked.

| Commit | Turn | Load, s | 6,000 a second | 10,000 | 20,000 | 28,000 |
| --- | ---: | ---: | --- | --- | --- | --- |
| `396b2e0` | 1 | 19.7 | 23, 45, 0% | 28, 69, 0% | 36, 73, 0.002% | **miss:** no answers by the end; stopped after 43 s |
| | 2 | 12.2 | 22, 33, 0% | 24, 38, 0% | 28, 48, 0% | **miss:** 1,091, 9,675, 1.1%, 488,639 refusals |
| | 3 | 12.3 | 23, 38, 0% | 30, 51, 0% | 31, 56, 0% | **gave up:** 3,516, 14,336, 0.24%, 799,810 refusals |
| `033eb8b` | 1 | 8.1 | 21, 41, 0% | 23, 36, 0% | 26, 44, 0% | **miss:** 31, 1,066, 7.6%, 15,127 refusals |
| | 2 | 7.8 | 23, 41, 0% | 24, 39, 0% | 25, 44, 0% | **miss:** 32, 127, 0.64%, no refusal |
| | 3 | 7.8 | 21, 40, 0% | 22, 37, 0% | 26, 45, 0% | 32, 66, 0% |

The 23 runs that reported found no wrong answer, and every planted case came out right. The stopped run checked nothing.
None made the separate search of approvals.

- **Loading** took a median of 7.8 s against 12.3 s.
- **At 20,000** the median p50 fell from 31 to 26 ms, and the median p99 from 56 to 44 ms.
- **At 28,000** the first version collapsed every time. The later one kept its p50 every time, but passed only once.

## What the comparison does not show

- The host favoured the later commit. It kept the cores waiting for 60, 4 and 29 s in the first version's turns, and for 2 to 4 s in the
  others. Turn 2 was quiet for both, and is the fairest pair: 12.2 against 7.8 s to load, and a p50 of 28 against 25 ms at 20,000.
- Each commit used its own client and generator, so a part of the gain may be the client's. The later generator is a little harder:
  it sends a third of the planted rings through both of the largest hubs.
- Ten seconds on a small graph show no sustained rate. [Performance](../docs/performance.md) has the longer runs.

## An earlier try showed no gain

We first compared `396b2e0` with `e8daa6f`, about 50 commits later, on seed 7 at scale 0.002, with 10 s of warming and runs of 6 s.

| Commit | Load, s | Passes at 10,000 | At 20,000 | At 30,000 |
| --- | ---: | --- | --- | --- |
| `396b2e0` | 37 | 1 of 3 | 1 of 3 | collapsed in its one run |
| `e8daa6f` | 34 | 3 of 3, with a p50 about 10 ms worse | 0 of 3 | collapsed in all three |

Those runs were too short: the nodes' compilers still used one to two cores at the end, and in one turn the host took away three
cores. The same first version passed 20,000 every time above, so that try made it look slower than it is.
[The tuning that followed](one-machine-speed.md) is why the nodes are now warmed first.
