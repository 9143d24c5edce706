# A model of casework

## The problem

The searches have an oracle, and testers found no fault in them. Casework had none, and testers found a dozen bugs an hour in 0.4.0.
Its tests were written beside the code, so they shared its blind spots. An independent tester (a model) therefore wrote
`promises/model/` from the manual and `openapi.json`. It had the list of known bugs, a few words for each, but had read neither the code nor the scripts that show them.
It read the code only after the first version had landed.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| What is predicted | Three answers: must be refused, must succeed, or either. A warning is `unsure` where the manual reads both ways | Every status, which would be a second implementation with bugs of its own |
| What is judged | The difference between two readings of a story | The status alone, which misses a 409 that closed the case and a 200 that saved nothing |
| Findings | Taken from the cluster. Only `mule`, `from_mule`, `reported` and `ring` are predicted, since casework changes them | A second oracle |
| What a page showed | Every note has words of its own, and the page's text is searched for them | The page's age alone. On 0.4.0 many fresh pages lacked a report |
| Rules, which all stories share | The stories of a round step together, and the rules change between two steps | A cluster for each story, which takes 20 s to start |
| Timeouts | One cluster with a deadline of 1 s, and three nodes paused for 1.4 s. A timeout from a slow machine is just another story | A second cluster with a deadline of a microsecond. `init` takes none under 150 ms |
| Reading | Only the step's subject and what the feeds name, and everything at the end | Everything after each step. Two rounds of 60 stories took 50 and 35 s so, and 27 and 30 s now, on four shared cores. The nodes take over 90 percent of the processor time |
| After a failure | A story goes on, unless an effect was wrong | Ending it, which let common bugs hide rare ones |
| Shortening | All candidates are told side by side in one round, with a rest in place of each step left out, so the hub's events keep their places | One after another, at half a minute each |

## What it finds in 0.4.0

The known bugs of casework made 23 ways. The first version found 18, with `promises/run model --rounds 12 --stories 100`.
Counts are of its 1,200 stories. The stories of the rarer ways were shortened, to see that each was the way in the list. A dash means that several kinds of failure share the way.

| Way | Found | Stories |
| --- | --- | --- |
| A stale page passes over a note or report: in a release, a false alarm, an exemption, its approval, and the removal of a flag | All five | - |
| A one-step closing is half saved | Yes | 5 |
| Confirming fraud ends a case's note | Yes | - |
| A new report gets 200 and is dropped | Yes | 90 |
| A bank releases in a case that an analyst has taken | Yes | 5 |
| A weak ring's new mule disputes nothing | Yes | 1 |
| Old declines stop counting | Yes | 1 |
| One name drops an account's `bank` | Yes | 3 |
| One name pays by taking back a return | Yes | 9 |
| Two analysts trust a ring | Yes | 21 |
| A rule for a misspelt bank is taken | Yes | 25 |
| `money` is wrong after an approved return, a return in parts, and one that is taken back | All three | 9, over 200, about 100 |
| A bank releases a timeout that would have been held | No. It has the rule, but no story broke it | |
| One name gets round approvals by a declined token | No. It tries a switch for such a bank, which 0.4.0 refuses | |
| Reports under a reused id share a verdict | No. It sets no retention | |
| Closings weigh only 10,000 items | No. A story has at most eight transfers | |
| The approver cannot read a change of rules | No. It does not use the console | |

The first scenes found fewer. Scenes for returns in halves, for banks and for flags were added with the list in view, so 18 overstates what it would find of bugs that nobody has named.
Ways that show in one story of 1,200 need the long run. The three rounds of `./run-tests` catch the common ones: 98 of their 180 stories fail on 0.4.0.

## What it found in the fixes

- A report against an account reached only the payments to it. A late check released the stolen money on its way out, and a stale false alarm cleared that account's ring. Mended.
- A reporter's second reason got 200 and was dropped, and its resend then outlived a false alarm. Mended.
- A stale false alarm passes over a mule flag that came as a row, which is the only way that a bank has. [Mended later](bugs/casework/a-false-alarm-over-a-banks-flag.md).

Races of notes and reports against actions showed nothing of their own, and neither did 700 stories under kills and pauses.

## Wrong guesses

- That a false alarm ends a confirmation. Only reopening does.
- That a note can be put on an account that no payment has named.
- That a fresh position is a fresh page. It shows no notes, so a row of reference data may be refused for them.
- That taking or reopening a watched case bars a release. The manual says that it does not.
- That a release which *Release all clean* had asked for was automatic, when a second name had approved it.
- That a lead of up to 50 ms makes a race. Calls took some hundreds on the shared machine, so the lead now follows their recent time.

Four demands were dropped after the fixes had landed, since the manual now says otherwise or the demand went beyond it:

- A report from before a payment stops no release that has no page, and a case's first report stops no false alarm.
- One admin may take back a return of a payment that had never been stopped.
- A row that exempts an account need not have seen a newer mule flag, and one that only makes a request is judged when that is approved.
- A page may list a report against an account without its words.
