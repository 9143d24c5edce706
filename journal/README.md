# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries keep the class names and
figures of their day. [The manual](../docs/architecture.md) describes today's code.

*Current* means that the code still works as the entry concludes.

## The log and the cluster

| Entry | Decides | State |
| --- | --- | --- |
| [one-ledger](one-ledger.md) | One place where all races are settled | Current, but for its deadlines |
| [who-owns-a-deadline](who-owns-a-deadline.md) | Who may call a timeout, and who checks | Current |
| [flat-batches](flat-batches.md) | Transfers stay in the log's bytes | Current |
| [log-library](log-library.md) | Apache Ratis | Current, but for gRPC |
| [log-transport](log-transport.md) | Our own transport for Ratis | Current |
| [old-disks](old-disks.md) | The guard against empty and old disks | Current |
| [replacing-a-leader](replacing-a-leader.md) | Quick elections | Current, but for slow leaders |
| [where-the-lead-goes](where-the-lead-goes.md) | One test of a leader | Current |
| [one-node-in-trouble](one-node-in-trouble.md) | Slow and lost nodes on real machines | Current |
| [asking-the-shards](asking-the-shards.md) | Groups of three, and hedges | Current |
| [ticks-and-wake-ups](ticks-and-wake-ups.md) | When packets leave and threads wake | Current, as changed by the next |
| [fewer-packets-and-turns](fewer-packets-and-turns.md) | Reports with the feed, time slices, and why the fixed cost stands | Current |
| [changing-members](changing-members.md) | Adding and removing nodes | Current |
| [copying-a-shard](copying-a-shard.md) | How a node with an empty disk gets its shards | Current |
| [surviving-a-bug](surviving-a-bug.md) | What an exception stops | Current |
| [sites](sites.md) | No site's loss is fatal | Current |
| [stamps-need-three-clocks](stamps-need-three-clocks.md) | Refusing a stamp that may be wrong | Current |
| [rolling-upgrades](rolling-upgrades.md) | The format in force, and testing against a release that does not exist | Current |
| [passing-the-lead](passing-the-lead.md) | Draining before a hand-over | Replaced by where-the-lead-goes |
| [strained-nodes](strained-nodes.md) | Taking checks from a slow node | Replaced by who-owns-a-deadline |
| [arrears](arrears.md) | The checks that a stall leaves | Replaced by who-owns-a-deadline |
| [packets-and-patience](packets-and-patience.md) | Fewer packets on many machines | Replaced by asking-the-shards and ticks-and-wake-ups |

## Checks

| Entry | Decides | State |
| --- | --- | --- |
| [ring-search](ring-search.md) | An exact search that is fast | Current, as changed by the next two |
| [search-tail](search-tail.md) | Fewer rounds for the hardest checks | Current |
| [rounds-at-full-size](rounds-at-full-size.md) | What timed out at full size after the rebuild, and the settings tried | Continued by holding-thirty-thousand |
| [a-head-start](a-head-start.md) | Searching before the notice, and not waiting for the slowest group | Current |
| [the-checks-cost](the-checks-cost.md) | Less garbage and a cache of transfers, and why the checks got no cheaper | Current |
| [holding-thirty-thousand](holding-thirty-thousand.md) | Every later run at full size, and which loop answers a question | Current |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The first release's measurements | Replaced by rounds-at-full-size |
| [hard-searches](hard-searches.md) | One sender's hard searches stay its own | Current |
| [mules-in-memory](mules-in-memory.md) | Flags and links in memory | Current |
| [strong-searches](strong-searches.md) | A second search through quiet accounts, and its cost against `strict` | Current |
| [weak-alerts](weak-alerts.md) | Where weak alerts live, and how a cluster comes to be graded | Current |
| [who-is-stopped](who-is-stopped.md) | What `bench` counts, ten million transfers, and evasive rings | Current |
| [backtest](backtest.md) | Judging again without touching live checks | Current |
| [near-mule](near-mule.md), [mule-crowds](mule-crowds.md), [storing-the-mule-filter](storing-the-mule-filter.md) | The first mule check | Replaced by mules-in-memory |

## Storage

| Entry | Decides | State |
| --- | --- | --- |
| [grow-only-stores](grow-only-stores.md) | One mechanism for all recovery | Current |
| [formats-that-grow](formats-that-grow.md) | Format tags against numbered fields, and what a new rule or check touches | Current |
| [one-account-of-the-heap](one-account-of-the-heap.md) | Bounds that cannot add up to more than the heap | Current |
| [edge-storage](edge-storage.md) | Sorted runs under a recent part | Current |
| [fact-storage](fact-storage.md) | RocksDB's settings | Current, as changed by the next |
| [the-writers-cost](the-writers-cost.md) | What storing a live transfer costs | Current |
| [packs](packs.md) | Many facts under one key of RocksDB | Current |
| [ten-minutes-on-one-machine](ten-minutes-on-one-machine.md) | What grows while a high rate is held | Current |
| [retention](retention.md) | Forgetting | Current |
| [backup-and-restore](backup-and-restore.md) | A backup at one entry of the log | Current |
| [import-in-chunks](import-in-chunks.md) | Parallel imports that keep a file's order | Current |
| [a-nodes-share-of-an-import](a-nodes-share-of-an-import.md) | A node unpacks only its own rows | Current |
| [import-depth](import-depth.md) | How many chunks are under way | Current, but for its limits |
| [relaying-an-import](relaying-an-import.md) | Graph nodes pass an import on, and a few may straggle | Current |

## The way in and the way out

| Entry | Decides | State |
| --- | --- | --- |
| [admission](admission.md) | How much to let in | Replaced by rationing, but for large requests |
| [rationing](rationing.md) | When refusals begin and end, and whom they meet | Current |
| [http-layer](http-layer.md) | Which thread runs a request | Current |
| [bounding-clients](bounding-clients.md) | The memory that clients can hold | Current |
| [replies-that-never-left](replies-that-never-left.md) | A hang under load | Current |
| [tokens-at-once](tokens-at-once.md) | Tokens that start and stop everywhere at once | Current |
| [one-account-two-spellings](one-account-two-spellings.md) | Normal forms of names, and their upgrade | Current |
| [one-precondition](one-precondition.md) | No change undoes one that its sender had not seen | Current |
| [fingerprints](fingerprints.md) | What tells a resend from a look-alike | Current |
| [who-has-a-name](who-has-a-name.md) | The first account keeps a name | Current |
| [one-dialect](one-dialect.md) | `import` settles how to read a file, and stores that | Current |
| [reading-csv](reading-csv.md) | CSV as people save it | Current, but amounts follow the whole file |
| [feeding-files](feeding-files.md) | How fast `submit` and `import` send | Current for `submit`. For `import`, see import-depth |
| [casework](casework.md) | Queues and actions on stores that only grow | Current |
| [weak-alerts-in-casework](weak-alerts-in-casework.md) | Explaining strength, and finding an account's alerts without an index | Current |
| [releases-in-log-order](releases-in-log-order.md) | No release after a confirmation of fraud | Current |
| [exports](exports.md) | Each result exactly once | Current |

## The process, tests and tools

| Entry | Decides | State |
| --- | --- | --- |
| [warm-up](warm-up.md) | Warming a node before it is ready | Current |
| [stalls](stalls.md) | The collector, the C heap and upkeep | Current, but upkeep goes in turns |
| [a-compiler-bug](a-compiler-bug.md) | One optimisation of the JVM stays off | Current |
| [finding-node-processes](finding-node-processes.md) | Which process is a node | Current |
| [packages](packages.md) | How the code is grouped | Current |
| [simulator](simulator.md) | A whole cluster from a seed | Current |
| [promise-check](promise-check.md) | Checking the promises from outside | Current |
| [a-suite-for-upkeep](a-suite-for-upkeep.md) | Bad files and an operator's work, on real processes | Current |
| [tests-on-two-cores](tests-on-two-cores.md) | Tests that pass on a small machine | Current |
| [tests-side-by-side](tests-side-by-side.md) | One build, and four lanes of tests | Current |
| [workload-by-index](workload-by-index.md) | Generated rows as functions of their index | Current |
| [checking-a-benchmarks-answers](checking-a-benchmarks-answers.md) | Right answers at any size | Current |

## Records of runs

| Entry | Measures | Code |
| --- | --- | --- |
| [what-the-fixes-cost](what-the-fixes-cost.md) | The main job before and after the fixes below | `9def077` |
| [roofline](roofline.md) | What a transfer needs, and what it took | 0.1.0 |
| [full-size](full-size.md) | 1.5 billion transfers on 37 machines | Up to 0.1.0 |
| [one-machine-speed](one-machine-speed.md) | Batching and the collector | Up to 0.1.0 |
| [an-hour-under-faults](an-hour-under-faults.md) | A soak with a retention | Before 0.1.0 |
| [first-end-to-end](first-end-to-end.md) | The first version that worked | Before 0.1.0 |

## Bugs

Each says who found it, how it showed, its cause, its fix, its test and its cost. The README lists those that are [still open](../README.md#known-issues).

- [A bank's token read other banks' hard searches](bug-a-bank-saw-other-banks-searches.md)
- [A bridged partition timed transfers out](bug-a-bridged-partition-timed-out.md)
- [The burst after a pause timed itself out (open in part)](bug-a-burst-timed-itself-out.md)
- [A caller in a port's first moment could end its node](bug-a-caller-in-a-ports-first-moment.md)
- [A change that the network held up undid a newer one, though its sender did as the manual said](bug-a-change-held-up-in-the-network.md)
- [A changed file undid later changes](bug-a-changed-file-undid-later-changes.md)
- [A ring that takes 0.1 s alone waited over 40 s behind its bank's hard searches](bug-a-cheap-ring-behind-hard-searches.md)
- [A transfer beside an import got no alert until some other event was saved](bug-a-check-waits-for-the-next-notice.md)
- [A chunk of valid rows ended an import with 413](bug-a-chunk-grew-past-its-limit.md)
- [An action that kept a case as it was got 200, and was not saved](bug-a-correction-was-taken-for-a-resend.md)
- [A feed's cursor from before a restore skipped items](bug-a-cursor-from-before-a-restore.md)
- [A node that had been cut off saved a transfer a second time](bug-a-cut-off-node-saved-a-transfer-again.md)
- [A damaged `.gz` saved altered rows, and what followed a member vanished](bug-a-damaged-archive-was-saved.md)
- [A file that was replaced during its import was read as the old one](bug-a-file-replaced-during-its-import.md)
- [A flagged hub stopped every check](bug-a-flagged-hub-stops-every-check.md)
- [A clock that stepped back and forth made a retention forget early](bug-a-flapping-clock-forgot-early.md)
- [A flipped bit in the list of seats spread to other members](bug-a-flipped-bit-in-the-seats.md)
- [One bank's flood timed out a calm bank for as long as it lasted](bug-a-flood-timed-out-a-calm-bank.md)
- [Every payment to the partner of a mule's former account timed out](bug-a-former-link-read-for-ever.md)
- [An election on a full disk cost a member its whole log](bug-a-full-disk-emptied-the-log.md)
- [A half-copied `nodes.json` ended an exporter](bug-a-half-copied-roster-ended-the-export.md)
- [`init` took host names that no node could call](bug-a-host-that-no-node-could-call.md)
- [A change that got 504 was saved however late, and undid newer ones](bug-a-late-copy-undid-newer-changes.md)
- [Under a retention, a leg of confirmed fraud outlived its alert and could be released](bug-a-leg-outlived-its-confirmed-alert.md)
- [A log that could not be read was deleted, and so was the copy of a damaged one](bug-a-log-that-was-out-of-reach-was-deleted.md)
- [The mark "no resend" rejected saved payments](bug-a-mark-for-no-resend.md)
- [A mule that was cleared and flagged anew was paid, with no objection](bug-a-mule-flagged-anew-was-paid.md)
- [A mule that was given a wide identifier timed out other banks](bug-a-mule-was-given-a-wide-identifier.md)
- [Under `ring_skips_exempt`, a search started again for each exempt account](bug-a-new-start-for-each-exempt-account.md)
- [A node that the log had outrun gave up its data without looking for another copy](bug-a-node-gave-up-its-last-copy.md)
- [A note's position vouched for changes that its author had not seen](bug-a-note-vouched-for-unseen-changes.md)
- [A page from before a restore undid a colleague's confirmation](bug-a-page-from-before-a-restore.md)
- [A payroll run whose payments share one time stalled everybody's checks](bug-a-payroll-run-at-one-instant.md)
- [A position from before a restore guarded nothing](bug-a-position-from-before-a-restore.md)
- [A proposal that met its leader stepping down could end the node](bug-a-proposal-met-a-leader-stepping-down.md)
- [A proxy's 503 hid a change that was saved](bug-a-proxys-503-hid-a-saved-change.md)
- [Behind a proxy, the console hid that a release may have been done](bug-a-proxys-page-hid-the-doubt.md)
- [A node that reached no copy of some shard stayed ready, and showed no alert](bug-a-ready-node-that-shows-no-alert.md)
- [A refused row decided how a whole file was read](bug-a-refused-row-settled-the-spelling.md)
- [A release that met a retention's cutoff paid a leg of confirmed fraud](bug-a-release-slipped-past-a-cutoff.md)
- [A resend under a former name got 409 once its edges were forgotten](bug-a-resend-under-a-former-name.md)
- [A closing that was sent again without `alerts_through` counted twice, or got 409](bug-a-resent-closing-counted-twice.md)
- [The resend of a saved `unflag_mule` got 404](bug-a-resent-unflag-got-404.md)
- [A restore that was unpacked over old data folders never respelt its names](bug-a-restore-over-old-folders-never-respelt.md)
- [A restore brought back revoked tokens, and did not say so](bug-a-restore-revived-tokens-unsaid.md)
- [A restored cluster refused banks for the checks that it had inherited](bug-a-restored-cluster-refused.md)
- [A resumed import set things back](bug-a-resumed-import-set-things-back.md)
- [A shorter retention needed room before it gave any](bug-a-retention-needed-room-first.md)
- [A request was carried out after its token's revocation had answered](bug-a-revoked-token-ended-its-request.md)
- [A search that is itself too large (open)](bug-a-search-that-is-too-large.md)
- [A second payment under one UETR got `ACCP`, unsaved](bug-a-second-payment-under-one-uetr.md)
- [A second table was read by the first one's header](bug-a-second-table-read-by-the-first-header.md)
- [A cut of under a second hid a hang-up](bug-a-short-cut-hid-a-hang-up.md)
- [An action with a stale `seen` undid its author's later action, or a later flag](bug-a-stale-action-undid-a-later-change.md)
- [A cluster that started under load timed out hundreds of transfers](bug-a-start-under-load-timed-out.md)
- [A start of all nodes waits for a dead member (mended for planned stops)](bug-a-start-waits-for-a-dead-member.md)
- [The chunks of a stopped import landed above the next import](bug-a-stopped-import-undid-the-next.md)
- [`HardSearchesIT` failed on a busy machine](bug-a-test-of-hard-searches-turned-on-noise.md)
- [A second payment under one `TxId` got `ACCP` if only the first had its own time](bug-a-twin-with-its-own-time.md)
- [A very large search waited for two other banks' to end](bug-a-very-large-search-waited-for-two-others.md)
- [An `up` that waited for a node kept another `up` from starting it](bug-a-waiting-up-kept-another-out.md)
- [An action could cross an imported flag, and a closing a colleague's release](bug-actions-crossed-imports-and-resolutions.md)
- [A transfer's alerts waited for its slowest check](bug-alerts-waited-for-the-slowest-check.md)
- [A short stall early in a load passed for a surge](bug-an-early-stall-passed-for-a-surge.md)
- [During an import of flags, an analyst was told that a colleague had acted](bug-an-import-passed-for-a-colleague.md)
- [An import undid changes that were made meanwhile](bug-an-import-undid-changes-made-meanwhile.md)
- [A peer's old disk could vouch for files that were then deleted](bug-an-old-disk-vouched-for-a-copy.md)
- [An old exporter's bookmark stopped the new one for good](bug-an-old-exporter-spoiled-the-bookmark.md)
- [The files that an earlier release's import had not reached undid later changes](bug-an-old-imports-unreached-files.md)
- [A hub's older sketch replaced a newer one, and `near_mule` was missed](bug-an-older-sketch-replaced-a-newer.md)
- [An outage in which the log kept its leader counted as age](bug-an-outage-counted-as-age.md)
- [An upgrade forgot that a node had been declared lost](bug-an-upgrade-forgot-a-lost-node.md)
- [The upgrade kept phones that name nothing](bug-an-upgrade-kept-phones-that-name-nothing.md)
- [An upgrade to HTTP/2 with a body hung](bug-an-upgrade-that-expects-to-continue.md)
- [A rerun with an option called unsaved rows saved](bug-another-reading-hid-rows.md)
- [After the upgrade, `audit` called a sound cluster broken](bug-audit-after-an-upgrade.md)
- [One line with the payee `N/A` timed out the good lines of its request](bug-bad-line-timed-out-its-neighbours.md)
- [One bank's malformed lines stalled a node's other banks](bug-bad-lines-stall-other-banks.md)
- [Search needed the prefix for a bank whose last token an older release revoked](bug-banks-that-an-older-release-revoked.md)
- [A connection that broke in its first head wrote an error into the log](bug-broken-connections-filled-the-log.md)
- [Two bulk releases strayed from the question that they had asked](bug-bulk-releases-strayed-from-their-question.md)
- [On a small heap, payments to a hub ended every copy of its shard](bug-caches-outgrew-a-small-heap.md)
- [A caller with no token could end a node, or keep everybody out](bug-callers-with-no-token.md)
- [While a shard stalled, casework denied a decision that the bank had been told](bug-casework-denied-a-timeout.md)
- [A node that had much to catch up with ran out of heap at every start](bug-catching-up-ran-out-of-heap.md)
- [Calls of the Java client that never ended, or not as documented](bug-client-calls-that-never-ended.md)
- [The console paid from stale pages, and paid a case that was not on screen](bug-console-paid-from-stale-pages.md)
- [The console said untrue things](bug-console-said-untrue-things.md)
- [Disks that filled one after another ended three nodes](bug-dead-full-disks-did-not-count.md)
- [`down` depends on the folder's lock, and does not hold it (open)](bug-down-and-the-folders-lock.md)
- [Correcting a short `records` left `edges` short](bug-edges-stayed-short.md)
- [A cursor from an empty feed never got 410](bug-empty-feed-cursor-missed-the-retention.md)
- [The install recipe put every key on every host](bug-every-host-got-every-key.md)
- [The exporter skipped cases after a restore, and died under a retention](bug-export-cursor-of-cases.md)
- [The exporter went on with a restored cluster that was behind its target](bug-export-followed-a-cluster-that-was-behind.md)
- [`export --once` never ended beside another exporter, and lost commits stayed lost](bug-export-waited-for-nothing.md)
- [An exporter kept to PostgreSQL's standby](bug-exporter-kept-to-a-standby.md)
- [An exporter kept to nodes that had left](bug-exporter-kept-to-nodes-that-had-left.md)
- [Former members started a second log](bug-former-members-started-a-second-log.md)
- [Four leads in casework and the client](bug-four-leads-in-casework-and-the-client.md)
- [On two cores, hard searches made another bank's alert late (open)](bug-hard-searches-on-two-cores.md)
- [A node whose disk hung stayed ready, and pinned the log](bug-hung-disk-pinned-the-log.md)
- [A member whose log volume hung stayed ready, and kept its seat](bug-hung-log-volume-kept-its-seat.md)
- [`import` misjudged how earlier releases had learnt a file's spellings](bug-import-and-how-earlier-releases-learnt.md)
- [After an upgrade, `import` called unsaved rows saved, and known files new](bug-import-counts-across-an-upgrade.md)
- [Joined empty values linked strangers, and quotes became part of an account](bug-joined-empty-values-and-quoted-names.md)
- [*Release all clean* paid legs of a confirmed ring, and a mule's own payments](bug-known-fraud-was-called-clean.md)
- [One local number in 97 was taken for an IBAN](bug-local-numbers-taken-for-ibans.md)
- [Two lone quotes swallowed the rows between them](bug-lone-quotes-swallow-rows.md)
- [Long text in a pacs.008 held a node's workers, or got the whole message refused](bug-long-text-in-a-pacs008.md)
- [An exporter that was lost in the middle of a page locked out the others](bug-lost-exporter-locked-out-the-others.md)
- [A command whose output could not be written exited 0](bug-lost-output-passed-for-success.md)
- [Flagging many busy accounts ended nodes, and again at each start](bug-many-busy-mules-ended-every-node.md)
- [Many readers of cases at one node all failed](bug-many-readers-of-cases-all-failed.md)
- [An upgrade with a million respelt phones ran out of heap](bug-many-phones-ended-the-upgrade.md)
- [Marks for none still linked strangers](bug-marks-for-none-that-linked.md)
- [Searches of middling size are charged to nobody (open)](bug-middling-searches-are-charged-to-nobody.md)
- [A node that was given another's data folder dropped its shards](bug-mixed-up-folders-lost-shards.md)
- [One bank's costly mule checks got all banks refused](bug-mule-checks-counted-against-nobody.md)
- [A flag that a spreadsheet had rewritten landed on another account](bug-names-changed-by-spreadsheets.md)
- [Names that are wrongly one, and why they stay](bug-names-that-cannot-be-mended.md)
- [`submit` named no cause for JSON from Windows](bug-ndjson-from-windows.md)
- [A neighbour was shown with transfers that were forgotten](bug-neighbours-counted-forgotten-transfers.md)
- [A lost node's copies went nowhere, or where they did not fit](bug-no-room-for-a-third-copy.md)
- [With two links cut, nobody took a dead node's checks over](bug-nobody-took-a-check-over.md)
- [`nodes add` started a node that was declared lost](bug-nodes-add-started-a-lost-node.md)
- [Nodes that joined together got too few shards](bug-nodes-that-joined-together-got-too-few-shards.md)
- [One old `facts/` folder gave wrong answers, and made three copies delete themselves](bug-old-facts-wiped-three-copies.md)
- [In a stall, the resend of a transfer that 0.1.0 saved got 400](bug-old-resend-called-invalid.md)
- [One clock that was ahead for a moment moved all later stamps](bug-one-clock-moved-all-stamps.md)
- [One payment to a cleared mule stopped other banks for over a minute](bug-one-far-end-was-judged-for-each-edge.md)
- [One node stayed open in an overload, and let in what the others refused](bug-one-node-stayed-open-in-an-overload.md)
- [One `reopen` that reached two nodes at once counted twice](bug-one-reopen-counted-twice.md)
- [Equal payments under one `TxId` all got `ACCP`, and a lone resend got `RJCT`](bug-one-txid-in-a-message.md)
- [Only the edges' volume was watched, so a damaged node never healed](bug-only-the-edges-volume-was-watched.md)
- [Some overload stories fail on other seeds (open)](bug-overload-stories-turn-on-their-seeds.md)
- [`--overwrite` did nothing for a file that was known](bug-overwrite-skipped-a-known-file.md)
- [A backup that no restore could load, and a rebuild that ended healthy nodes](bug-pages-from-unlike-copies.md)
- [One ping for each change ended HTTP/2 sessions](bug-pings-ended-http2-sessions.md)
- [Promises of time that still miss (open)](bug-promises-of-time-that-still-miss.md)
- [The first payments to a large hub got other banks refused](bug-reading-a-hub-fills-the-check-loops.md)
- [A node that reached only a copy which was cut off from the log stayed ready](bug-ready-beside-a-stale-copy.md)
- [Refusals outlast a stall of all writers (open)](bug-refusals-outlast-a-stall.md)
- [*Release anyway* counted above a later confirmation of fraud](bug-release-counted-above-a-confirmation.md)
- [Removing all five members of the log never ended](bug-removing-all-members-never-ended.md)
- [A hub whose payers had paid twice ended every copy of its shard](bug-repeat-payers-ended-a-hubs-shard.md)
- [Two banks' floods kept a third bank's search from starting](bug-resting-searches-kept-their-leases.md)
- [A restore held every node's edges in its own memory](bug-restore-held-all-edges.md)
- [A graph node that returned after a loan was ready with no shards](bug-returned-node-held-nothing.md)
- [Under a retention, a reused id took resolutions out of their feed](bug-reused-id-hid-resolutions.md)
- [`token revoke` reported 404 for the token that it had revoked](bug-revoke-reported-404.md)
- [Six ways in which a node's room was misjudged](bug-room-was-misjudged.md)
- [An old cluster's `nodes.json` locked a restored node out](bug-roster-of-another-cluster.md)
- [`token rotate` as root left the old token working, and the nodes unable to start](bug-rotate-as-root-locked-nodes-out.md)
- [A node that could not be seated held up every replacement](bug-seat-offered-to-a-node-out-of-reach.md)
- [While two seats moved, two wrong clocks moved all stamps](bug-seats-moved-past-wrong-clocks.md)
- [`+3.000` was saved as 3.00, and `06.03.2026` ignored `--date-order`](bug-signed-amounts-and-dotted-dates.md)
- [The simulator missed long rebuilds, and two planted bugs](bug-simulator-missed-rebuilds.md)
- [Accounts above their header were skipped as a title](bug-sorted-accounts-taken-for-a-title.md)
- [A node deleted sound files on a suspicion](bug-sound-files-were-deleted.md)
- [`submit` printed 429, "Not saved", for saved transfers](bug-submit-called-saved-transfers-refused.md)
- [`submit` ran out of heap on a pacs.008 of a million payments](bug-submit-held-a-whole-message.md)
- [`submit` ignored its options for NDJSON and XML](bug-submit-ignored-its-options.md)
- [The answer to `take` vouched for a release that its author had not seen](bug-taking-a-case-vouches-for-a-release.md)
- [Over a slow link the Java client took healthy nodes for frozen](bug-the-client-floods-a-slow-link.md)
- [The Java client could call a saved transfer refused](bug-the-client-forgot-its-doubt.md)
- [The Java client hung on a URL with no port](bug-the-client-hung-on-a-url-with-no-port.md)
- [The Java client never replaced a dead connection](bug-the-client-keeps-dead-connections.md)
- [A broken connection overflowed the Java client's stack](bug-the-client-overflowed-its-stack.md)
- [After three nodes were killed, the log came back before the shards](bug-the-log-came-back-before-the-shards.md)
- [A title was taken for the header, and `high-risk.csv` was skipped](bug-title-taken-for-header.md)
- [Trails that met at one account were tried in pairs, in one step](bug-trails-joined-in-pairs.md)
- [Payments between two accounts that often pay each other timed out other banks](bug-two-accounts-that-pay-each-other.md)
- [Two changes of the retention at once undid each other](bug-two-changes-of-retention-undid-each-other.md)
- [Two commands created one cluster, and it refused its own admin token](bug-two-commands-created-one-cluster.md)
- [Two statuses promised more than was true](bug-two-statuses-promised-too-much.md)
- [Two wrong clocks can still decide the stamps (open)](bug-two-wrong-clocks-can-still-win.md)
- [Unicode forms, `(0)` in a phone, and padded customers](bug-unicode-forms-trunk-zeros-and-padded-customers.md)
- [`up` waited for a node that had left](bug-up-waited-for-a-node-that-had-left.md)
- [In version 13 of pacs.008, a payment's own time was not read](bug-version-13-had-its-time-elsewhere.md)
- [A copy could remember for good that a shard had no confirmation of fraud](bug-what-was-read-under-a-drop-was-remembered.md)
