# Pages and pictures misled

**Found by** an independent tester (a model) of the console, in Chromium on five real nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A transfer whose release was asked for, or declined, said "Nobody has acted yet". The CSV lacked the approver | A request is in the ledger, and no action | The transfer's file has its `requests`, and pages tell them with its actions. The CSV has a row `approval` |
| A token to enable, a revoked token and a declined request were only an id | Their events hold no more | The page looks the id up among the tokens, or in the earlier changes |
| A request said `flow_window: PT1080H`. Two different lists of groups read the same | Values were printed as they came | Rules are in the Rules page's words, with the value in force. Lists are quoted |
| A request for an expired token could be approved, and an overtaken one had a live button | Nothing looked at the expiry, and a request was judged only when it was answered | The first is refused. Reading a request rehearses its approval, and gives the `obstacle` |
| A second report of fraud was dropped with "You reported it as fraud" | The node answers it like a resend | The page reads whose report stands, and keeps her text |
| `10.000` as a rule's amount saved 10.00 | Surplus zeros are allowed, for files | A rule refuses three decimals in a currency that has fewer |
| A wide trace's picture lacked the account with 29,000 of 30,000 | It drew the largest payments, and dropped those whose payer was not drawn | It draws a whole way to each of the largest sums |
| An arrow from A to C ran behind B | Arrows were straight | They bend until they clear all other nodes. One that cannot is drawn over them |
| "Where it rests" named an account that paid on after 200 hours | The window was not shown | It is |
| A case's time left went blank once its largest transfer was rejected, and never ticked | It was that of the listed alert | It is that of the first transfer that still waits, and counts down. A case with none says so |
| A returned transfer showed as "Approved" | Lists had no outcomes | One function shows both, everywhere |

**Tests.** `ConsoleRequestsIT` and `ConsolePicturesIT`. The requests to enable a token and to change the provider are made up in the browser there, and not by a restore or a provider.

**Cost.** A transfer's file and the list of timeouts take one more trip through the log. While holds expire, a queue reads each case's alerts up to the first that waits.

**Not closed.** A decline leaves its transfer's page after 1,000 further requests have ended. *Changes* looks back through 2,000 changes for an id.
