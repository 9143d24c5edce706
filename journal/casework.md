# Queues and actions on stores that only grow

## The problem

Every stored fact is written once and follows from the log. Rebuilding a copy by union depends on that. But an analyst's
world changes all the time: cases are taken and closed, and a queue by value is reordered by every alert. The volume is
not small either. On generated traffic 13% of transfers were held and 144,000 of them raised 26,958 alerts, and after two
minutes one mule's case already had over 1,000.

## Actions

Three designs were weighed, and only the last was built.

| Design | Verdict |
| --- | --- |
| Keep each case's state in the ledger, which refuses a clash | The ledger is copied whole into every checkpoint, and would grow with every case ever touched |
| Let the writer store the new state | A copy that is being rebuilt lacks the earlier actions, and would store another state than its peers |
| Store every action, and fold them when reading | Chosen. The fold is the only place that knows what a clash is |

The price is two more reads for an action: one before, so that a known clash is not saved, and one after, to learn who won
a race. The feed of resolutions indexes every release and rejection, and its reader drops those that the fold refuses.

Closing carries the number of the last alert that the analyst's page knew of. Without it, a mule's case would stay closed
while new payments to that mule were held unseen.

## Queues

The index holds alerts, not cases, so nothing in it ever moves. A case stands where its first open alert does, and the
reader passes over the rest. That makes a case's value its largest open alert, and not a sum, which no write-once key can
sort by. It also rules out later pages: a second page cannot know cheaply which cases the first one had.

Only the order by value has an index of its own. The orders by age read the feed of alerts, which saves a write for each
alert and costs a long scan under a narrow filter. The benchmark shows both sides: 10 to 18 ms without a filter, and with a
filter that 0.2% of alerts pass, 82 to 168 ms, or up to 351 ms and an incomplete answer once 10,000 cases were closed. Every scan is cut
into questions of 1,000 entries, so one query never keeps a node's query lane for long.

The two facts for each alert (by value, and from its transfer) were expected to cost a few microseconds each. They cost
more: an alert's CPU time on the writing thread went from 26.3 to 40.8 µs in one run and from 17.2 to 28.8 in another,
with one store taking all 60 shards on a loaded machine. At 0.19 alerts a transfer and three shards in five on a node, that
is 1.3 to 1.7 µs a transfer. The index by value is written at random places, and is the first thing to move off that
thread if it matters.

Timeouts differ from cases in that nearly all get resolved, so a plain scan would soon pass over millions. Each node
remembers the stretches in which it found none waiting. This cannot go stale, since a resolution is final. Whether a late
check has ended is asked of the ledger first, and the shards are read after a second barrier, so that "clean" never means
"its alert is not written yet".

## What the screenshots changed

- Neighbours were first placed in rings around an account. Arrows to the outer ring ran under the inner one, and seemed to
  join accounts that had nothing to do with each other. Payers now stand to the left and payees to the right.
- The sentence first named the ring's IBAN, which buried its two amounts.
- A case with 188 stopped transfers could be closed in one click, but its transfers only one by one. That led to
  *Release all* and *Reject all*.
- After a click on a neighbour, *Flag as mule* applied to another account than the page's title named. The dialog now
  names its subject.
