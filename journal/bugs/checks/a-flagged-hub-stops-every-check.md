# A flagged hub stopped every check

**Found by** our own runs of `bench/flag_hubs.py`, [on five nodes](../../mules-in-memory.md#on-real-processes).

**How it showed.** An account with 2 million payers, or one of 100,000 holders of a device, is flagged `mule`. Transfers between strangers then time out:
for 0.2 to 1 s with the hub, and for about 4 s, with refusals, with the holder. No answer is wrong.

**Cause.** A search begins only when its node's filter has the neighbours of all mules. Until a new mule's are read, any payee may be two steps from it.

**Fix.** The neighbours are read before the flag is saved, and the flag's request waits for that, for at most 15 s (`ComingFlags`). A filter may hold more than it needs, so no verdict can change.
The reads go into the same graph, but through stages of their own that hold no level back (`Preparation`). The account's new transfers are followed meanwhile, so the flag itself reads nothing.

The trap is that a name is read only when it first enters. A real mule that comes to a name with unfinished reads would take it as known. So the preparation notes its names,
and hands what is left to the ordinary stages when anything else comes to one. A stored filter counts those reads as unfinished. A node that replays a flag is not ready until it has read for it.

We first meant to freeze the levels in that case until the preparation ended. A stream of flags could then have frozen them for good. A second filter with the new mule would have needed no new logic, but reads all mules anew.

**Tests.** `FlaggedHubsTest.aFlagTimesOutNoTransferBetweenStrangers` now has payees with transfers and links, and flags by import too. It and `aNodeThatMissedAFlagIsNotReadyBeforeItHasTheNeighbours` fail without the fix.
`MuleOracleTest` prepares accounts at random, and agreed in 8,000 worlds. But 400 of its worlds also passed with the hand-over taken out. `PreparationTest` fails then, and also if a stored filter forgets the unfinished reads.

`aFlagUnderLoadRefusesNobodyAndMakesNoAlertLate` took the flag to be saved 50 ms after it was sent. It now gives it 1.5 s, stalls the slow loops a second time, and allows no timeout at all.

**On five real nodes,** on six cores of a machine whose load was about 140 on 32, once each. `bench/flag_hubs.py` ran at 300 a second and scale 0.0005, with the payments around the groups sent by a bank of their own.
The counts are of the other bank's 3,600 transfers in the 12 s from the request. With no flag, 4 and 29 timed out.

| Flagged | Timeouts: before | Now | Refusals: before | Now | The flag now took |
| --- | ---: | ---: | ---: | ---: | ---: |
| One of 100,000 holders | 1,606 | 246 | 1,090 | 0 | 7.6 s |
| The hub | 366 | 132 | 0 | 0 | 1.0 s |

The slowest alert went from 5.8 s to 0.4 s. No answer was wrong. At a load of about 50, with no run of the old code beside it, the holder cost 31 timeouts, and the hub 6 and then 48 in the next 12 s.

**What is left.** Those timeouts are spread over the seconds in which the nodes read holders, and the nodes then used 5 of their 6 shared cores. We take it for a want of cores, and had no quiet machine to show that.
The bank that paid the holders, 17 times a second, was refused for its quota for about 30 s once the hub was flagged, before and after. Each such payee has all 100,000 holders tested, and the former mule had left them all in the filter.
Each now costs one move in place of about eight, and counts toward a new filter. That did not end the refusals. A mule that is given a wide identifier after its flag [is now read ahead too](a-mule-was-given-a-wide-identifier.md).

**Cost.** A mule is unflagged while its request waits, which is some tens of milliseconds for an ordinary one. Two new messages. No stored format changes.

## Tried before: searching from the payee's side

While the filter was in a long pass, a search did without it. It listed the payee's transfers and links from the shards, then those of each neighbour
that is not exempt, and looked each name up in the account table. It gave up and waited as before at an account with over 2,048 edges, at a wide
identifier, at a node that had not yet followed the notice, or past a limit of questions.

**The test passed with it, and that proves little.** Its payees are new accounts with nothing to list. Payees with a history cost far more.
`MuleBenchmark`, seed 31, scale 0.0003 (60,000 payers and 3,000 holders), once each, counting only the searches that began during the long pass:

| Flagged | Limit of questions | Searches | Questions for each | Gave up and waited |
| --- | ---: | ---: | ---: | ---: |
| A holder | 64 | 408 | 59 | 81% |
| The hub | 64 | 329 | 59 | 87% |
| A holder | 1,000 | 408 | 152 | 11% |
| The hub | 1,000 | 329 | 165 | 17% |

A check usually asks 0.6 questions. Within the 64 that a search may ask beside the others, most still waited, after asking in vain. With the higher limit
a search asks over 250 times the usual, so most become hard searches, which are charged to senders who did nothing. Over a tenth still waited.
We took the code out. It did not run on real nodes. Its run of `MuleOracleTest` was cut off on a busy machine, so it was not shown to be exact.

We had guessed that most payees have few neighbours. These searches came to about 20 accounts each. Leaving the older mules to the filter would spare
some questions, but each of those accounts still needs one about its edges. [An earlier prototype](../overload/promises-of-time-that-still-miss.md#tried-going-on-without-a-hubs-sketch) of that kind,
for hubs alone, asked about 29.

Reading all hubs ahead, as 0.1.0 did, was not tried again. At full size that [caused an outage, and most hubs found no room](../../mules-in-memory.md).

**A story that lost its point.** Once a flag waited for its reading, `aFlagUnderLoadRefusesNobodyAndMakesNoAlertLate` had to wait for the flag, and so no longer had checks waiting behind one.
An independent tester (a model) of this fix noticed. `norDoesOneWhoseNeighboursAreReadAfterIt` has the old load and limits, with a reading that outlasts the flag's 15 s. Its 1,404 timeouts are the open bug in `neighboursThatAreReadLateTimeOutNobody`.
