# One rule for the heap

## The problem

At full size, ten minutes at 30,000 a second had 207 refusals for a full heap, with 2.7 to 2.9 of its 3.9 GiB in use after most collections. That alone kept the rate from being sustained. A reviewer (a model) read three causes:

- The reading was the old generation's size, which counts garbage.
- We had told G1 to leave every region that is over 60 percent live. So garbage could add two thirds to what is live.
- Only allocation starts a collection, and a node that refuses allocates little.

## The rule

A node refuses only if a full collection has left more than `HeapBudget.liveBytes`, which is also the sum of all its bounds. It asks for one when the old generation has been over that for 2 s, and spends at most a twentieth of its time on them.
The lowered threshold is gone.

| Option | Verdict |
| --- | --- |
| Ask for a marking, and judge after it | A marking frees only regions with nothing live. The mixed collections that follow wait for allocation, so an idle node would still refuse. `HeapIT` stages that |
| Wait for G1's own full collection | Lasting data that grows slowly would reach 97 percent or so before the first. Reasoned, not run |
| A heap of 5 GiB on 16 | It takes the gigabyte from the edges, which at full size need about 6.8 of their 7.8 GiB. Not run |
| Budget 65 percent | At full size the account is not what binds, and the mule filter would no longer fit. Not run |
| A young generation of 15 percent, not 25 | Lost, see below. It is `f5916b2d` |
| A full collection, by way of the class histogram | Chosen. `System.gc` has to stay concurrent, since freeing edge files calls it |

## What we measured

Five nodes shared 32 cores, each with a heap of 4 GiB. An agent held 2.1 GiB of arrays in each, so that 2.7 GiB were in use after collections, as at full size. They loaded scale 0.005 and took 20,000 a second for 35 s. Three runs each, in turns:

| | Before | The rule, with a young generation of 15 percent |
| --- | --- | --- |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| p99, ms | 41, 41, 40 | 41, 40, 87. The host held the third back for 193 core-seconds |
| Pauses in the last 45 s, all nodes | 172, 164, 164 | 263, 268, 274 |
| Their sum, s | 1.3, 1.2, 1.1 | 1.6, 1.6, 2.1 |
| Failed evacuations, with the load's | 42, 62, 44 | 49, 39, 43 |

We had expected the smaller young generation to end the failed evacuations. It did not, and cost a third more time in pauses, so it is 25 percent again. We did not separate the load's failures from the live ones.

**This stand-in did not bring the false refusal about,** probably since its ballast mixes with no garbage. So only `HeapIT` shows the cure, and full size has yet to. In that test a full collection of 496 MiB took 0.2 s. At full size G1's own took 0.35 to 0.6 s, which would time out that node's transfers.
