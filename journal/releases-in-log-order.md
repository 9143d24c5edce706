# No release after a confirmation of fraud

## The problem

A release was judged on its transfer's own actions alone. What should forbid it lies on other shards: a confirmation on the
case's, and a mule flag on the payee's. So an older page, *Release all* on a reopened case, and *Release all clean* could each
pay out known fraud without a word.

Reading those shards first is not enough. `CaseworkIT` sends a release and a confirmation to two nodes at once. With that read
in place and the ledger's ruling switched off, the release counted after the confirmation in the first of 40 rounds.

## The options

Only the last was built.

| Design | Verdict |
| --- | --- |
| Fold across shards when reading | Every reader of a transfer needs another round, the feed of resolutions among them. A shard could no longer know by itself that a timeout is resolved, on which the queue's skipping rests |
| Copy every confirmation and flag to all shards, and fold locally | 60 facts for each flag, for ever |
| Save a request, judge it as of its position, then save the ruling | A node that pauses between the two pays out long after the confirmation was answered. It only relabels the race |
| One number in the ledger, the position of the last confirmation or flag | A steady trickle of unrelated flags would starve bulk releases |
| The ledger keeps the last 256 changes to cases and flags. A release names what it read, and when | Chosen. It is a compare-and-set. A release that fails it leaves no action on record, and the node judges it again |

What is stored is still a plain action, and the fold is unchanged, so the actions of 0.1.0 replay as they did. The 256 changes
ride in the checkpoint's list of unannounced events, which spared a new format for checkpoints and backups. The price is a
second position for each release, and one more barrier. While a file of flags is being imported, more than 256 changes can fall
between a read and its save. After five tries the call then gets 503.

## What counts as confirmed

The first thought was "the case's last closing is a confirmation". That fails on the very case that was reported: 50,000 is
confirmed, 7.00 reopens the case, someone calls the 7.00 a false alarm, and the 50,000 is free. So closings form a stack, which
only `reopen` pops, and a confirmation anywhere in it covers the alerts that it saw.

A timeout whose check is still running is objected to as well. Its alerts, and so its cases, are not known yet, and no
condition could name them.

A flat refusal would leave no way to pay one innocent customer in a mule's case of hundreds. So one transfer at a time can be
released `despite` the objections through a position, which cannot cover one that the analyst has not been shown.

Not covered: an earlier leg of a confirmed ring that is itself still stopped. Nothing leads from a leg to the alerts that cite
it, and such an index would add up to seven writes to each alert. (It was [covered later](bugs/casework/known-fraud-was-called-clean.md), without one.)

## Closed cases whose transfers wait

Closing could have resolved the transfers, but that cannot be undone, and programs rely on its not doing so. A queue of all
stopped transfers would bury those of closed cases under the rest. So *Unresolved* walks the closed cases and asks for their
transfers, in pages that double, and each node remembers how far a case is resolved.
