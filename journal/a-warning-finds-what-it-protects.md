# A warning finds what it protects

**The problem.** Testers of 0.4.0 got money paid, or a protection lifted, over a note or report that the actor had never seen, in about a dozen ways. Each action had its own list of what to read. A release read its transfer's accounts and fellow legs. A flag read the account and its mule case.
Only a closing read a case's other transfers, from the start each time, and it stopped at 10,000. Earlier releases had mended such finds by adding to one list.

**What is needed** is a join. Alerts say which transfers and accounts a case has, and lie on the case's shard. Remarks lie on the shards of their transfers and accounts. Either can come first, and either side can be large.

## Options

Only the last was built. The others were ruled out by reading the code, and have no measured numbers.

| Option | Why not |
| --- | --- |
| Each remark names its cases and accounts, and the writer stores it under them | This was the plan. A case that cites the transfer later would miss it. Nothing leads from a payer to its cases, and a hub has thousands. What 0.4.0 stored would need a pass through the log, and until the upgrade is finished the old scans would have to stay beside it |
| The writer looks up the other side, and stores the pair | A copy that is being rebuilt lacks the past, so copies would differ. The case's shard does not have the payer |
| A stored list of all remarks, each tested against the case | A page would cost all the remarks that the cluster has ever had |
| Scan the case without a limit | *Release all* would read the case once for each batch, and so would every bank's release |
| **An index in the reading node's memory, fed from both sides** | Chosen |

## What was built

`WarningSearch` is the one function. A transfer, case or account gives it a scope: the subjects next to it, and its cases. An account answers with its actions and the newest reports against it. `CaseIndex` holds the keys of all that one case has, and which of those have remarks. It grows by the alerts that it lacks,
and by the actions that the node has seen in the log since its last read. Nothing is stored, so it covers what every release wrote, works in format 6, and cannot differ between copies.

| Bound | At the bound |
| --- | --- |
| 512 alerts in hand | The next round. A query that runs out of time or memory keeps its progress, and is run again up to 16 times |
| 128 cases and 786,432 keys, in 16 MiB | The case that was read longest ago is dropped. One that is larger by itself takes every later remark for its own, which can only refuse |
| The last 32,768 actions | An index that is further behind is made anew |
| Remarks on 200 subjects of a case, notes first | One warning stands for the rest, and the page says so |
| 32 cases that name an account without being its own, and 32 that only cite a transfer, or as few as 4 for each of many | Of the rest, [only the case's own actions](bugs/casework/only-the-newest-cases-were-weighed.md) are read. An open citing case is an objection anyway |

A precondition used to name each of a case's transfers and accounts. From format 7 on it is one word with a bit for each of 61 groups of names, and a remark writes its group. So a large case's release is judged again if any remark lands in the moment between its read and its save.

## Who is a colleague

Reading more makes more pages stale, and the busiest case must still be closable. So expiry and late checks are in no standing, and nor is a bank's release. A report or a bank's rejection stops only what lets money go. A report is no warning against a payment that was checked after it,
or no bank could release any `reported` payment. A note on another payer is news to a page, but stops no bank.

## Costs

A clean timeout takes five questions, as before, and each of its two accounts one more scan of its shard. The first version asked apart for the payee's reports, and for nobody else's. A model of casework then showed a late check releasing the stolen money as it left a reported account. Reading a case of 3,000 alerts again, after one more alert and a note, takes fewer than ten questions.
A node's first read of a case takes three questions for each payment to a mule.
