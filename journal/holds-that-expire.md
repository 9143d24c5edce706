# Holds that expire

## The problem

A hold had no end. The bank's `GET` said `hold` for ever, and no pacs.002 followed `PDNG`. Expiry has to find the waiting transfers among billions, resolve each once, and cost the ordinary transfer nothing.

## Finding what is due

Only the last was built.

| Design | Verdict |
| --- | --- |
| The ledger keeps the waiting transfers | Under the strict policy that is one in eight, in every checkpoint. And the ledger cannot see objections |
| The leader follows the feed of decisions | It would read every row, to find one in a thousand |
| A new index of stopped rows | A write for each, and holds from before the upgrade would be missing |
| The two indexes that exist | Chosen. A stopped transfer has timed out or has a strong alert, and both lists are nearly in the order of time |

Expiry saves ordinary actions under the ordinary preconditions, with the rules among their reads. So nothing needs the leader to be the only one.

It keeps its cursors in memory. A new leader that began at the start would pass over a year of resolved holds before it reached today's. Storing the cursor would have needed an event every second.
But the ledger already keeps how far the log had come at each age, for the retention. So one sweep begins there, and a second goes over the past at its own pace. The second also returns to what had to stay.

## What went wrong

Expiry first had a timer of its own on the front loop, which ran even with the rule off. With it, a simulated flood on two shared cores timed out one of a calm bank's transfers (`FlaggedHubsTest`).
It now rides on the node's tick, and adds no task while holds do not expire. The test passed again, unchanged. One task in 100 ms is little, so that test is close to its edge.

## The price

`GET /v1/transfers/{id}` could answer from any copy, since a row never changes. A resolution can come at any time, so the call now passes a barrier and asks its shard once more.
