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
| [halving-the-packets](halving-the-packets.md) | Steering that kept idle links busy, and answering on the sockets' thread | Current |
| [changing-members](changing-members.md) | Adding and removing nodes | Current |
| [copying-a-shard](copying-a-shard.md) | How a node with an empty disk gets its shards | Current |
| [waiting-for-a-rebuild](waiting-for-a-rebuild.md) | No read waits for buffered facts, and a fetch does its own slow work | Current |
| [surviving-a-bug](surviving-a-bug.md) | What an exception stops | Current |
| [sites](sites.md) | No site's loss is fatal | Current |
| [a-site-returns](a-site-returns.md) | Why a site's return did more harm than its loss | Current |
| [round-trips-between-sites](round-trips-between-sites.md) | From six round trips to three or five | Current |
| [starved-machines](starved-machines.md) | Moving work by strain, and a budget for urgent packets | Current |
| [the-price-of-urgency](the-price-of-urgency.md) | Why fewer urgent packets lost | Current |
| [what-slows-the-log](what-slows-the-log.md) | Steal, far more than the feed. Moving the lead by it, compressing, and trimming in steps | Current, but steal no longer moves the lead |
| [a-fourth-seat](a-fourth-seat.md) | A site that is away lends one of its seats | Replaced by the next, from format 6 |
| [six-seats](six-seats.md) | A log that goes on by itself, and the model that checks it | Current |
| [outliving-a-move](outliving-a-move.md) | Somebody can be elected at every step of a move, and no seat is lent | Current |
| [founding-once](founding-once.md) | No setting lets emptied nodes begin a new history | Current |
| [the-price-of-a-move](the-price-of-a-move.md) | The lead moves only once staying has cost as much | Current, at the next one's price |
| [a-cheaper-move](a-cheaper-move.md) | A move costs little, so a slow leader is left sooner | Current |
| [a-starved-member](a-starved-member.md) | Electing a sound member when a site is lost, and needless moves | Current |
| [a-trip-through-the-log](a-trip-through-the-log.md) | Every millisecond of a trip, and how often to make an entry | Current, as changed by the next |
| [a-shorter-trip](a-shorter-trip.md) | Closer entries, and followers that learn of a commit by themselves | Current |
| [mirrors](mirrors.md) | Further zones on the same data | Current |
| [stamps-need-three-clocks](stamps-need-three-clocks.md) | Refusing a stamp that may be wrong | Current |
| [certificates](certificates.md) | New certificates without a restart | Current |
| [rolling-upgrades](rolling-upgrades.md) | The format in force, and testing against a release that does not exist | Current |
| [leaving-format-4](leaving-format-4.md) | No node serves in format 4, and old logs still replay | Current |
| [format-6](format-6.md) | What format 6 holds, and what pins it | Current |
| [format-7](format-7.md) | What format 7 holds | Current |
| [storing-rules-once](storing-rules-once.md) | A debt names its rules | Current |
| [switches-without-defaults](switches-without-defaults.md) | An omitted event or reason does not compile | Current |
| [losses-in-the-ledger](losses-in-the-ledger.md) | Only the ledger lifts the rule of sites | Current |
| [giving-up-a-log](giving-up-a-log.md) | Whom a member waits for before it gives up its log | Current |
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
| [the-whole-checks-tail](the-whole-checks-tail.md) | Which checks are late under the default rules, and why edges that no leg continues are still listed | Current |
| [no-single-cure-for-rounds](no-single-cure-for-rounds.md) | Every idea for the longest searches, ranked | Current |
| [stacking-the-small-cures](stacking-the-small-cures.md) | The cures of the steady tail, alone and together | Current |
| [a-flat-profile](a-flat-profile.md) | Where a check's time goes, and why it was not halved | Current |
| [fewer-messages](fewer-messages.md) | Joined questions, one reader of a mule's neighbour, and what stands in the way | Current |
| [cached-lists](cached-lists.md) | Which lists every node keeps | Current |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The first release's measurements | Replaced by rounds-at-full-size |
| [hard-searches](hard-searches.md) | One sender's hard searches stay its own | Current |
| [mules-in-memory](mules-in-memory.md) | Flags and links in memory | Current |
| [strong-searches](strong-searches.md) | A second search through quiet accounts, and its cost against `strict` | Current |
| [weak-alerts](weak-alerts.md) | Where weak alerts live, and how a cluster comes to be graded | Current |
| [who-is-stopped](who-is-stopped.md) | What `bench` counts, ten million transfers, and evasive rings | Current |
| [large-rings-and-passing-money](large-rings-and-passing-money.md) | A second measure for rings, and one small question for split money | Current |
| [mules-that-pay-and-reported-payees](mules-that-pay-and-reported-payees.md) | Two reasons and a flag that ask no shard | Current |
| [what-a-reason-does](what-a-reason-does.md) | Actions, floors and banks, and what a row stores | Current |
| [backtest](backtest.md) | Judging again without touching live checks | Current |
| [near-mule](near-mule.md), [mule-crowds](mule-crowds.md), [storing-the-mule-filter](storing-the-mule-filter.md) | The first mule check | Replaced by mules-in-memory |
| [ordinary-acts](ordinary-acts.md) | What a flag on a provider and a retention cost | Current |
| [a-mule-filter-for-a-year](a-mule-filter-for-a-year.md) | What a year needs of the mule filter, and a full filter that goes on | Current |

## Storage

| Entry | Decides | State |
| --- | --- | --- |
| [grow-only-stores](grow-only-stores.md) | One mechanism for all recovery | Current |
| [formats-that-grow](formats-that-grow.md) | Format tags against numbered fields, and what a new rule or check touches | Current |
| [one-account-of-the-heap](one-account-of-the-heap.md) | Bounds that cannot add up to more than the heap | Current |
| [one-rule-for-the-heap](one-rule-for-the-heap.md) | Only a full collection can call the heap full | Current |
| [reads-by-their-size](reads-by-their-size.md) | Queries are bounded in bytes, and charged to the heap | Current |
| [counting-twins-once](counting-twins-once.md) | A payment that is stored twice counts once in every check | Current |
| [one-account-of-a-nodes-memory](one-account-of-a-nodes-memory.md) | What lies outside the heap, and an account that measures it | Current |
| [salvaging-shards](salvaging-shards.md) | A rotten block costs one shard | Current |
| [fewer-cold-reads](fewer-cold-reads.md) | Joined reads, pooled caches, and why the first minute was bad | Current |
| [mending-lost-edges](mending-lost-edges.md) | The upgrade counts each copy's edges against the transfers | Current |
| [edge-storage](edge-storage.md) | Sorted runs under a recent part | Current |
| [edges-beyond-memory](edges-beyond-memory.md) | A summary and a cache of blocks, over unchanged files | Current |
| [fact-storage](fact-storage.md) | RocksDB's settings | Current for ids and reference data |
| [the-writers-cost](the-writers-cost.md) | What storing a live transfer costs | Current |
| [one-machine-at-0.4.0](one-machine-at-0.4.0.md) | Three builds through every way in, ten minutes at 45,000 a second, and flags | 0.4.0 |
| [the-filter-of-ids](the-filter-of-ids.md) | How a restarted node gets its filter of ids back | Current |
| [packs](packs.md) | Many facts under one key of RocksDB | Replaced by the next |
| [plain-files](plain-files.md) | Transfers and rows in appended files, and reads that may wait | Current |
| [what-one-machine-waits-for](what-one-machine-waits-for.md) | Why one machine falls over near 63,000 a second, and what did not pay | Current |
| [ten-minutes-on-one-machine](ten-minutes-on-one-machine.md) | What grows while a high rate is held | Current |
| [retention](retention.md) | Forgetting | Current |
| [backup-and-restore](backup-and-restore.md) | A backup at one entry of the log | Current |
| [encrypted-backups](encrypted-backups.md) | One key in the cluster's folder, and what it seals | Current |
| [backups-in-s3](backups-in-s3.md) | One interface for a folder and a bucket, and faster backups | Current |
| [hardened-hosts](hardened-hosts.md) | No temporary folder, read-only settings, and hosts that move | Current |
| [an-image-and-a-client](an-image-and-a-client.md) | The image, the bill of materials and the client's own jar | Current |
| [archive](archive.md) | Copying the log, and restoring on each host | Current |
| [a-clone-of-an-archive](a-clone-of-an-archive.md) | Keeping the log for a clone's original | Current |
| [a-full-cluster](a-full-cluster.md) | Forgetting edges before refusing | Current |
| [aging-history](aging-history.md) | Imported history leaves by its own times | Current |
| [copying-the-mule-filter](copying-the-mule-filter.md) | Copying and building at once | Current |
| [loading-in-ten-minutes](loading-in-ten-minutes.md) | Less processor time for each row | Current |
| [import-in-chunks](import-in-chunks.md) | Parallel imports that keep a file's order | Current |
| [a-nodes-share-of-an-import](a-nodes-share-of-an-import.md) | A node unpacks only its own rows | Current |
| [import-depth](import-depth.md) | How many chunks are under way | Current, but for its limits |
| [import-beside-the-log](import-beside-the-log.md) | Parcels of history on three disks, with handles in the log | Current |
| [relaying-an-import](relaying-an-import.md) | Graph nodes pass an import on, and a few may straggle | Current |

## The way in and the way out

| Entry | Decides | State |
| --- | --- | --- |
| [admission](admission.md) | How much to let in | Replaced by one-queue |
| [a-dip-near-the-capacity](a-dip-near-the-capacity.md) | Why a dip is still shed, and what gives way | Current |
| [rationing](rationing.md) | When refusals begin and end, and whom they meet | Replaced by the next |
| [one-queue](one-queue.md) | Where a backlog waits, and who is shed | Current, but for its limits |
| [after-a-stall-or-a-flood](after-a-stall-or-a-flood.md) | Why a stall's queue was shed, and starved nodes in a flood | Replaced by one-limit |
| [shedding-that-ends](shedding-that-ends.md) | Why shedding fed itself on busy hosts | Replaced by one-limit |
| [one-limit](one-limit.md) | The limit in flight, and when shedding begins | Current |
| [what-follows-an-overload](what-follows-an-overload.md) | Why resends timed out after a flood, and how soon a stall can be over | Current |
| [http-layer](http-layer.md) | Which thread runs a request | Current, but for the number of loops |
| [the-way-in](the-way-in.md) | What HTTP, the front loop and the writer cost, and the JVM flags that did not pay | Current |
| [bounding-clients](bounding-clients.md) | The memory that clients can hold | Current |
| [replies-that-never-left](replies-that-never-left.md) | A hang under load | Current |
| [tokens-at-once](tokens-at-once.md) | Tokens that start and stop everywhere at once | Current |
| [one-account-two-spellings](one-account-two-spellings.md) | Normal forms of names, and their upgrade | Current |
| [one-precondition](one-precondition.md) | No change undoes one that its sender had not seen | Current |
| [fingerprints](fingerprints.md) | What tells a resend from a look-alike | Current |
| [who-has-a-name](who-has-a-name.md) | The first account keeps a name | Current |
| [one-dialect](one-dialect.md) | `import` settles how to read a file, and stores that | Current |
| [reading-csv](reading-csv.md) | CSV as people save it | Current, but amounts follow the whole file |
| [closed-columns](closed-columns.md) | A file stops until every column is accounted for | Current |
| [one-header-one-table](one-header-one-table.md) | Five ways to lose a row | Current |
| [closed-json](closed-json.md) | Unknown fields are refused, and banks' names are declared | Current |
| [history-and-id-spaces](history-and-id-spaces.md) | A payment that is both imported and sent | Current |
| [feeding-files](feeding-files.md) | How fast `submit` and `import` send | Current for `submit`. For `import`, see import-depth |
| [casework](casework.md) | Queues and actions on stores that only grow | Current |
| [a-warning-finds-what-it-protects](a-warning-finds-what-it-protects.md) | One way to all that was said of a transfer, case or account | Current |
| [a-second-name-is-the-default](a-second-name-is-the-default.md) | Each event says why one name is enough | Current |
| [money-is-a-sum](money-is-a-sum.md) | `money` follows from the saved outcomes alone | Current |
| [a-resend-tells-the-present](a-resend-tells-the-present.md) | A resend has the present state of its payment | Current |
| [a-model-of-casework](a-model-of-casework.md) | Casework is tested by its effects | Current |
| [weak-alerts-in-casework](weak-alerts-in-casework.md) | Explaining strength, and finding an account's alerts without an index | Current |
| [releases-in-log-order](releases-in-log-order.md) | No release after a confirmation of fraud | Current |
| [second-approvals-in-the-ledger](second-approvals-in-the-ledger.md) | The ledger, and no route, holds back what needs a second name | Current |
| [holds-that-expire](holds-that-expire.md) | Expiry with no stored cursor | Current |
| [releasing-clean-timeouts](releasing-clean-timeouts.md) | Who releases a timeout, and how fast | Current |
| [the-cost-of-a-release](the-cost-of-a-release.md) | Why a release took 9 ms, and what replaced its questions | Current |
| [a-switch-and-a-bridge](a-switch-and-a-bridge.md) | One token for all banks, and exactly one reply in Kafka | Current, as changed by the next |
| [a-lane-for-each-bank](a-lane-for-each-bank.md) | One bank's topic stops no other, and what that costs | Current |
| [the-bridges-turn](the-bridges-turn.md) | Where the lanes lose their time | Current |
| [banks-share-the-work](banks-share-the-work.md) | What a bank may see and do, paged queues, and the report | Current |
| [what-a-bank-may-flag](what-a-bank-may-flag.md) | Exempt and large accounts are left to the hub's staff | Current |
| [long-reads](long-reads.md) | A report and a search for waiting payments go on while the caller waits | Current |
| [outcomes](outcomes.md) | What became of a payment, with no guessed match | Current |
| [whether-money-moved](whether-money-moved.md) | One rule for checks, traces, expiry and queues | Current |
| [one-standing](one-standing.md) | All that bears on a payment, and one value for having seen it | Current |
| [who-may-add-transfers](who-may-add-transfers.md) | The rule `submitters` | Current |
| [following-the-money](following-the-money.md) | Reports of fraud, and traces | Current |
| [signing-in](signing-in.md) | Sessions as tokens, and names that last | Current |
| [codes-wait-their-turn](codes-wait-their-turn.md) | A flood of made-up codes | Current |
| [threads-for-strangers](threads-for-strangers.md) | Callers with no token | Current |
| [exports](exports.md) | Each result exactly once | Current |

## The process, tests and tools

| Entry | Decides | State |
| --- | --- | --- |
| [warm-up](warm-up.md) | Warming a node before it is ready | Current |
| [a-flight-record](a-flight-record.md) | What the worst seconds were made of | Current |
| [rehearsing-the-bad-second](rehearsing-the-bad-second.md) | Warming the code of stalls, floods and elections | Current |
| [compiling-in-smaller-pieces](compiling-in-smaller-pieces.md) | Less inlining, so that a trap throws less away | Current |
| [where-the-time-goes](where-the-time-goes.md) | Each phase at full size, beside the hardware's limit | Current |
| [where-the-time-goes-in-0.5](where-the-time-goes-in-0.5.md) | The same, with closer entries and a new compiler setting | Current |
| [what-could-be-deleted](what-could-be-deleted.md) | Why the code did not shrink | Current |
| [stalls](stalls.md) | The collector, the C heap and upkeep | Current, but upkeep goes in turns |
| [a-compiler-bug](a-compiler-bug.md) | One optimisation of the JVM stays off | Current |
| [finding-node-processes](finding-node-processes.md) | Which process is a node | Current |
| [packages](packages.md) | How the code is grouped | Current |
| [simulator](simulator.md) | A whole cluster from a seed | Current |
| [strict-tests](strict-tests.md) | One deadline, and tests that can see a timeout | Current |
| [an-audit-that-judges-again](an-audit-that-judges-again.md) | Missed findings and late alerts | Current |
| [promise-check](promise-check.md) | Checking the promises from outside | Current |
| [promises-of-0.4](promises-of-0.4.md) | What 0.4.0 promises, and the runs that judged it | Current |
| [a-suite-for-upkeep](a-suite-for-upkeep.md) | Bad files and an operator's work, on real processes | Current |
| [tests-on-two-cores](tests-on-two-cores.md) | Tests that pass on a small machine | Current |
| [tests-side-by-side](tests-side-by-side.md) | One build, and four lanes of tests | Current |
| [workload-by-index](workload-by-index.md) | Generated rows as functions of their index | Current |
| [offering-load](offering-load.md) | A budget for resends, several clients, and the client's collector | Current |
| [checking-a-benchmarks-answers](checking-a-benchmarks-answers.md) | Right answers at any size | Current |
| [where-the-documents-disagreed](where-the-documents-disagreed.md) | Which gaps in the manual of 0.2.0 were wrong pages, and which are bugs | Current |

## Records of runs

| Entry | Measures | Code |
| --- | --- | --- |
| [what-the-fixes-of-0.3.0-cost](what-the-fixes-of-0.3.0-cost.md) | Latency and processor time, in turns with 0.2.0 | 0.3.0 |
| [the-targets-at-full-size](the-targets-at-full-size.md) | Busy hosts, sites, cold edges, a backup and a restore at full size | 0.2.0 |
| [five-nodes-on-32-cores](five-nodes-on-32-cores.md) | What limits one machine, and the last release beside this one | 0.2.0 |
| [an-outside-check](an-outside-check.md) | The promises under faults of nodes and sites, by a separate recorder and judge | 0.2.0 |
| [older-figures](older-figures.md) | Figures that the manual gave for earlier builds | Up to 0.2.0 |
| [figures-of-the-manual](figures-of-the-manual.md) | Runs, estimates and benchmark commands that left the manual | Up to 0.4.0 |
| [sixty-thousand](sixty-thousand.md) | Full size under the default rules, from 38,000 a second to 60,000, and 66 nodes | 0.2.0 |
| [figures-at-thirty-thousand](figures-at-thirty-thousand.md) | Full size, smaller clusters and floods under `strict` | Up to `842b30a7` |
| [what-the-fixes-cost](what-the-fixes-cost.md) | The main job before and after the fixes up to that commit | `9def077` |
| [roofline](roofline.md) | What a transfer needs, and what it took | 0.1.0 |
| [full-size](full-size.md) | 1.5 billion transfers on 37 machines | Up to 0.1.0 |
| [one-machine-speed](one-machine-speed.md) | Batching and the collector | Up to 0.1.0 |
| [an-hour-under-faults](an-hour-under-faults.md) | A soak with a retention | Before 0.1.0 |
| [first-end-to-end](first-end-to-end.md) | The first version that worked | Before 0.1.0 |
| [what-the-fixes-of-0.5-cost](what-the-fixes-of-0.5-cost.md) | The main job before and after the first fixes, and what testers found in them | After 0.4.0 |
| [the-ways-against-0.4.0](the-ways-against-0.4.0.md) | Each way in and out, against the last release | After 0.4.0 |

## Bugs

They have [folders of their own](bugs/README.md), by area.
