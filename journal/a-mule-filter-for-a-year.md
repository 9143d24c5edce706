# A mule filter for a year

The first two sections are a design on paper, from when the filter kept every transfer. The last two say how much of it is built.

## What a year needs

At full size, the table and the filter begin at about 560 MB with their indexes, or some 356 MiB of entries. After 105 million live transfers they had 574 MiB.
The first figure is scaled up from a small graph, so the slope of 2.2 bytes a transfer, or 3.3 with indexes, is rough. Straight lines overstate it too, since neighbours repeat.

| Mean rate | Transfers in a year | That filter, on each node |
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
| A sketch for each mule, which a full filter came to | 11 bytes or more a transfer | A look at each of 20,000 sketches for each key | The 35-fold cost that a tester measured |
| Bloom filters for the outer levels alone | 18 MB for each, at one error in 1,000 | As now | Mends the first cliff, but not the second |
| One Bloom filter of all neighbours' keys, and one for each outer level | 30 MB at one error in 100,000, and 18 MB for each | One look for each key | **Proposed** |
| Marks kept on the shards | None | A further round, to the shards of all counterparties | Too slow for every check |

In the proposal, a hit is only a lead. The neighbour's shard confirms it, by looking among that account's edges for the key of any mule, which the account table knows.
That is a new question, as is one that lists a mule's far keys, so both must wait for a new format. The filter is rebuilt when a retention has forgotten half of what it took, or it has twice the keys that it was sized for.
If most accounts become neighbours, most checks have a true path to confirm, and only a retention bounds that.

## What is built

A filter keeps entries until it is full, as before, and [goes on with marks](bugs/checks/a-full-mule-filter-made-every-check-dearer.md). That differs from the proposal in three ways:

- The Bloom filters grow in tiers, so growth needs no rebuild. A neighbour takes 5 bytes, and a name beyond it 2.
- There is no new message. One target of the existing probe stands for all mules.
- A Bloom filter cannot say that a name's links were read already, since a chance yes would lose them. So they are read again at each transfer.

## What remains

- **A flagged hub still makes every check list its payee's links,** 6 questions for 1 in `AgedFilterTest`, where it is a known bug. A mule is a hub from 20,000 edges on, if it has them when it is read or before the filter is full.
  Each hub also has its own sketch, which every check looks at. Marking a hub's neighbours needs a question that pages through their names.
  An edge has only a key, so every node would read each of the hub's transfers and then four levels of links, some ten million reads for two million payers. We did not build that, since far less reading already times transfers out.
- **A year at full size does not fit in 4 GiB.** On paper, a full filter leaves its marks about 250 MiB there, of which a third is for the copy that is being stored. At 17 bytes for a neighbour with six linked names, that is some 10 million neighbours.
  A year of Meridian has 200 million accounts. Past that room, wrong marks get steadily more frequent. No metric shows it.
- **`HeapBudgetTest` keeps its two known bugs,** on heaps of 3 and 6 GiB. Entries take most of a filter's room and hold the least, so the cure is probably to give them less, and to hold the test to a number of neighbours.
  No share can pass them as they stand: another test leaves room for a table and two filters of that size with their indexes, which is over 1,600 MiB of 3 GiB. A smaller bound for the table alone might, but would take the marks' room.
- **A rebuild reads every transfer of every mule** that is not forgotten. A flood that outruns the reads of links calls for one, and checks list links until it ends.
- **Backtests, and clusters before format 5,** still make quiet mules hubs. A backtest loads no exemptions, so a marked shop would be a lead for each of its customers.
