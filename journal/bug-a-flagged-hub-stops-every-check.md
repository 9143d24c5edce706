# A flagged hub stops every check (open)

**Found by** our own runs of `bench/flag_hubs.py`, [on five nodes](mules-in-memory.md#on-real-processes).

**How it shows.** An account with 2 million payers, or one of 100,000 holders of a device, is flagged `mule`. Transfers between strangers then time out:
for 0.2 to 1 s with the hub, and for about 4 s, with refusals, with the holder. No answer is wrong.

**Cause.** A search begins only when its node's filter has the neighbours of all mules. Until a new mule's are read, any payee may be two steps from it.

**Test.** `FlaggedHubsTest.aFlagTimesOutNoTransferBetweenStrangers`, marked as a known bug.

## Tried: searching from the payee's side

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
some questions, but each of those accounts still needs one about its edges. [An earlier prototype](bug-promises-of-time-that-still-miss.md#tried-going-on-without-a-hubs-sketch) of that kind,
for hubs alone, asked about 29.

## Not tried

- **Reading all hubs ahead**, as 0.1.0 did. At full size that [caused an outage, and most hubs found no room](mules-in-memory.md).
- **Reading before the flag is saved.** This looks the best, since it adds no questions to a check, and a filter may hold more than it needs. A holder
  that is flagged a second time already causes no timeout. It needs three things that do not exist:
  - A way to tell every node of a coming flag, and to hear that each is ready.
  - Reads that hold no level back. Today one pass of `LevelReads` takes all that is queued, and the level is complete only when it ends.
  - A bounded wait before the flag takes its position, which keeps the rules for late changes and the order of a request's lines.

  The mule would go unflagged for the length of that wait.

Whoever tries again should add a test whose payees have transfers and links.
