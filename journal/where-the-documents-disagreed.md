# Where the documents disagreed

Readers (models) who had not written the code listed 50 places where the manual of 0.2.0 contradicted itself, or promised less than Ringwatch is required to do.
Another model judged all 50 against the manual of 0.3.0, and read the code where two pages disagreed. Nothing was run for this.

*Fixed* means that the code has changed since. *Reworded* means that a page was wrong or incomplete. *Sound* means that there is no contradiction.
*Open* means that the product falls short: the requirement stands, and the gap is a [known issue](../docs/known-issues.md).

| The manual of 0.2.0 said | Verdict | Why |
| --- | --- | --- |
| Hard searches have no bound, though alerts are due in 5 s | Open | [We know of no exact search with one](bugs/checks/a-search-that-is-too-large.md) |
| The 5 s start anew after an outage | Sound | Nothing can be recorded during one. Crashes that the cluster survives get no more time |
| The p99 of 150 ms has conditions | Open | Floods, starts and mules with very many neighbours still break it |
| After a stall, an answer can take seconds, and need not be a timeout | Open | It is right, but late |
| The deadline runs from reading the request, but not for a large one | Reworded | Its lines are meant to arrive as they are let in. The guarantees now say so too |
| Full size failed at 30,000 a second | Open | [The likely cause is fixed](bugs/checks/a-full-mule-filter-made-every-check-dearer.md), but the run was not repeated |
| Payments to a hub can time out | Open | Only in the first moments after its import or a change of shards, and always if it outgrows the heap |
| A stall of all of a shard's writers brings timeouts and refusals | Open | Those are allowed. An alert that then takes over 5 s is not |
| A true ring can be approved, with a weak alert | Sound | Every ring owes an alert, and gets it. Grading is intended, and `strict` turns it off |
| A retention narrows the promises | Sound | It is off until an operator asks to forget |
| Three bad disks, or a restore, can lose transfers | Sound | Saved means three copies |
| A search starts before its notice | Sound | It reads the graph only at an announced position, and whole legs from the log. Its verdict waits for the notice |
| Answers are exact, but colliding keys can hide a ring | Open | The chance is 2^-64 for a pair of accounts, and [each cure is dear](ring-search.md#colliding-keys) |
| A payment to a mule is only `review` if a check times out | Sound | Every timeout must be `review` |
| Any two nodes may be down, but a start waits for absent members | Open | [A disk cannot tell that it is old](bugs/cluster/a-start-waits-for-a-dead-member.md) |
| An overload can cost a bank within its share | Open | Shares are estimates, and take a moment to follow a flood |
| Refusals end in 2 s, but can outlast a stall by more | Open | [Resends exceed the spare capacity](bugs/overload/refusals-outlast-a-stall.md) |
| Any of three sites may be lost, but not with 3, 1 and 1 nodes | Reworded | No placement can give that, and `init` must say so. The page now opens with it. Service for a stated time is intended |
| With three nodes down the cluster does refuse, or only may | Sound | It depends on which three. The table of faults gives the worst case |
| A full disk refuses an admin, but takes a retention | Reworded | It takes one. The guarantees lacked that |
| A full-size node has 16 GiB, or 32 | Reworded | 16 was measured, and 32 is advised |
| No test runs two releases together, and the times of faults are old | Fixed | `LastReleaseIT` does. The times are still old, and marked so |
| A UETR that was saved with capitals needs its stored spelling | Fixed | From format 5, every path takes any spelling |
| An equal resend can get 409 | Open | Another end-to-end id or key is other content. But a true resend gets 409 too, under a new `MsgId` or if it was only presumed and its payee has become suspect |
| An action with no `seen` is not checked | Fixed | For [flags](bugs/casework/a-late-action-cleared-a-new-flag.md), [releases](bugs/casework/a-release-with-no-view-passed-everything.md) and [cases](bugs/casework/a-late-action-undid-its-authors-own.md) |
| A late change undoes nothing, but the Java client fears that it could | Reworded | The client sends a position, so it cannot. It reports the change because that may be saved |
| A partial return with no `RtrId` can count twice | Fixed | The second gets 409 |
| Some outcomes of a saved payment are refused | Open | A bare `TxId`, and a partial return after 100 outcomes |
| A trace is complete at an exempt account, and has further limits | Open | [It is now incomplete there](bugs/casework/a-trace-was-complete-at-an-exempt-account.md). Its bounds on reading stay |
| An empty page of a bank's alerts need not be the end | Fixed | [It gives 503 instead](bugs/casework/an-empty-page-of-a-banks-alerts-was-not-the-end.md) |
| That feed's cursor shows the cluster's count of alerts | Sound | The limit is on what an item shows. The count names no account or transfer |
| The feed of changes leaves some out | Open | [Operations are listed now](bugs/api/the-feed-lacked-operations.md). Outcomes have their own feed |
| Cases from weak alerts are in no feed | Fixed | [From format 5 on](bugs/casework/the-feed-lacks-cases-from-weak-alerts.md) |
| Holds do not expire while clocks disagree | Sound | The cluster cannot know then that their time is up. They expire afterwards |
| An analyst may report fraud, but not send outcomes | Sound | Outcomes come from the paying bank or the hub. An analyst reports by the transfer's own call |
| A node that is cut off answers `/v1/overview` unchecked | Open | [It goes by the tokens that it last knew](bugs/api/a-cut-off-node-checked-no-token.md) |
| `/v1/sign-in` needs a token | Reworded | It needs none |
| A request for approval ends with its token, but not with its session | Reworded | Both hold, and the page on oversight now says so |
| One run had 4 percent timeouts at a low rate | Open | [Mostly a slow shared disk](following-the-money.md#the-stall). A second of them beside wide traces is unexplained |
| A reply can take 4.5 s, and a look-up 2 s | Open | As for late answers above |
| Floods with no token delay connections and sign-ins | Open | They belong to no sender's share |
| An invalid transfer can get 429 | Sound | A whole request may be refused unread. Nothing is saved, and it gets 400 once it is read |
| An old cursor gets 410 under a retention | Sound | The operator asked to forget, and the reader is told |
| More spellings are one account than were asked for | Open | Two ids that differ only by a currency beside an IBAN, or by a slash, may be meant as two |
| An account with no qualifiers is the one that claimed the name | Sound | An absent qualifier contradicts nothing. JSON and flags could not name the account otherwise |
| A doubt can stop a whole file, and old taken ids go unreported | Open | [Taken ids are fixed](bugs/files/a-remembered-chunk-passed-for-its-rows.md). A doubtful title, a second table or 100 stray quotes still keep sound rows out, with status 1 |
| Nothing is guessed, but some things are | Open | Dotted dates, and headers or states in unknown words. [Known values under unknown names are fixed](bugs/files/a-meaning-under-an-unknown-name.md) |
| A clean timeout has no alert, or only weak ones; 200 are counted, and more released | Reworded | It has no alert in a case. From 200 on, the question says "at least" |
| `audit` can exit with 0 though a promise is broken | Open | It samples evidence, and seeks neither missed rings nor late alerts |
| The upgrade stops all nodes | Fixed | From 0.2.0 on it goes node by node. Earlier releases cannot run beside another |

Two sentences had also outlived their bugs, and are gone: that a restore lists no ends of sessions, and that a trace cannot notice a forgotten payment that was dated ahead. Both hold only for what came before format 5.

Two rewordings narrowed a promise, and were taken back: the deadline in a request of over 100 lines, and the loss of any one of three sites. Both limits are known issues instead.
