# Refusals outlast a stall of all writers (open)

**Found by** runs on many machines, where they went on for 7 s. A developer (a model) [traced it](promises-of-time-that-still-miss.md#why-refusals-outlast-a-stall), and another tried these cures in the simulator.

The writers stall for 2 s at 90 percent of their capacity. Each row is one run of the story's seed.

| Change | Refusals end after the stall, s | Timeouts |
| --- | ---: | ---: |
| None | 3.5 | 2,218 |
| The door is not shut while the backlog clears, only while a queue is hopeless | 3.5 | 2,261 |
| No rationing once the door opens again | 4.0 | 3,478 |
| A timeout costs the writers no extra fact | 3.5 | 2,261 |
| None, but the banks do not send again | 1.5 | 2,263 |

**No rule at the door ends them in 2 s.** The writers need over a second for what got in before the door shut. The banks then hold about 1,400 transfers that they still retry, and 200 a second are spare. From then on the cluster
decides its full capacity in time. Those transfers can only be refused, or let in to time out with all that come behind them.
Preferring new transfers to resent ones would end the refusals once the story's banks give up, but would starve every bank that does as the manual says. It was not built.

So what is left is an excess that the resends make, and refusals end with it. All code was taken out. We did not repeat the run on many machines, so it may have had a further cause.

**Test.** `TimePromisesTest.refusalsEndWithinTwoSecondsOfAStallOfAllWriters`, which is expected to fail.
