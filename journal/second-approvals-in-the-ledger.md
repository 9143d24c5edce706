# Second approvals, and who did what

## The problem

In a trial by a model that played a hub's fraud team, one analyst released 860,000 with the reason "ok". The same analyst unflagged a mule and made it exempt.
An admin cleared a mule flag and set it again, and nothing recorded who had. Only analysts' actions carried a name.

A second approval is worth only as much as its weakest way in, and there are nine: three calls that release, actions on accounts, `/v1/flags`, imported chunks, the rules, new tokens and enabled tokens.
A change can also be on its way at the moment at which the rule is switched on.

## Where the rule is applied

Only the last was built.

| Design | Verdict |
| --- | --- |
| Each route reads the rules, and saves a request in place of the change | Nine places to get right, and a tenth with the next call. Each needs the rules in its precondition |
| The routes do that, and the ledger refuses what they let through | The same list of guarded changes twice |
| The ledger replaces each guarded event with a request, at the batch's place in the log | Chosen. No route knows the list. A route only reports the receipt that it gets, and one that does not know that receipt answers 504, with nothing paid |

For this a release carries its transfer's amount, since the ledger does not know transfers. One without an amount counts as large.
An approval is one batch: the change, and then the answer. The ledger takes it only if that change equals the one which was asked for, so the second name cannot alter it.

Requests wait in the ledger and not on the shards. They are few, and the ledger must rule on two answers that race. That needs a bound, which is 1,000 for each name.
One bound for all would have let an analyst keep the admins from changing the rules.

Imports are the exception. A chunk's rows are saved once and never looked at again, so a request in one would be a surprise. The ledger refuses such a chunk, and the command leaves those rows out beforehand.

## What is checked again

The first plan was to judge an approved release as a new one. That refuses two things that should pass. *Release all* does not count its own open case as an objection, and an overruled objection still stands.
So only objections from the request's position on count. The request's precondition covers the gap between its read and that position.

Viewing the request from the approver alone failed on paper in the commonest flow: the first analyst asks for the release, and then closes the case as a false alarm. That is a colleague's change after the request.
So a view now has two authors.

A resend first kept the first request as it was. Then a request to unflag, overtaken by a new flag, could never be approved, and asking again only named the dead one. Now a resend keeps the id and takes the new position.
For releases that went too far: a resend with no view carried the request past a report of fraud, and an approval that had got 409 then paid. A release keeps its first position, and so do [other actions and exemptions](bugs/casework/a-late-copy-moved-a-request.md).

## The feed

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Where does the name come from? | The ledger looks up the permit's token | A name in each event would grow every row, and each route could forget it |
| Where do items lie? | On the shard `position % shards` | One shard would take all of a nightly feed of accounts |
| An import? | The ledger saves one event with a file's first chunk | An event sent by the command could be left out by any other client |
| Members and backups? | A proposal of their own | A batch is refused when disks are full, which is when one adds a node or takes a backup. And a note after the placement could be lost or doubled by a crash |

The price is a second stored copy of each row that comes through the API. Imported rows and transfers cost nothing.

An expired token is revoked by an event that the ledger saves, and not by comparing times at each request. So it cannot come back when a clock is put right, and a request pays nothing for it.

## Tests

`SecondApprovalsTest` sends forged answers and a guarded chunk straight to the log. In `OversightUnderFaultsTest`, two answers race the expiry of each of 20 holds while nodes and disks fail. `OversightIT` tries the ways in on real nodes.
