# Checking what 0.4.0 promises

The [promise check](promise-check.md) sent no report of fraud, changed no rule, released nothing by hand and had no bridge. So several promises could be broken with every check green.
A tester who wrote none of the product listed the promises, added what was missing, and ran it. **No run lost a transfer, changed a row, or gave a wrong decision, alert or release. Every run missed promises about time.**

## The promises, and what judges them

The numbers are those of [Guarantees](../docs/guarantees.md). The first six contain the four promises of the product's brief.

| Promise | Judged by | New |
| --- | --- | --- |
| 1. Saved is on three nodes, and survives two bad disks | `saved_is_never_lost`, `saved_needs_three_nodes` | |
| 2. One row, which never changes | `one_row_that_never_changes`, `an_id_has_one_content` | `watched_reasons` is compared too |
| 3. Judged against exactly the events up to its position | `decisions_are_right`, `positions_follow_real_time` | `reported`, rings that are all `trusted` or all but one |
| 4. Alerts cite only the announced | `alerts_cite_only_the_announced`, `evidence_is_true` | The evidence of `reported` and `report` |
| 5. One alert for each finding, within 5 s | `one_alert_for_each_reason`, `alerts_take_five_seconds` | Watched alerts |
| 6. A late check is `timeout`; 150 ms and 0.1 percent | `a_check_begun_after_its_deadline_times_out`, `timing.py` | |
| 7. A refusal saves nothing | `refused_is_not_saved` | |
| 8. Reads are current, and feeds are the same everywhere | `lookups_are_never_wrong`, `feeds_agree_on_all_nodes` | Resolutions are followed during the faults |
| 9. No release over an objection | `nothing_is_released_over_an_objection` | All of it, for mule flags and open cases |
| 10. An export has every item once | `the_export_has_every_item_once` | All of it, for Kafka |
| 11. A file's rows are saved or reported | `an_import_that_succeeds_has_saved_its_rows`, on a sample | Through a full memory |
| 12. No change undoes an unseen one | `no_change_undoes_an_unseen_one` | All of it, for flags |
| `actions`, `min_amounts` and `banks` apply from their position | `a_row_has_the_rules_of_its_position`, `decisions_are_right` | All of it |
| A report raises one alert | `a_report_raises_one_alert` | All of it |
| Clean timeouts are released, once, and no others | `releases.py` | Watched findings, and `Prefer: wait` |
| A resolution is final | `a_resolution_is_final_and_was_asked_for` | All of it |
| The bridge replies once to each record | `the_bridge_replies_once_to_each_record`, and the judge | All of it |
| A node stays within its memory, is exact on cold edges, and refuses when full | `no_node_passes_its_memory`, and the judge | All of it |
| Nodes upgrade one at a time and can go back, and the new checks stay off | The suite `upgrade` | All of it |
| Two nodes or a site may fail; overload spares calm banks and staff | `two_nodes_down_stop_nothing`, `service.py` | Nine nodes |

Each new check has at least one lie in `doctor.py`, and the judge has ten more. `upgrade` tells none itself, since its first nodes lack the reasons that the lies need. Its lie is told in the other wide suites.

Not judged by these runs: power loss, slow disks, wrong clocks, a limit of memory that the kernel enforces, outcomes, expiry, second approvals, the objection of confirmed fraud, the export to PostgreSQL, and fair shares among several banks that all flood.

## Choices

**The new load is in new suites.** `calm`, `short` and `sites` send what they did, so they are no longer, and have no new story that could fail by chance.

**The judge takes the rules from the cluster, and a second check holds those to what was sent.** A change whose answer is lost has no known position, but each row names its version.

**The bridge is one more bank.** A record and its first reply are recorded as a call, so every check of safety applies to it. The topics are read whole at the end, to count the replies.

**The nodes are told their limit of memory,** and their peaks are read from `/proc`. That needs no control group.

## The runs

Each ran once, with `--gentle`, on a virtual machine whose 32 cores had a load of 30 to 220. "Own" cores were shared only with work of low priority, but for one. "In time" counts all rows, those of floods and outages too.

| Suite | Commit | Cores | Stories a second | Rows | In time | Safety | Checks of time missed, of 14 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `five` | `255e3270` | 8 shared | 5 | 4,529 | 8% of the stories' | **Stopped at its first fault:** no five approvals in 60 s | 7 |
| `upgrade` | `255e3270` | 8 shared | 3 | 12,531 | 90% | Held | 8 |
| `five` | `649d4578` | 7 own | 5 | 18,030 | 92% | Held | 5 |
| `nine` | `649d4578` | 7 own | 4 | 11,569 | **50%** | Held. One lie was not caught | 5 |
| `memory` | `649d4578` | 7 own | 4 | | | Broken off and not judged: the suite waited for the wrong sign of a full node | |
| `memory` | `9e12e2cf` | 7 own | 4 | 14,882 | 99% | Held | 3 |
| `nine` | `9e12e2cf` | 7 own | 2 | 7,291 | **47%** | Held once a check was mended, below | 5 |
| `upgrade` | `2852c087` | 32 at low priority | 3 | 11,737 | 95% | Held | 3 |
| `five`, 7 of its 16 faults | `3349f38e` | 7 own | 5 | 17,497 | 98% | Held | 3 |

Only the last run has the admission as it stood at `3349f38e`, and none has a later change.

- **Nine nodes did not get most rows decided in time on seven cores,** even at half the load. Outside floods and outages 70 and 73 percent were. Their alerts and releases were all judged, but half of their rows say only `timeout`.
- In `memory`, the edges went cold after about 1.2 million imported rows. The highest peak was 745 of 800 MiB.
- `five` on `649d4578` had 2,275 transfers through the bridge, 122 changes of the rules, 314 reports and 1,158 released timeouts. The slowest release took 4.8 s.

### Time

No run had a control without faults, so these figures show neither a gain nor a loss. A gentle run has no beat, so its pauses of 0.1 to 0.3 s may be lulls of the clients. The p99 includes a bank that sends `Prefer: wait=2`.

| | `five`, `649d4578` | `five`, `3349f38e` | `nine`, `9e12e2cf` |
| --- | --- | --- | --- |
| Ordinary load: p99, timeouts | 140 ms, 0 of 4,323 | **249 ms, 41 of 2,112** | **2,012 ms, 378 of 1,382** |
| Timeouts in the flood | **336 of 2,764** | **132 of 11,016** | **1,746 of 1,846** |
| The calm banks' timeouts in it | **2 of 109** | 0 of 98 | **24 of 58** |
| Timeouts just after all were killed | **528 of 942** | Not run | **379 of 422** |
| Slowest alert in a fault | 0.7 s | 1.3 s | 1.4 s |

## What failed, and why

| Failure | Cause | Mended |
| --- | --- | --- |
| Payments stayed `reported` after a false alarm | While `reported` is off for all banks, each report opens a case of its own, so the false alarm had ended only one. The manual did not say so | The manual. The suite now keeps the reason on for one bank, so **that state is not judged** |
| A timeout with a watched ring was never released | Another account of that ring was flagged as a mule just after it. That disputes it by design, and the manual did not say so | The manual and the check. The same record then passed |
| A timeout with a watched `reported` was never released | An analyst confirmed its case 7 s later, on a starved cluster | The check |
| Two versions of the rules seemed wrong | The check took an answer's `version` for the change's position. It can be that of a later change | The check |
| The lie that hid the `trusted` flags was not caught in the rows | Only the check of alerts caught it, since a timeout's row need not list its findings | The lie now holds a trusted ring |
| `rebuild` stopped the log for 14 s, in a run outside this table | It waited for five seats before it killed two more nodes, and six members have those at once. So three of six were down | It waits for six. That fault then passed once, on `9e12e2cf` |

## The first steps

The tutorial worked as written. The guide to going live did not, from top to bottom: it suggested the tutorial's cluster, which was stopped and already had the example's ids, and the example came after the rules that stop nothing. It now begins with a new cluster and runs the example first, and its commands worked in that order.
