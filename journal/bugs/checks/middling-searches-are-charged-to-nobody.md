# Searches of middling size are charged to nobody

**Mended for ring searches** by [shares of work](../../one-queue.md): all that a search does past its free part counts against its sender's share, and it stays on the check loops.
The test had asked that such searches become hard, which the attempt below showed to be worse. It now asks that their work is reported. The onset of the mule flood is still open.

**Found by** a developer (a model), as what two fixes left open: [two accounts that pay each other](two-accounts-that-pay-each-other.md) and [costly mule checks](mule-checks-counted-against-nobody.md).

**How it shows.** A steady stream of ring searches of 2,048 to 65,536 units runs on the check loops and never counts as hard. And on two shared cores, a flood of costly mule checks times out another bank's transfers as it begins.
The tests are `HardSearchesTest.aStreamOfSearchesThatEachFitIsChargedToItsSender` and `FlaggedHubsTest.aFloodOfCostlyMuleChecksTimesOutNobodyElseAsItBegins`, both expected to fail.

**Cause.** Both kinds of search get less only once many of one sender's are under way. A stream in which each ends before the next never gets there, and a flood gets there late.

## Tried: an allowance for each sender

Work beyond a search's free part, 2,048 units or 12 questions, was paid as it was done. It came out of what the sender's other searches had left of theirs, and two of the largest searches a second, saved up to 16. A search that could not pay was hard.
The other bank's timeouts in the flood's story, on seeds 1 and 2:

| | Timeouts |
| --- | --- |
| The allowance alone | 106, 92 |
| With hard searches at a thirtieth of their pace | 113, 79 |
| With savings for one search | 15, 7 |
| With savings for four, and 4 free questions, which is what an ordinary check asks while a hub is flagged | 0, 0 |
| The allowance, and a mule search with over 64 leads waiting is hard at once | 0, 0, and 0 on seeds 3 and 4 |

With the last, **both tests passed. Real nodes did worse, so we took it out.** Five ran on six cores of a machine whose load was 120 to 150 on 32, old and new in turns. A calm bank sent 200 transfers a second:

| Beside | Its transfers | Timeouts: as it is | With the allowance |
| --- | ---: | --- | --- |
| 100 payments a second between two accounts with 1,500 partners each | 1,600 | 198, 1 | 421, 211 |
| 250 a second | 2,000 | 279 | 207 |
| 2,000 payments a second to holders of a device that 400 share, while a hub is flagged | 800 | 217, 190, 218, 74 | 582, 656, 528, 137 |
| The same, in an earlier run | 1,000 | 131 | 349 |

The bank that sent the 100 a second had 64 and 0 refused, and with the allowance 307 and 99.

We had taken it that a search harms others less once it is hard. Our guess now is that where cores are short it takes more of them: it starts again, a prover runs beside it, and hard searches keep their pace whatever else waits.
We did not trace that, nor why the mule flood got worse, and the noise is large. The simulator charges only for answers, and saw none of it. A next attempt should first make hard searches yield while checks wait for a core.
