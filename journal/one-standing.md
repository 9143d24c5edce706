# One standing, and one value that names it

## The problem

A model worked the console of 0.3.0 as three analysts and two admins. It got money paid, or a mule's flag lifted, over a colleague's warning in six ways, and a stale page rejected 213 transfers for good.

| Way | Cause |
| --- | --- |
| A note on one leg of a ring, a false alarm, *Release all clean* | A closing looked only at notes on the case, and a leg only at its own |
| The asker writes "STOP" while the approver's question is open | Both names counted as having seen what either had done |
| A third writes it, and the asker asks again | The approver's view was raised to the request's new position |
| A note on an account whose flag is to be lifted | An approval compared only flags |
| A declined release, and then a higher threshold | A decline left no trace on the transfer |
| A note on the payee's account | No release read accounts' notes |
| `hold_for` shortened from a page that showed the old `on_expiry` | Each rule was a thing of its own |

A quarter of the bug notes written for 0.3.0 were about casework, and most had been mended by adding a field or a case. A client said what it had seen in `seen`, `read_at`, `alerts_through`, `position`, `cluster` and a header,
and a sweep also in `checked_through` and `only`. Each way to pay chose its own subset, so each new kind of fact had to be taught to five sets of rules.

## What `seen` is

Only the last was built.

| Design | Verdict |
| --- | --- |
| A digest of the standing | Exact for one transfer, and the same for as long as nothing changes. But a bulk action has up to a thousand standings on several pages, and a sweep must spare the one that changed, not fail. A digest cannot say what changed, and the author's own note would outdate her page |
| The newest date in the standing | Stable too. But shards are read at different moments, so it needs capping by the read, and a case's newest alert is not on its first page |
| A position alone | Alerts have no positions. That was a bug once already |
| How far the read had come: position, last alert, ended checks, and the restore that they belong to | Chosen. The standing is a list of dated `Bearing`s, and `Viewpoint.missed` is the one rule. The refusal can quote what was missed |

The value is not tied to its subject. One from a case's page serves for its transfers, as in 0.3.0, and a program that sends one which it has not read deceives only itself.
For a row of actions, 0.3.0 moved the position forward after reading up to 500 alerts again to see whether that was safe. Now the position stays, and a separate part records the author's own last action.

A bare position still serves as `seen`, since the header needs that form anyway. So the call in 0.3.0's manual works unchanged.

## What is in a standing

- **Fellow legs** are those of the alerts that have the transfer, at most eight each. All transfers of its cases would have been 100,000 for a busy mule.
- **A case** has the transfers of its first 500 open alerts. No index leads from a case to the actions on its transfers. Scanning the feed of changes would have cost only what is new, but a bank's nightly rows would have kept every case from being closed.
  No closing ends a note on a transfer. But a false alarm with `resolve` at first paid over any older note that the case's file lacked, such as one on a mule's payer: the case's `seen` reached it.
  It now passes over such a transfer. The console has shown those notes in its preview, so it goes on to *Release all*.
- **A later alert** does not outdate a closing. It stays open instead, or a busy mule's case could never be closed.
- **A note must be able to end,** or one remark on a big merchant would keep all its timeouts from expiry for ever. It ends when someone who was shown it closes the case or clears the account.

With no `seen`, the same list is used, and only its warnings count. "Clean" and "may expire" mean that there is no warning by anybody.

## A page that shows only part

`seen` says how far a read had come, not what the page had on it. Three ways to pay or unflag over a note were left by that.

| Way | Cure | Not chosen |
| --- | --- | --- |
| *Release all* with the `seen` of the case's file, which lacks payers' notes | Such a `seen` also lists the positions of the remarks that the page had, and `Viewpoint.hides` is the one rule. It replaced the closing's second read, which could see other alerts on a resend | Refusing the file's `seen` would have stopped every program of 0.3.0. Naming the case in it needs that second read for each release |
| A closing weighed the first 500 open alerts | It reads pages up to 10,000 subjects, which is what a precondition can carry, and a false alarm closes no further | Reading all takes seconds for 100,000 alerts, and its precondition fits no entry. Cutting a confirmation short too would protect nothing |
| A row of `/v1/flags` | It is weighed as an action with no `seen`, but only if it changes the flag. So a nightly feed that repeats an exemption is never refused | A `seen` in each row: a feed has no page |

## Objections

A request used to hold its objections as one English clause, and an approval looked for each present sentence in it. Rewording one changed who could pay.

The first plan stored nothing: whatever stood at the request's position must have been overruled, or the request would not have been saved. That fails for the objection that a retention may have forgotten a case, which has no date.
So format 6 stores each objection's ground, subject and position with the release. A request of format 5 is still judged by its sentences, and until the upgrade is finished `despite` is the digest that 0.3.0 computes. `Overruling` has both.

A decline was at first only read from the ledger, which remembers 1,000 ended requests. One sweep can end that many. In format 6 the answer's batch puts it on the transfer's record.
A request now also counts as a write on its transfer, so two sweeps at the same moment ask once.

## Wrong guesses

- The approval's check that its request had not been renewed came first, and hid the note that had led to the renewal. The browser's test showed a refusal without the note.
- One rule for recording objections put "Released although the open case cites this transfer" on every leg of *Release all*. Only a request needs that.
- The rules' `seen` first named the cluster, so the same rules read differently after a restore. It now names a restore only if the view reaches beyond the backup, as the header does.

## The console's tests

They had replaced the page's `fetch` with one that never gave up, and moved its banner. Both hid faults of the page. The banner pushed every button down when a node paused, and now lies at the foot.
A sign-out could be called off by leaving for the provider's page, which a test had waited out.

## What it costs

Five nodes on six cores of a busy machine, and a mule's case with 2,000 open alerts. The reads are medians of 21. Each release was run once, so small differences mean nothing.

| ms | 0.3.0 | Now |
| --- | ---: | ---: |
| The case's file, with 10 alerts | 20 | 49 |
| A transfer's file | 52 | 52 |
| The preview of 125 alerts | 94 | 123 |
| One closing, with its read | 95 | 149 |
| One *Reject all* of 499 | 292 | 377 |

A clean timeout's standing takes two more questions, for its accounts' notes. The review of the design had hoped to save 300 lines. The Java code grew by about 700 instead:
the five rules became one, but cases and accounts had had no standing at all, and withdrawing and closing in one step are new.

Ten stories in the browser replay the trial and the new closing. All ten fail on the code before this change. In three of them the question closed, because the approval or the false alarm had gone through.
