# Leaving transfers in the log's bytes

## The problem

Every node follows the whole log. In 0.1.0 each made a transfer, three names, a debt, a subject, a row and any alert's evidence for every
transfer, though on 32 nodes one in four has any use for them. A batch holds two or three transfers there, so the objects for each
batch weighed more still.

## Options

| Option | Verdict |
| --- | --- |
| Columns of keys, amounts and times in the log | The keys add 24 bytes to 60 on every link, to save three short hashes. Not built |
| Each node joins the batches as it opens an entry | No new format, but 32 nodes would each do what one can. Not built |
| **Formats that are joined by putting one after the other** | Chosen. The leader copies bytes, and never looks at a transfer |
| One ring buffer for the owed checks | One search that takes minutes would hold the whole ring open. Not built |
| **A byte for each check, in pages by entry** | Chosen. Settled pages are dropped, and a straggler is copied to a page of its own |

A verdict names the shard of each alert's case. Its owner works that out once, where every node used to sort and hash the accounts only to
learn that the case was not its own. The checkpoint's format did not change.

## Numbers

`LedgerCosts` follows a log of 32 senders as a node that took and stores nothing: opening entries, the ledger, the pulse and the names'
keys. The old figures are of the same program on the old proposals.

| Transfers in a batch | Bytes allocated for a transfer, before | After | Bytes of log, before | After |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 4,016 | 491 | 104 | 96 |
| 3 | 2,021 | 394 | 91 | 88 |
| 12 | 1,239 | 383 | 85 | 85 |

What is left is two copies of the entry's bytes, a few columns that grow by doubling, and one small object for each alert. The machine
was too busy for times.

Unpacking was the reason for a `follow` loop. With that gone the front loop reads the log itself, which saves a hand-off on each of
a decision's three trips. A seated node that is far behind now reads its disk on the front loop, a megabyte at a time.

## The feed

A span is read and encoded once for all the readers that are at the same index. A reader confirms every 50 ms or 256 KiB, where it used to
confirm every span: about 20 messages a second in place of 250.

A feeder that was 10 ms slow used to be kept, since only a lag of 20 ms counted, and a decision paid it three times. The reader already asks
another member every 100 ms whether it has more. That is a fair race, because the answer and the stream cross the same kind of link. A feeder
that loses three more of these than it wins, each by over 5 ms, is left for 10 s.
