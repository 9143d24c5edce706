# A mule filter for a year

This is a design on paper. Only the last section is built. The filter still fills, and checks then cost more for good.

## What a year needs

At full size, the table and the filter begin at about 560 MB with their indexes, or some 356 MiB of entries. After 105 million live transfers they had 574 MiB.
The first figure is scaled up from a small graph, so the slope of 2.2 bytes a transfer, or 3.3 with indexes, is rough. Straight lines overstate it too, since neighbours repeat.

| Mean rate | Transfers in a year | Today's filter, on each node |
| ---: | ---: | ---: |
| 1,000 a second | 32 billion | 100 GB |
| 30,000 a second | 946 billion | 3,100 GB |

No share of any heap will do. The size must follow the accounts and the mules, and not the transfers.

## Options

The sizes are for each 10 million accounts that are near a mule.

| Option | Heap | An innocent check | Verdict |
| --- | --- | --- | --- |
| A heap of 8 GiB | 1 GiB of entries | As now, until it is full | Three hours of peak, for one |
| One leg for each pair of mule and neighbour | 1.6 GB, at 160 bytes | As now | Too large |
| A sketch for each mule, which a full filter comes to today | 11 bytes or more a transfer | A look at each of 20,000 sketches for each key | The 35-fold cost that a tester measured |
| Bloom filters for the outer levels alone | 18 MB for each, at one error in 1,000 | As now | Mends the first cliff, but not the second |
| One Bloom filter of all neighbours' keys, and one for each outer level | 30 MB at one error in 100,000, and 18 MB for each | One look for each key | **Proposed** |
| Marks kept on the shards | None | A further round, to the shards of all counterparties | Too slow for every check |

In the proposal, a hit is only a lead. The neighbour's shard confirms it, by looking among that account's edges for the key of any mule, which the account table knows.
That is a new question, as is one that lists a mule's far keys, so both must wait for a new format. The filter is rebuilt when a retention has forgotten half of what it took, or it has twice the keys that it was sized for.
If most accounts become neighbours, most checks have a true path to confirm, and only a retention bounds that.

## What is built

Each check looked up the flag of every hub by name, and hashed a key anew for each hub. The list of flagged hubs is now kept until a mule's flag or the hubs change, and a key is hashed once.
The gain was not measured, and a check still walks that list. `AgedFilterTest` shows both cliffs as known bugs. `HeapBudgetTest` has its earlier demands back, on heaps of 3 and 6 GiB, also as known bugs.
