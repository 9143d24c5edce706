# Checking what 0.4.0 promises

The [promise check](promise-check.md) sent no report of fraud, changed no rule, released nothing by hand and had no bridge. So several promises could be broken with every check green.
A tester who wrote none of the product listed the promises, added what was missing, and ran it. **No run lost a transfer, changed a row, or gave a wrong decision, alert or release. Every run with faults missed promises about time.** [The last runs](#the-released-code) are of the released code.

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

## The first runs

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

## The released code

Another tester (a model) who wrote none of it ran the suites on the release archive of `13e33dce`, after the last change to the code. **Every check of safety held in every run. One staged power cut did not end by itself, and no run with faults passed all checks of time.**

Each ran once, with seed 1 and the suite's defaults, so those on under 8 cores were gentle. Two or three ran at once on disjoint cores of a virtual machine with 32, whose other 10 had other work. A stray process took 15 percent of one of the cores 0 to 7.
`upgrade` began on the sources of `6998cc44`. "In time" counts all rows, those of floods and outages too.

| Suite | Nodes | Cores | Stories a second | Rows | In time | Slowest alert | Safety | Checks of time missed, of 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `nine` | 9 in three sites | 0-15 | 15 | 37,248 | 87.6% | 1.2 s | Held | 4 |
| `five` | 5 | 0-10 | 15 | 45,559 | 98.4% | 1.2 s | Held | 4 |
| `memory` | 5 | 16-21 | 6 | 24,580 | 98.8% | 0.6 s | Held | 3 |
| `upgrade` | 5 | 16-21 | 6 | 18,876 | 99.8% | 0.6 s | Held | 2 |
| `short --timed` | 5 | 11-21 | 15 | 63,881 | 97.5% | 1.1 s | Held | 4, so it **failed** |
| `sites --timed` | 6 in three sites | 11-21 | 15 | 25,927 | 96.9% | 1.3 s | Held | 4, so it **failed** |
| Double faults | 9 in three sites | 0-15 | 15 | 28,738 | 89.9% | 1.5 s | Held, but **its last fault failed** | 8 |
| A power cut | 6 in three sites | 11-15 | 5 | 3,558 | 59.2% | 0.6 s | Held | 3 |

The checks had cases to judge. `nine` and `five` together had 10,043 rows through the bridge, 201 changes of the rules, 1,496 reports, 3,956 released timeouts, and 1,716 alerts for transfers whose rows say `timeout`. Each had rows in time with each of the seven reasons.
The highest peak in `memory` was 741 of 800 MiB. Every lie was caught in each run that tells them, which `upgrade`, the double faults and the controls do not.

### Time, beside a control

| No fault | Cores | Stories' p99 | Timeouts |
| --- | --- | --- | --- |
| Nine nodes, wide, for 45 s before the double faults | 0-15 | 108 ms | 1 of 2,676 |
| Five nodes, wide, with Kafka, for 45 s | 0-10 | 45 ms | 0 of 2,556 |
| Five nodes, wide and gentle, with Kafka, for 45 s | 16-21 | 90 ms | 2 of 1,100 |
| `calm`, which passed | 11-21 | 47 ms | 0 of 2,286 |

With the seconds around it, in which the clients start, the gentle control had 15 timeouts in 1,541 and a p99 of 249 ms. So the misses of `memory` and `upgrade` say little. Without `--timed` there is no beat, and a pause may be a lull of the clients. A p99 of 2 s is the bank that sends `Prefer: wait=2`.

| Run | p99 over 150 ms | Timeouts over 0.1 percent | Timeouts just after a start | Others |
| --- | --- | --- | --- | --- |
| `nine` | Ordinary 2,020 ms, calm banks 267, flood 184, calm banks in it 248 | Ordinary 837 of 7,249, calm banks 487 of 5,336, long requests 541 of 4,103, flood 168 of 10,982, calm banks in it 10 of 322 | 1,483 of 1,936 after all were killed; 31 of 2,025 after the leader was | Not normal in 2 s: 26 of 78 late during that last fault, and 81 of 2,256 after it |
| `five` | Flood 2,062 ms, calm banks in it 282 | Ordinary 26 of 14,123, flood 76 of 2,271, calm banks in it 3 of 324 | 17 of 501 after all were killed | Three pauses of 0.14 to 0.22 s, where 0.1 is allowed |
| `memory` | Ordinary 171 ms | | 15 of 3,426 | A pause of 0.14 s |
| `upgrade` | | | 24 of 1,114 after all were killed | Four pauses of 0.10 to 0.13 s |
| `short --timed` | Flood 188 ms, calm banks in it 178 | Ordinary 10 of 9,695, flood 129 of 6,503, calm banks in it 7 of 298 | 95 of 1,833 after all were killed | A pause of 0.15 s amid hard searches |
| `sites --timed` | Ordinary 217 ms, flood 212, calm banks in it 246 | Ordinary 8 of 4,689, flood 56 of 3,053, calm banks in it 11 of 333 | 33 of 1,251 after a site came back empty | 4 calls refused 6 s after a flood of 3 s had begun |
| Double faults | Ordinary 2,891 ms | Ordinary 1,905 of 4,851, long requests 780 of 2,685 | 3 of 5,750, and 5 of 460 | Five checks of refusals and recovery. These and the first two columns count the failed fault's outage as ordinary time |
| A power cut | Ordinary 328 ms, calm banks 220 | Ordinary 117 of 447, calm banks 5 of 87, long requests 75 of 120 | 971 of 2,779 | |

In `nine`, 1.4 percent timed out until all nodes were killed, and 82 percent in the first 10 s of service afterwards. Then the leader was killed again, and a third timed out for 40 s more.

### Promises that no suite tried

The manual now also promises that six members outlast double faults, and that a bank's own release overrules nothing. The commit "promises: try double faults, banks' own releases and a control" and the next added both. The one after took them out, since they change checks that CI runs and the code was frozen.

| Fault | With the dead nodes still away |
| --- | --- |
| Two members crash beside a dead one | Decisions paused for 9 s, and all the others were ready 21 s after their start |
| The leader's site is lost, and a member crashes | 10 s, and 18 s |
| All are killed just after that site's return, and the leader stays dead | **The log still waited for it after 240 s,** and went on once it was started |
| All are killed with six members, and the leader stays dead | All the others were ready 44 s after their start |

The site's loss had shrunk the log to five. Its nodes were ready again, and the log had begun to take a sixth member about 1.5 s before the kill. So the rule for five applied, as designed, but the guarantees did not say that a cluster of nine can be in that state. They do now.
The fourth row is a new fault that first waits for six members. It ran on six nodes, and does not undo the third. While that failed run waited and recovered, `five` and the power cut were starting on the same cores.

Banks released 37 of their own payments, none over an objection, and 12 more were refused as left to the hub.

### What passes without being judged

- A timeout's row may list any part of its findings, so only its alerts are held to the judge.
- No guard requires that a release was refused, a timeout released or an imported row sampled. They were counted in these records instead.
- An import that exits with 1 is not held to its list of refused rows, and the peak memory of a killed node is lost.
- The 5 s of an alert begin at its transfer's first acknowledgement. Reports' alerts, and those of transfers that were never acknowledged, are not timed.

Besides [what the first runs left out](#the-promises-and-what-judges-them), these did not judge banks' flags and lists, `/v1/report`, backups in S3, `long`, `rebuild` or `upkeep`. No timed suite had an idle machine.
