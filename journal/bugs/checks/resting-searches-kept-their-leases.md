# Two banks' floods kept a third bank's search from starting

**Found by** a reader (a model) of [the fix for cheap rings](a-cheap-ring-behind-hard-searches.md), and confirmed by a developer (a model).

**Cause.** That fix lets a sender's larger searches rest while its cheap ones queue. They kept their leases, and one sender may have half of a level's. So two floods held whole levels idle.

**Fix.** A search that would rest gets no lease. If a level is full and another sender would run there, the resting search that has done least gives its lease up, goes to the head of its queue, and later starts again (`Leases`).

**Tests.** `HardSearchesTest.largeSearchesThatRestBehindTheirSendersFloodsKeepNoLeaseFromAnotherSender`: a ring of 318,000 units was not found while the node did 10 million, which are its 5 s. Now it is after 1.2 million.
`aSearchThatHasLostItsLeaseStillFindsItsRing` covers the loser.

On five real nodes with six cores, two banks each sent 100 hopeless payments a second, and a third closed eight such rings. Each row is one run, on a machine with three times as much work as cores.

| | Seconds until the third bank's alerts |
| --- | --- |
| Before | 3.1, 23.8, 26.0, and five that had not come 20 s after the last was sent |
| After | 4.7, 4.8, 4.9, 5.1, 5.9, 6.1, 7.1, 10.0 |

**Cost.** The flooding bank's large search loses its work so far. It can do so again at each of that bank's floods, if both other leases are wanted then.

**Not taken.** Letting the resting search run on until its lease ends would put that bank's cheap rings behind it again, and the largest leases have no end.

**Still open.** A search that is not resting keeps its lease. So a third search of over 2 million units waits for one of two others to end. Taking turns would need the memory of all three, or would start each again and again.
