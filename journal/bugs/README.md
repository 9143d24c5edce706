# Bugs

Each says who found it, how it showed, its cause, its fix, its test and its cost. The manual lists those that are [still open](../../docs/known-issues.md).
- [A refused action could not be repeated, and a dead request looked alive](console/a-refusal-was-a-dead-end.md)
- [An approver could not see what a change of rules altered](console/an-approver-could-not-see-a-change-of-rules.md)
- [A filter by a misspelt bank said that there was nothing](console/an-unknown-bank-had-nothing-to-show.md)
- [A bank's filter showed another bank's alert and value](console/another-banks-alert-under-a-filter.md)
- [Messages that did not help](console/messages-that-did-not-help.md)
- [A trace's first arrow had money that had gone back, and one amount hid another](console/pictures-showed-wrong-amounts.md)
- [The question of *Release all* counted what it would not pay](console/release-all-counted-what-it-would-not-pay.md)
- [The report's rows did not add up, and an export left out outcomes](console/the-reports-rows-did-not-add-up.md)
- [A transfer in two cases was released by neither false alarm](console/two-false-alarms-released-nothing.md)

## The API, tokens and changes

- [A bank's token read other banks' hard searches](api/a-bank-saw-other-banks-searches.md)
- [A bank's alert lacked the money that came back](api/a-banks-alert-lacked-money-that-came-back.md)
- [A caller in a port's first moment could end its node](api/a-caller-in-a-ports-first-moment.md)
- [A change that the network held up undid a newer one, though its sender did as the manual said](api/a-change-held-up-in-the-network.md)
- [A node that was cut off answered `/v1/overview` to any token](api/a-cut-off-node-checked-no-token.md)
- [After a restore, a disabled token's request could be approved](api/a-disabled-tokens-request-was-approved.md)
- [A field that repeated its outcome got 400](api/a-field-that-repeats-its-outcome.md)
- [A handshake outlived its authority](api/a-handshake-outlived-its-authority.md)
- [A change that got 504 was saved however late, and undid newer ones](api/a-late-copy-undid-newer-changes.md)
- [A sign-in got 401 if the provider began a new key at that moment](api/a-new-key-refused-a-sign-in.md)
- [A passed check refused a settlement](api/a-passed-check-refused-a-settlement.md)
- [A node's pause failed the tests of the API and the console](api/a-pause-failed-the-tests-of-the-api.md)
- [A console's tests failed on a port that browsers refuse](api/a-port-that-browsers-refuse.md)
- [A position from before a restore guarded nothing](api/a-position-from-before-a-restore.md)
- [A rejected copy or part undid the whole payment](api/a-rejected-part-undid-the-whole.md)
- [A renewed intermediate authority was taken for its forerunner](api/a-renewed-intermediate-was-taken-for-its-forerunner.md)
- [A request outlived the sign-in or token that it rested on](api/a-request-outlived-its-authority.md)
- [A restore revived an admin token that had been rotated](api/a-restore-revived-a-rotated-admin-token.md)
- [A restore brought back revoked tokens, and did not say so](api/a-restore-revived-tokens-unsaid.md)
- [A restore revived revoked tokens, and the metrics named banks](api/a-restore-revived-tokens.md)
- [A request was carried out after its token's revocation had answered](api/a-revoked-token-ended-its-request.md)
- [In format 4, each node dated a rotation for itself](api/a-rotation-is-dated-by-each-node.md)
- [A rotation went by the operator's clock](api/a-rotation-went-by-the-operators-clock.md)
- [A cut of under a second hid a hang-up](api/a-short-cut-hid-a-hang-up.md)
- [A rejection that only waited got a settlement refused](api/a-waiting-rejection-barred-a-settlement.md)
- [An ID token for another client, or for nobody, signed in](api/an-id-token-for-another-client-signed-in.md)
- [`token rotate` of 0.2.0 dropped the sealing key](api/an-older-command-dropped-the-sealing-key.md)
- [After an upgrade, every earlier admin could weaken a finding alone](api/an-upgrade-let-every-admin-add-transfers.md)
- [An upgrade to HTTP/2 with a body hung](api/an-upgrade-that-expects-to-continue.md)
- [Backups held the sign-in provider's secret](api/backups-hold-the-providers-secret.md)
- [Banks that read their alerts ended the nodes](api/banks-polls-ended-nodes.md)
- [A connection that broke in its first head wrote an error into the log](api/broken-connections-filled-the-log.md)
- [A caller with no token could end a node, or keep everybody out](api/callers-with-no-token.md)
- [The install recipe put every key on every host](api/every-host-got-every-key.md)
- [Nothing bounded the mules that banks flag, or the tokens](api/flags-and-tokens-had-no-bound.md)
- [Lines that need a second approval spoiled their neighbours](api/lines-that-wait-spoiled-their-neighbours.md)
- [A flood of made-up codes kept people from signing in](api/made-up-codes-kept-people-out.md)
- [Under second approvals, one admin could get a held payment approved](api/one-admin-took-facts-from-the-checks.md)
- [Under second approvals, one admin could undo a leg](api/one-admin-undid-a-leg.md)
- [Under second approvals, one admin could weaken a finding](api/one-admin-weakened-a-finding.md)
- [One bank's connections shut out the others](api/one-banks-connections-shut-out-the-others.md)
- [Pairs of outcomes took a trip through the log each](api/pairs-of-outcomes-took-a-trip-each.md)
- [One ping for each change ended HTTP/2 sessions](api/pings-ended-http2-sessions.md)
- [`token rotate` ended no request of the old token](api/requests-outlived-a-rotation.md)
- [`token revoke` reported 404 for the token that it had revoked](api/revoke-reported-404.md)
- [`token rotate` as root left the old token working, and the nodes unable to start](api/rotate-as-root-locked-nodes-out.md)
- [The feed of changes lacked rotations, lost nodes and resets of the clock](api/the-feed-lacked-operations.md)
- [The guide's switch paid a rejected payment, and waited for settled ones](api/the-guides-switch-paid-a-rejected-payment.md)
- [Three feeds skipped items with no 410](api/three-feeds-skipped-items-untold.md)
- [Sign-in could not use EdDSA, a signed UserInfo or over 200 groups](api/three-kinds-of-provider-could-not-be-used.md)
- [Two changes of the retention at once undid each other](api/two-changes-of-retention-undid-each-other.md)

## Casework and the console

- [A bank released a payment that joined a taken case](casework/a-bank-released-in-a-taken-case.md)
- [A bank released a timeout that would have been held](casework/a-bank-released-what-old-rules-would-have-held.md)
- [A bank could be forgotten when its token expired](casework/a-bank-was-forgotten-with-its-token.md)
- [Opening a case from a forgotten alert made no case, and ended every export](casework/a-case-was-opened-from-a-forgotten-alert.md)
- [A timeout never expired once a case had been opened from its weak alert](casework/a-cleared-weak-case-never-expired.md)
- [An action that kept a case as it was got 200, and was not saved](casework/a-correction-was-taken-for-a-resend.md)
- [A trace that `hops` had cut short said that it was complete](casework/a-cut-trace-said-complete.md)
- [A false alarm ended a report that nobody had seen](casework/a-false-alarm-ended-an-unseen-report.md)
- [A stale false alarm passes over a bank's mule flag](casework/a-false-alarm-over-a-banks-flag.md)
- [An imported flag made an account of an email](casework/a-flag-made-an-account-of-an-email.md)
- [A mule flag on a customer's email succeeded, and stopped nothing](casework/a-flagged-email-stopped-nothing.md)
- [A huge open case hid the later cases of its shard](casework/a-huge-case-hid-later-ones.md)
- [A large recall was never saved](casework/a-large-recall-was-never-saved.md)
- [A late action cleared a mule flag that was set after it was sent](casework/a-late-action-cleared-a-new-flag.md)
- [An action on a case with no `seen` could undo its author's later action](casework/a-late-action-undid-its-authors-own.md)
- [A late copy of a closing undid its author's taking](casework/a-late-closing-undid-a-taking.md)
- [A late copy of a request let an approval pass that had got 412](casework/a-late-copy-moved-a-request.md)
- [A later alert of its own hid confirmed fraud from a transfer](casework/a-later-own-alert-hid-confirmed-fraud.md)
- [Under a retention, a leg of confirmed fraud outlived its alert and could be released](casework/a-leg-outlived-its-confirmed-alert.md)
- [A case with 1,000 actions could never be closed](casework/a-much-worked-case-could-never-be-closed.md)
- [A mule that was cleared and flagged anew was paid, with no objection](casework/a-mule-flagged-anew-was-paid.md)
- [A note's position vouched for changes that its author had not seen](casework/a-note-vouched-for-unseen-changes.md)
- [A page from before a restore undid a colleague's confirmation](casework/a-page-from-before-a-restore.md)
- [A one-step closing that was refused was half saved](casework/a-refused-closing-was-half-saved.md)
- [A rejection passed on evidence that had been withdrawn](casework/a-rejection-passed-on-withdrawn-evidence.md)
- [A release paid a transfer that a new alert had just cited](casework/a-release-passed-a-new-alert.md)
- [A release that met a retention's cutoff paid a leg of confirmed fraud](casework/a-release-slipped-past-a-cutoff.md)
- [A release with no `seen` passed all that colleagues had done](casework/a-release-with-no-view-passed-everything.md)
- [A repeated flag passed for a change](casework/a-repeated-flag-passed-for-a-change.md)
- [A new report after a false alarm got 200 and was dropped](casework/a-report-after-a-false-alarm-was-dropped.md)
- [A closing that was sent again without `alerts_through` counted twice, or got 409](casework/a-resent-closing-counted-twice.md)
- [A resent rejection renews its objection (open)](casework/a-resent-rejection-renews-its-objection.md)
- [The resend of a saved `unflag_mule` got 404](casework/a-resent-unflag-got-404.md)
- [A restore ended all sessions with no item in the feed](casework/a-restore-ended-sessions-untold.md)
- [A restored cluster released transfers that had been rejected](casework/a-restored-cluster-released-by-itself.md)
- [Taking a return back made a stopped payment `paid`](casework/a-return-that-was-taken-back-paid-a-stop.md)
- [Of two who opened a case at once, one got 409](casework/a-second-opening-got-409.md)
- [A transfer that the dialog named as spared was paid](casework/a-spared-transfer-was-paid.md)
- [An action with a stale `seen` undid its author's later action, or a later flag](casework/a-stale-action-undid-a-later-change.md)
- [A stale *Open a case* reported success](casework/a-stale-opening-reported-success.md)
- [A stale page passed a note or report elsewhere in its case](casework/a-stale-page-passed-a-note-elsewhere-in-its-case.md)
- [A timeout that was found twice stopped a node's later releases](casework/a-timeout-found-twice-stopped-releases.md)
- [A trace missed that a payment dated ahead was forgotten](casework/a-trace-missed-a-payment-dated-ahead.md)
- [A trace that ended at an exempt account called itself complete](casework/a-trace-was-complete-at-an-exempt-account.md)
- [A transfer outlived the case that cited it, and was paid as clean](casework/a-transfer-outlived-the-case-that-cited-it.md)
- [A rejection that waited for its second name stopped no release](casework/a-waiting-rejection-stopped-no-release.md)
- [A return that waited for approval could not be taken back](casework/a-waiting-return-could-not-be-taken-back.md)
- [A new mule or a note in a weak ring disputed no timeout](casework/a-weak-ring-disputed-no-timeout.md)
- [An action could cross an imported flag, and a closing a colleague's release](casework/actions-crossed-imports-and-resolutions.md)
- [An account's page lost the rings that passed through it](casework/an-accounts-page-lost-its-rings.md)
- [An account's page missed old weak rings](casework/an-accounts-page-missed-old-weak-rings.md)
- [An analyst's old case left her own queue](casework/an-analysts-old-case-left-her-queue.md)
- [An approved return kept the effect that it had when it was asked for](casework/an-approved-return-kept-its-old-effect.md)
- [An empty page of a bank's alerts was not the end](casework/an-empty-page-of-a-banks-alerts-was-not-the-end.md)
- [After a restore, an export skipped cases that analysts had opened](casework/an-export-skipped-opened-cases-after-a-restore.md)
- [During an import of flags, an analyst was told that a colleague had acted](casework/an-import-passed-for-a-colleague.md)
- [A reader missed a forgotten case that an analyst had opened, and got no 410](casework/an-opened-case-was-forgotten-with-no-410.md)
- [*Approve* vouched for a flag that it never showed](casework/approve-vouched-for-an-unseen-flag.md)
- [Asking again counted against the limit of waiting requests](casework/asking-again-counted-against-the-limit.md)
- [Asking again never renewed a waiting release](casework/asking-again-never-renewed-a-release.md)
- [Search needed the prefix for a bank whose last token an older release revoked](casework/banks-that-an-older-release-revoked.md)
- [Two bulk releases strayed from the question that they had asked](casework/bulk-releases-strayed-from-their-question.md)
- [While a shard stalled, casework denied a decision that the bank had been told](casework/casework-denied-a-timeout.md)
- [After a failed write, `changes` named a cursor past the items that it had lost](casework/changes-named-a-cursor-past-lost-items.md)
- [Closed alerts hid the open cases from the queues](casework/closed-alerts-hid-open-cases.md)
- [A confirmation weighed only 10,000 of a case's transfers and accounts](casework/closings-weighed-ten-thousand-items.md)
- [Confirming fraud ended a case's note](casework/confirming-fraud-ended-a-note.md)
- [The console paid from stale pages, and paid a case that was not on screen](casework/console-paid-from-stale-pages.md)
- [The console said untrue things](casework/console-said-untrue-things.md)
- [*Release anyway* got 409 during an upgrade](casework/despite-failed-across-releases.md)
- [The feed of changes lacked the end of three kinds of sign-in](casework/ends-of-sessions-were-not-in-the-feed.md)
- [Evidence that was back in force showed as withdrawn](casework/evidence-that-was-back-showed-as-withdrawn.md)
- [Expired tokens of banks slowed every search, until it got 503](casework/expired-bank-tokens-stopped-searches.md)
- [Expiry of much-cited holds halted each leader in turn](casework/expiry-halted-every-leader.md)
- [Expiry kept a busy case from being closed](casework/expiry-kept-a-busy-case-open.md)
- [Full disks refused the approval that would free them](casework/full-disks-refused-the-approval-that-frees-them.md)
- [*Release all clean* paid legs of a confirmed ring, and a mule's own payments](casework/known-fraud-was-called-clean.md)
- [*Release all clean* paid the legs of a ring whose case was open](casework/legs-of-an-open-case-were-clean.md)
- [Many readers of cases at one node all failed](casework/many-readers-of-cases-all-failed.md)
- [Hundreds of much-cited holds stopped all expiry](casework/much-cited-holds-stopped-expiry.md)
- [A neighbour was shown with transfers that were forgotten](casework/neighbours-counted-forgotten-transfers.md)
- [A declined request about a flag stopped counting](casework/old-declines-stopped-counting.md)
- [One hold that was dated ahead stopped all later ones from expiring](casework/one-hold-dated-ahead-stopped-expiry.md)
- [Under second approvals, one analyst ended an account's reports](casework/one-name-ended-reports.md)
- [One name, or two analysts, got round second approvals](casework/one-name-got-round-second-approvals.md)
- [One `reopen` that reached two nodes at once counted twice](casework/one-reopen-counted-twice.md)
- [An action weighs only some of the cases around it](casework/only-the-newest-cases-were-weighed.md)
- [Pages and pictures misled](casework/pages-and-pictures-misled.md)
- [Pages promised flags, passed over news, and hid transfers](casework/pages-that-hid-or-promised-things.md)
- [Pages counted a colleague's warning as seen without showing it](casework/pages-vouched-for-unshown-warnings.md)
- [Putting a case back hid its reopening from a release with no `seen`](casework/putting-back-hid-a-reopening.md)
- [*Reject all* with no `seen` was refused for a change that came before its transfer](casework/reject-all-with-no-view-was-refused.md)
- [A mule's rejected tries ended a trace](casework/rejected-tries-ended-a-trace.md)
- [*Release all* vouched for a flag that it never showed](casework/release-all-vouched-for-an-unseen-flag.md)
- [*Release anyway* counted above a later confirmation of fraud](casework/release-counted-above-a-confirmation.md)
- [Reports of two payments with one id shared a verdict](casework/reports-under-one-id-shared-a-verdict.md)
- [Reports that were sent again after an upgrade lost their verdicts](casework/resent-reports-lost-their-verdicts.md)
- [Returns in parts were miscounted](casework/returns-in-parts-were-miscounted.md)
- [Under a retention, a reused id took resolutions out of their feed](casework/reused-id-hid-resolutions.md)
- [The answer to `take` vouched for a release that its author had not seen](casework/taking-a-case-vouches-for-a-release.md)
- [The console did not show that a restore had paused expiry](casework/the-console-hid-a-pause-of-expiry.md)
- [The cursor that a restored cluster named repeated opened cases](casework/the-cursor-after-a-restore-repeated-opened-cases.md)
- [The feed of cases lacks those that were opened from weak alerts](casework/the-feed-lacks-cases-from-weak-alerts.md)
- [On a case, the header did not stand in for `seen`](casework/the-header-was-no-seen-on-a-case.md)
- [The runs of the queue by amount grow for hours (open)](casework/the-runs-of-a-queue-grow.md)
- [A trace took a forgotten payment for none, and ignored partial returns](casework/trace-took-forgotten-for-absent.md)
- [`despite` and second approvals overruled objections that nobody was shown](casework/unseen-objections-were-overruled.md)
- [Under a retention, a weak alert named a false cause](casework/weak-alert-named-a-false-cause.md)
- [A copy could remember for good that a shard had no confirmation of fraud](casework/what-was-read-under-a-drop-was-remembered.md)

## Checks and searches

- [A burst of hard searches filled the check loops (open in part)](checks/a-burst-of-hard-searches-filled-the-check-loops.md)
- [A ring that takes 0.1 s alone waited over 40 s behind its bank's hard searches](checks/a-cheap-ring-behind-hard-searches.md)
- [A transfer beside an import got no alert until some other event was saved](checks/a-check-waits-for-the-next-notice.md)
- [A disk read moved a cold hub's scan under another thread](checks/a-fetch-moved-a-shared-scan.md)
- [A flagged hub stopped every check](checks/a-flagged-hub-stops-every-check.md)
- [Every payment to the partner of a mule's former account timed out](checks/a-former-link-read-for-ever.md)
- [A full mule filter made every check dearer, for good](checks/a-full-mule-filter-made-every-check-dearer.md)
- [A cached list could be begun between two steps, and lack imported edges](checks/a-list-begun-between-two-steps.md)
- [A mule that was given a wide identifier timed out other banks](checks/a-mule-was-given-a-wide-identifier.md)
- [Imported rows left a neighbour's read-ahead stale, and `near_mule` was missed](checks/a-neighbours-read-ahead-went-stale.md)
- [Under `ring_skips_exempt`, a search started again for each exempt account](checks/a-new-start-for-each-exempt-account.md)
- [A payroll run whose payments share one time stalled everybody's checks](checks/a-payroll-run-at-one-instant.md)
- [A node that got ready quickly inherited no checks](checks/a-rebuilt-node-inherited-no-checks.md)
- [After a restart, payments to a large hub timed out](checks/a-restart-forgot-the-hubs.md)
- [A search that is itself too large (open)](checks/a-search-that-is-too-large.md)
- [The first payments to a large hub timed out on a node that had never read it](checks/a-stand-in-had-never-read-the-hub.md)
- [`HardSearchesIT` failed on a busy machine](checks/a-test-of-hard-searches-turned-on-noise.md)
- [A very large search waited for two other banks' to end](checks/a-very-large-search-waited-for-two-others.md)
- [A transfer's alerts waited for its slowest check](checks/alerts-waited-for-the-slowest-check.md)
- [An alert passed over the payee's own transfer with a mule](checks/an-alert-passed-over-a-direct-transfer.md)
- [A payment that closed a ring was approved, when a cached list changed during its search](checks/an-empty-plan-counted-as-no-ring.md)
- [A hub's older sketch replaced a newer one, and `near_mule` was missed](checks/an-older-sketch-replaced-a-newer.md)
- [On a small heap, payments to a hub ended every copy of its shard](checks/caches-outgrew-a-small-heap.md)
- [Edges that a retention had forgotten kept other hubs out of memory](checks/forgotten-edges-kept-hubs-out.md)
- [On two cores, hard searches made another bank's alert late](checks/hard-searches-on-two-cores.md)
- [Flagging many busy accounts ended nodes, and again at each start](checks/many-busy-mules-ended-every-node.md)
- [Searches of middling size are charged to nobody (open)](checks/middling-searches-are-charged-to-nobody.md)
- [Money that was passed on was explained with wrong sums and a wrong shape](checks/money-passed-on-was-explained-wrongly.md)
- [One bank's costly mule checks got all banks refused](checks/mule-checks-counted-against-nobody.md)
- [With two links cut, nobody took a dead node's checks over](checks/nobody-took-a-check-over.md)
- [One payment to a cleared mule stopped other banks for over a minute](checks/one-far-end-was-judged-for-each-edge.md)
- [Questions ignored the format in force](checks/questions-ignored-the-format-in-force.md)
- [The first payments to a large hub got other banks refused](checks/reading-a-hub-fills-the-check-loops.md)
- [A hub whose payers had paid twice ended every copy of its shard](checks/repeat-payers-ended-a-hubs-shard.md)
- [Resending an unchanged list of mules filled every heap](checks/resent-flags-filled-the-heap.md)
- [Two banks' floods kept a third bank's search from starting](checks/resting-searches-kept-their-leases.md)
- [Saving the mule filter could fill the disk](checks/saving-the-mule-filter-could-fill-the-disk.md)
- [The end of an identifier's exemption timed out every bank](checks/the-end-of-an-exemption-timed-out-all.md)
- [With 400 sketched mules, every payment to an innocent hub timed out](checks/the-errors-of-sketches-added-up.md)
- [Trails that met at one account were tried in pairs, in one step](checks/trails-joined-in-pairs.md)
- [A payment that was stored twice let fraud pass](checks/twins-let-fraud-pass.md)
- [Payments between two accounts that often pay each other timed out other banks](checks/two-accounts-that-pay-each-other.md)

## The Java client

- [A client that fell behind sent everything again, and stayed behind](client/a-client-that-fell-behind-stayed-behind.md)
- [A lost name server hid nodes from commands, and targets from exports](client/a-lost-name-server-hid-nodes-and-targets.md)
- [A lost name server stopped the archiver](client/a-lost-name-server-stopped-the-archiver.md)
- [A proxy's 503 hid a change that was saved](client/a-proxys-503-hid-a-saved-change.md)
- [Behind a proxy, the console hid that a release may have been done](client/a-proxys-page-hid-the-doubt.md)
- [The client reported a release as refused, and its first copy paid later](client/a-refused-release-was-paid-later.md)
- [`bench` missed the first refusals of a run](client/bench-missed-the-first-refusals.md)
- [The Java client's changes overwrote what their caller had never seen](client/changes-overwrote-by-default.md)
- [Calls of the Java client that never ended, or not as documented](client/client-calls-that-never-ended.md)
- [Commands warned of a missing hardware address](client/commands-warned-of-a-hardware-address.md)
- [Four leads in casework and the client](client/four-leads-in-casework-and-the-client.md)
- [Over a slow link the Java client took healthy nodes for frozen](client/the-client-floods-a-slow-link.md)
- [The Java client could call a saved transfer refused](client/the-client-forgot-its-doubt.md)
- [The Java client hung on a URL with no port](client/the-client-hung-on-a-url-with-no-port.md)
- [The Java client never replaced a dead connection](client/the-client-keeps-dead-connections.md)
- [A broken connection overflowed the Java client's stack](client/the-client-overflowed-its-stack.md)
- [Two statuses promised more than was true](client/two-statuses-promised-too-much.md)

## The log and the cluster

- [A bridged partition timed transfers out](cluster/a-bridged-partition-timed-out.md)
- [A member on a crowded host could vote again too soon](cluster/a-crowded-member-could-vote-too-soon.md)
- [A node that had been cut off saved a transfer a second time](cluster/a-cut-off-node-saved-a-transfer-again.md)
- [Two empty disks and a declared loss passed the guard (mended)](cluster/a-declared-loss-was-no-bad-disk.md)
- [An `upgrade --finish` that failed could take effect later](cluster/a-failed-finish-could-take-effect-later.md)
- [A node that gave up its seat kept its whole log for good](cluster/a-former-member-kept-its-log.md)
- [A healed disk kept a declared loss that had ended, and acknowledged transfers were lost](cluster/a-healed-disk-kept-an-ended-loss.md)
- [`init` took host names that no node could call](cluster/a-host-that-no-node-could-call.md)
- [A link of the log connected to itself, and a killed node could not start again](cluster/a-link-connected-to-itself.md)
- [A link held a stopped node's port](cluster/a-link-held-a-stopped-nodes-port.md)
- [A log-only node never regained its seat](cluster/a-log-only-node-never-regained-its-seat.md)
- [A lost name server froze all sites](cluster/a-lost-name-server-froze-all-sites.md)
- [A lost site leaves no member to spare (mended)](cluster/a-lost-site-leaves-no-member-to-spare.md)
- [A move of seats left nobody to elect (mended)](cluster/a-move-of-seats-left-nobody-to-elect.md)
- [A leader that was elected during a move skipped the old seats (mended)](cluster/a-new-leader-skipped-the-old-seats.md)
- [A node could begin twice at one start, and then halt or lose edges](cluster/a-node-began-twice.md)
- [A one-way firewall hid alerts](cluster/a-one-way-firewall-hid-alerts.md)
- [A node's pause of a tenth of a second stopped an upgrade](cluster/a-pause-of-a-node-stopped-an-upgrade.md)
- [A planned stop shrank the log to five (mended)](cluster/a-planned-stop-shrank-the-log.md)
- [A proposal that met its leader stepping down could end the node](cluster/a-proposal-met-a-leader-stepping-down.md)
- [A node that reached no copy of some shard stayed ready, and showed no alert](cluster/a-ready-node-that-shows-no-alert.md)
- [A renewal cut all connections](cluster/a-renewal-cut-all-connections.md)
- [A respelling forgot a declared loss](cluster/a-respelling-forgot-a-declared-loss.md)
- [A restart forgot that a node was declared lost](cluster/a-restart-forgot-a-lost-node.md)
- [A restart forgot how far the log is trimmed](cluster/a-restart-forgot-the-trim-point.md)
- [A returning node knew nobody](cluster/a-returning-node-knew-nobody.md)
- [One rotten segment made six members wait for a dead one (mended)](cluster/a-rotten-segment-made-six-wait.md)
- [A serving node waited for the sixth seat after an outage of the log](cluster/a-serving-node-waited-for-the-sixth-seat.md)
- [A site was ready before the log had its sixth seat again (mended)](cluster/a-site-was-ready-before-its-seat.md)
- [A slow leader stayed while admission refused (mended)](cluster/a-slow-leader-stayed-while-admission-refused.md)
- [A node whose writer stalled as it got back in touch refused transfers](cluster/a-stalled-writer-refused-after-a-return.md)
- [A start of all nodes waits for a dead member (mended for planned stops, and with six nodes)](cluster/a-start-waits-for-a-dead-member.md)
- [A node that took a leaver's seat stayed unready for ten seconds](cluster/a-successor-waited-for-a-sixth-seat.md)
- [A test took a resend's answer for its bare row](cluster/a-test-took-a-resends-answer-for-its-row.md)
- [An `up` that waited for a node kept another `up` from starting it](cluster/a-waiting-up-kept-another-out.md)
- [Certificates passed their check and failed in use](cluster/certificates-passed-their-check-and-failed-in-use.md)
- [Two faults that a halved load had hidden](cluster/distant-sites-at-their-first-load.md)
- [`down` depended on the folder's lock, and did not hold it](cluster/down-and-the-folders-lock.md)
- [After a stall, nodes could not read their own checkpoints](cluster/each-owed-check-stored-all-rules.md)
- [Emptied nodes began a new history (mended)](cluster/emptied-nodes-began-a-new-history.md)
- [Former members started a second log](cluster/former-members-started-a-second-log.md)
- [`nodes add` started a node that was declared lost](cluster/nodes-add-started-a-lost-node.md)
- [`nodes lost` could halt a node whose disk was full](cluster/nodes-lost-on-a-full-disk.md)
- [`nodes lost` skipped running nodes](cluster/nodes-lost-skipped-running-nodes.md)
- [`nodes lost` exited with 0 while the log still waited](cluster/nodes-lost-trusts-a-stored-declaration.md)
- [Nodes that joined together got too few shards](cluster/nodes-that-joined-together-got-too-few-shards.md)
- [One approval ended every node, at every start](cluster/one-approval-ended-every-node.md)
- [While a site is away, a restart of one of the last three members stops the log (mended with six nodes)](cluster/one-of-the-last-three-restarts.md)
- [Nodes were ready before their code was compiled (open in part)](cluster/ready-before-compiled.md)
- [A node that reached only a copy which was cut off from the log stayed ready](cluster/ready-beside-a-stale-copy.md)
- [Removing all five members of the log never ended](cluster/removing-all-members-never-ended.md)
- [A graph node that returned after a loan was ready with no shards](cluster/returned-node-held-nothing.md)
- [An old cluster's `nodes.json` locked a restored node out](cluster/roster-of-another-cluster.md)
- [A node that could not be seated held up every replacement](cluster/seat-offered-to-a-node-out-of-reach.md)
- [The simulator missed long rebuilds, and two planted bugs](cluster/simulator-missed-rebuilds.md)
- [Members that answered slowly elected nobody](cluster/slow-answers-elect-nobody.md)
- [Five small mismatches with libraries and standards](cluster/small-mismatches-with-standards.md)
- [Some members came to lead without a drill](cluster/some-leaders-had-no-drill.md)
- [`status` called a sound cluster down](cluster/status-called-a-sound-cluster-down.md)
- [The archiver kept the old authority](cluster/the-archiver-kept-the-old-authority.md)
- [After three nodes were killed, the log came back before the shards](cluster/the-log-came-back-before-the-shards.md)
- [At a later start, the log waits again for a lost member (mended)](cluster/the-log-waited-again-for-a-lost-member.md)
- [The only member that all could reach went unelected](cluster/the-only-reachable-member-went-unelected.md)
- [Three faults of Ratis 3.3.0 (mended)](cluster/three-faults-of-ratis.md)
- [Two commands created one cluster, and it refused its own admin token](cluster/two-commands-created-one-cluster.md)
- [After a site is declared lost, another holds three seats (no cure exists)](cluster/two-sites-cannot-lose-either.md)
- [Two tests had passed by chance](cluster/two-tests-passed-by-chance.md)
- [`up` waited for a node that had left](cluster/up-waited-for-a-node-that-had-left.md)
- [Requests that waited slowed every outcome, and large ones piled up](cluster/waiting-requests-slowed-every-outcome.md)

## Exports and feeds

- [A bank's feed skipped a report of fraud](exports/a-banks-feed-skipped-a-report.md)
- [A case that was forgotten in mid-read was skipped](exports/a-case-was-forgotten-in-mid-read.md)
- [A feed's cursor from before a restore skipped items](exports/a-cursor-from-before-a-restore.md)
- [A half-copied `nodes.json` ended an exporter](exports/a-half-copied-roster-ended-the-export.md)
- [A NUL in the provider's settings stopped the export of changes](exports/a-nul-stopped-the-export.md)
- [An export ended for good under a retention](exports/an-export-ended-under-a-retention.md)
- [An old exporter's bookmark stopped the new one for good](exports/an-old-exporter-spoiled-the-bookmark.md)
- [Compaction dropped exported results](exports/compaction-dropped-exported-results.md)
- [A cursor from an empty feed never got 410](exports/empty-feed-cursor-missed-the-retention.md)
- [The exporter skipped cases after a restore, and died under a retention](exports/export-cursor-of-cases.md)
- [The exporter went on with a restored cluster that was behind its target](exports/export-followed-a-cluster-that-was-behind.md)
- [The export broke a pool's other clients, and retried lasting errors](exports/export-through-a-pool.md)
- [`export --once` never ended beside another exporter, and lost commits stayed lost](exports/export-waited-for-nothing.md)
- [An exporter kept to PostgreSQL's standby](exports/exporter-kept-to-a-standby.md)
- [An exporter kept to nodes that had left](exports/exporter-kept-to-nodes-that-had-left.md)
- [Half a statement kept its lock, and no standby could export](exports/half-a-statement-kept-its-lock.md)
- [Kafka lost results and kept their bookmark](exports/kafka-lost-results-and-kept-their-bookmark.md)
- [An exporter that was lost in the middle of a page locked out the others](exports/lost-exporter-locked-out-the-others.md)
- [One bank's topic stopped the bridge for all banks](exports/one-banks-topic-stopped-the-bridge.md)
- [The bridge kept to nodes that had left](exports/the-bridge-kept-to-nodes-that-had-left.md)
- [The bridge left records unanswered, or answered them twice](exports/the-bridge-lost-its-place.md)
- [A test's Kafka broker drew one port twice](exports/two-listeners-drew-one-port.md)

## Files and imports

- [A scheme's bare code for a duplicate undid the real payment](files/a-bare-private-code-undid-a-payment.md)
- [A rejection with a bare `OrgnlTxId` undid another bank's payment](files/a-bare-txid-matched-another-payment.md)
- [A branch's country was dropped](files/a-branchs-country-was-dropped.md)
- [A broken value was absent](files/a-broken-value-was-absent.md)
- [A changed file undid later changes](files/a-changed-file-undid-later-changes.md)
- [A chunk of valid rows ended an import with 413](files/a-chunk-grew-past-its-limit.md)
- [JSON's `beneficiary_country` was ignored](files/a-country-under-another-name.md)
- [A damaged `.gz` saved altered rows, and what followed a member vanished](files/a-damaged-archive-was-saved.md)
- [A declined `credit_transfer` was saved](files/a-declined-credit-transfer-was-saved.md)
- [A duplicate's rejection under a scheme's own code undid the payment](files/a-duplicate-under-a-schemes-own-code.md)
- [A file that was replaced during its import was read as the old one](files/a-file-replaced-during-its-import.md)
- [A file was taken for its header](files/a-file-was-taken-for-its-header.md)
- [A status report did not find a UETR that was saved in mixed case](files/a-follow-up-missed-a-uetr-in-mixed-case.md)
- [A state, zone or currency under an unknown name was ignored](files/a-meaning-under-an-unknown-name.md)
- [A message in CDATA vanished](files/a-message-in-cdata-vanished.md)
- [A message in pieces, or in a header, got no line](files/a-message-in-pieces-got-no-line.md)
- [A name was taken for a duplicate's code](files/a-name-was-taken-for-a-duplicates-code.md)
- [A packed message vanished](files/a-packed-message-vanished.md)
- [A return that was only pending undid its payment](files/a-pending-return-was-booked.md)
- [A scheme's own code passed for one of ISO's, by its shape](files/a-private-code-had-isos-shape.md)
- [A flag's reason, or another payment's state, refused a sound row](files/a-reason-or-another-payment-refused-a-row.md)
- [A refused row decided how a whole file was read](files/a-refused-row-settled-the-spelling.md)
- [A rejected bulk partly stood, and a rejected return stood whole](files/a-rejected-bulk-partly-stood.md)
- [A rejected group in a pacs.002 got no line](files/a-rejected-group-got-no-line.md)
- [One bank's rejection took back another bank's return](files/a-rejection-took-back-another-banks-return.md)
- [An import counted rows as saved because their chunk was](files/a-remembered-chunk-passed-for-its-rows.md)
- [A resumed import set things back](files/a-resumed-import-set-things-back.md)
- [The import of a column of credits saved nothing](files/a-second-import-saved-nothing.md)
- [A second table was read by the first one's header](files/a-second-table-read-by-the-first-header.md)
- [`declined` under the name of another file's column became a leg](files/a-state-under-another-rows-field.md)
- [The chunks of a stopped import landed above the next import](files/a-stopped-import-undid-the-next.md)
- [A token in an envelope was taken for a message](files/a-token-was-taken-for-a-message.md)
- [A `TxId` led to a payment that never had it](files/a-txid-led-to-a-payment-that-never-had-it.md)
- [An empty cell hid a payee's country](files/an-empty-cell-hid-a-country.md)
- [An import saved a payment twice](files/an-import-saved-a-payment-twice.md)
- [An import undid changes that were made meanwhile](files/an-import-undid-changes-made-meanwhile.md)
- [The files that an earlier release's import had not reached undid later changes](files/an-old-imports-unreached-files.md)
- [A message's outcome missed a payment with no id of its own](files/an-outcome-missed-a-payment-with-no-id.md)
- [An outcome undid another payment, or one that stands](files/an-outcome-undid-a-payment-that-stands.md)
- [An unknown country refused a payment that 0.2.0 took](files/an-unknown-country-refused-a-payment.md)
- [A rerun with an option called unsaved rows saved](files/another-reading-hid-rows.md)
- [Rows that were appended to UTF-16 vanished](files/appended-rows-vanished-in-utf-16.md)
- [Cents became euros](files/cents-became-euros.md)
- [A currency, state or zone in another column was ignored](files/columns-that-change-a-rows-meaning.md)
- [A file's credits, tests and payees' countries were ignored](files/credits-tests-and-countries-were-ignored.md)
- [A statement's credits were saved backwards](files/credits-were-saved-backwards.md)
- [Plain English names of countries were refused or dropped](files/english-names-of-countries-were-refused.md)
- [An import that went back to a file's first dialect saved nothing](files/going-back-to-a-dialect-saved-nothing.md)
- [`import` misjudged how earlier releases had learnt a file's spellings](files/import-and-how-earlier-releases-learnt.md)
- [After an upgrade, `import` called unsaved rows saved, and known files new](files/import-counts-across-an-upgrade.md)
- [Imports ended for good at 21,000 files](files/imports-ended-for-good.md)
- [Two lone quotes swallowed the rows between them](files/lone-quotes-swallow-rows.md)
- [A command whose output could not be written exited 0](files/lost-output-passed-for-success.md)
- [Names and places were taken for currencies and zones](files/names-were-taken-for-currencies.md)
- [`submit` named no cause for JSON from Windows](files/ndjson-from-windows.md)
- [A currency, state or zone in a nested object was ignored](files/nested-fields-were-ignored.md)
- [One byte that was not UTF-8 stopped a file of outcomes](files/one-byte-stopped-a-file-of-outcomes.md)
- [Under second approvals, one changed account ended a whole import](files/one-guarded-row-ended-an-import.md)
- [One UUID in another letter case stopped `backtest --fraud`](files/one-id-stopped-a-backtest.md)
- [One rule for envelopes, and totals that are told](files/one-rule-for-envelopes.md)
- [`--overwrite` did nothing for a file that was known](files/overwrite-skipped-a-known-file.md)
- [`+3.000` was saved as 3.00, and `06.03.2026` ignored `--date-order`](files/signed-amounts-and-dotted-dates.md)
- [`--skip-state` dropped sound rows by their free text](files/skip-state-dropped-rows-by-their-memo.md)
- [Accounts above their header were skipped as a title](files/sorted-accounts-taken-for-a-title.md)
- [Returns with a reference, a date or an exponent were refused](files/sound-returns-were-refused.md)
- [Stray quotes still hid untidy rows](files/stray-quotes-hid-untidy-rows.md)
- [`submit` printed 429, "Not saved", for saved transfers](files/submit-called-saved-transfers-refused.md)
- [`submit` ran out of heap on a pacs.008 of a million payments](files/submit-held-a-whole-message.md)
- [`submit` ignored its options for NDJSON and XML](files/submit-ignored-its-options.md)
- [A file's time in the repeated hour was guessed](files/the-repeated-hour-was-guessed.md)
- [Wrong answers that had left the known issues](files/the-same-bytes.md)
- [A title was taken for the header, and `high-risk.csv` was skipped](files/title-taken-for-header.md)
- [Two banks' credits clashed in their ids](files/two-banks-credits-clashed.md)

## Names and resends

- [A bank's id that had lost its zeros got only a warning](names/a-bank-that-lost-its-zeros.md)
- [A branch in two places, or with fewer ids](names/a-branch-in-two-places.md)
- [A late copy of a UETR was saved a second time](names/a-late-copy-of-a-uetr.md)
- [The mark "no resend" rejected saved payments](names/a-mark-for-no-resend.md)
- [A presumed resend with a masked account got half a check](names/a-masked-resend-got-half-a-check.md)
- [A presumed resend got another payment's approval](names/a-presumed-resend-was-approved.md)
- [A resend under a former name got 409 once its edges were forgotten](names/a-resend-under-a-former-name.md)
- [A second payment under one UETR got `ACCP`, unsaved](names/a-second-payment-under-one-uetr.md)
- [A second payment under one `TxId` got `ACCP` if only the first had its own time](names/a-twin-with-its-own-time.md)
- [A wrong `Issr` in a payment to an account gets that account's own payments refused](names/a-wrong-issuer-claims-a-name.md)
- [An acknowledged UETR got 404](names/an-acknowledged-uetr-got-404.md)
- [The upgrade kept phones that name nothing](names/an-upgrade-kept-phones-that-name-nothing.md)
- [Joined empty values linked strangers, and quotes became part of an account](names/joined-empty-values-and-quoted-names.md)
- [A label split one account, and masks and fillers joined strangers](names/labels-masks-and-fillers.md)
- [Limits where the input cannot tell](names/limits-where-the-input-cannot-tell.md)
- [One local number in 97 was taken for an IBAN](names/local-numbers-taken-for-ibans.md)
- [Long text in a pacs.008 held a node's workers, or got the whole message refused](names/long-text-in-a-pacs008.md)
- [An upgrade with a million respelt phones ran out of heap](names/many-phones-ended-the-upgrade.md)
- [Marks for none still linked strangers](names/marks-for-none-that-linked.md)
- [Where the same bytes need opposite answers](names/masks-need-a-pattern.md)
- [A flag that a spreadsheet had rewritten landed on another account](names/names-changed-by-spreadsheets.md)
- [Names that are wrongly one, and why they stay](names/names-that-cannot-be-mended.md)
- [In a stall, the resend of a transfer that 0.1.0 saved got 400](names/old-resend-called-invalid.md)
- [Resends of what 0.2.0 saved were read as 0.1.0 would read them](names/old-resends-were-read-as-the-wrong-release.md)
- [One bank's wrong issuer got another's payments refused](names/one-banks-issuer-refused-anothers-payments.md)
- [Equal payments under one `TxId` all got `ACCP`, and a lone resend got `RJCT`](names/one-txid-in-a-message.md)
- [A UETR that came in two spellings at once was saved twice](names/one-uetr-in-two-spellings-at-once.md)
- [Real email addresses were taken for a mask and a filler](names/real-addresses-were-taken-for-masks.md)
- [Two branches' accounts were one](names/two-branches-were-one-account.md)
- [Unicode forms, `(0)` in a phone, and padded customers](names/unicode-forms-trunk-zeros-and-padded-customers.md)
- [Values that no rule can read rightly](names/values-that-read-two-ways.md)
- [In version 13 of pacs.008, a payment's own time was not read](names/version-13-had-its-time-elsewhere.md)
- [Who may claim a name](names/who-may-claim-a-name.md)

## Overload and timeouts

- [A bank of large requests lost its share (open for a bank near its share)](overload/a-bank-of-large-requests-lost-its-share.md)
- [The burst after a pause timed itself out (open in part)](overload/a-burst-timed-itself-out.md)
- [A first guess kept the limits too low, and a new load was refused](overload/a-first-guess-kept-the-limits-low.md)
- [A flagged provider tripled the cost of every check](overload/a-flagged-provider-tripled-every-check.md)
- [One bank's flood timed out a calm bank for as long as it lasted](overload/a-flood-timed-out-a-calm-bank.md)
- [A flood was spared as if it had sat out a stall](overload/a-flood-was-spared-as-a-stall.md)
- [A hard search on a helper blocked its token for two seconds](overload/a-helpers-hard-search-blocked-its-token.md)
- [A pause of a busy machine failed the test of the basic sample](overload/a-pause-failed-the-samples-test.md)
- [A restored cluster refused banks for the checks that it had inherited](overload/a-restored-cluster-refused.md)
- [A retention had all nodes read at once, as fast as they could](overload/a-retention-set-all-nodes-reading.md)
- [A calm bank was shed for what it seemed as a flood began](overload/a-share-was-judged-too-early.md)
- [A cluster that started under load timed out hundreds of transfers](overload/a-start-under-load-timed-out.md)
- [An admin's token was charged for no searches](overload/an-admins-token-paid-for-no-searches.md)
- [A short stall early in a load passed for a surge](overload/an-early-stall-passed-for-a-surge.md)
- [Backlogs pushed new transfers out](overload/backlogs-pushed-new-transfers-out.md)
- [One line with the payee `N/A` timed out the good lines of its request](overload/bad-line-timed-out-its-neighbours.md)
- [One bank's malformed lines stalled a node's other banks](overload/bad-lines-stall-other-banks.md)
- [Garbage counted as a full heap](overload/garbage-counted-as-a-full-heap.md)
- [A stall's late checks kept new transfers out (open in part)](overload/late-checks-kept-out-new-transfers.md)
- [One node stayed open in an overload, and let in what the others refused](overload/one-node-stayed-open-in-an-overload.md)
- [Some overload stories fail on other seeds (open)](overload/overload-stories-turn-on-their-seeds.md)
- [Promises of time that still miss (open)](overload/promises-of-time-that-still-miss.md)
- [Refusals outlast a stall of all writers (open)](overload/refusals-outlast-a-stall.md)
- [On noisy hosts, refusals came seconds after a flood](overload/refusals-outlasted-a-flood.md)
- [Three ways in which a reply comes late (open)](overload/replies-that-come-late.md)
- [A dozen status reports from the hub ended a node](overload/status-reports-filled-the-heap.md)
- [Admission's target had no bounds](overload/the-target-had-no-bounds.md)
- [Which timed checks fail, and why (open)](overload/the-timed-suites-fail.md)
- [Thousands of small reads could overdraw the heap's account](overload/thousands-of-small-reads-overdrew-the-heaps-account.md)
- [After a stall, two waits added up to a late alert](overload/two-waits-made-an-alert-late.md)

## Disks, backups and upgrades

- [A bad sector was not taken for damage](storage/a-bad-sector-was-no-damage.md)
- [The index of blocks was outside the heap's account](storage/a-block-index-outside-the-account.md)
- [A copy of an archive still broke its original](storage/a-copy-of-an-archive-still-broke-its-original.md)
- [A copy of an archive took its original's progress for its own](storage/a-copy-of-an-archive-took-its-originals-progress.md)
- [A running node missed a file of its graph only hours later](storage/a-file-of-the-graph-was-missed-late.md)
- [A flipped bit in the list of seats spread to other members](storage/a-flipped-bit-in-the-seats.md)
- [A folder was put back under a running node](storage/a-folder-was-put-back-under-a-running-node.md)
- [An election on a full disk cost a member its whole log](storage/a-full-disk-emptied-the-log.md)
- [One dead node made a half empty cluster forget edges](storage/a-half-empty-cluster-forgot-edges.md)
- [A node that healed kept its old edges in memory for good](storage/a-healed-node-kept-its-old-edges.md)
- [A hung disk filled small disks again before it was given up](storage/a-hung-disk-was-given-up-too-late.md)
- [One large shard could hold up a rebuild for good](storage/a-large-shard-held-up-a-rebuild.md)
- [A late merge failed a test of files that are set aside](storage/a-late-merge-failed-a-test.md)
- [A limit on records took old history out of the graph](storage/a-limit-on-records-forgot-old-history.md)
- [A log that could not be read was deleted, and so was the copy of a damaged one](storage/a-log-that-was-out-of-reach-was-deleted.md)
- [Under format 4, a lost keeper of parcels left too soon](storage/a-lost-keeper-left-too-soon-under-format-4.md)
- [A missing or emptied segment still cost a member its whole log](storage/a-missing-segment-cost-the-whole-log.md)
- [On a nearly full cluster, a new floor forgot edges with no confirmation](storage/a-new-floor-forgot-edges-unasked.md)
- [A node that the log had outrun gave up its data without looking for another copy](storage/a-node-gave-up-its-last-copy.md)
- [A fetched page outlived its shard](storage/a-page-outlived-its-shard.md)
- [A read that met a parcel's deletion stopped the node](storage/a-read-met-a-parcels-deletion.md)
- [A rebuild filled the survivors' memory](storage/a-rebuild-filled-the-survivors-memory.md)
- [A replaced segment was closed before the node noticed](storage/a-replaced-segment-was-closed-unnoticed.md)
- [The restore of an upgraded cluster erased second approvers](storage/a-restore-erased-second-approvers.md)
- [A restore that was unpacked over old data folders never respelt its names](storage/a-restore-over-old-folders-never-respelt.md)
- [The restore of an upgraded cluster put every `TxId` in doubt](storage/a-restore-put-txids-in-doubt.md)
- [`restore` refused nodes that had all been started first](storage/a-restore-refused-nodes-that-all-started-first.md)
- [A restore took another result for its own](storage/a-restore-took-another-result-for-its-own.md)
- [A restore took files that others could have forged](storage/a-restore-took-forgeable-files.md)
- [A retention failed a backup that waited for S3](storage/a-retention-failed-a-waiting-backup.md)
- [One rotten segment cost a member its whole log](storage/a-rotten-segment-cost-the-whole-log.md)
- [A segment was replaced under a running node](storage/a-segment-was-replaced-under-a-running-node.md)
- [One silent connection stopped the archive](storage/a-silent-upload-stopped-the-archive.md)
- [An archive could not begin on a fresh volume](storage/an-archive-on-a-fresh-volume.md)
- [An old copy was put back for ever](storage/an-old-copy-was-put-back-for-ever.md)
- [A peer's old disk could vouch for files that were then deleted](storage/an-old-disk-vouched-for-a-copy.md)
- [An old release moved sound logs aside](storage/an-old-release-moved-sound-logs-aside.md)
- [A node that was never heard counted as a copy](storage/an-unheard-node-counted-as-a-copy.md)
- [An upgrade forgot that a node had been declared lost](storage/an-upgrade-forgot-a-lost-node.md)
- [Archives shared one fate](storage/archives-shared-one-fate.md)
- [After the upgrade, `audit` called a sound cluster broken](storage/audit-after-an-upgrade.md)
- [`audit` took the reports of two transfers for one that was raised twice](storage/audit-took-two-reports-for-one.md)
- [A node that had much to catch up with ran out of heap at every start](storage/catching-up-ran-out-of-heap.md)
- [Disks that filled one after another ended three nodes](storage/dead-full-disks-did-not-count.md)
- [Each repair of damage leaked the heap's account](storage/each-repair-leaked-the-heaps-account.md)
- [Reads that failed for a while cost all members their logs (mended)](storage/failing-reads-cost-all-logs.md)
- [A node that had missed an import in parcels ran out of heap](storage/handles-counted-for-nothing-in-the-backlog.md)
- [A node whose disk hung stayed ready, and pinned the log](storage/hung-disk-pinned-the-log.md)
- [A member whose log volume hung stayed ready, and kept its seat](storage/hung-log-volume-kept-its-seat.md)
- [Lost keepers of parcels were never replaced](storage/lost-keepers-were-never-replaced.md)
- [A node that was given another's data folder dropped its shards](storage/mixed-up-folders-lost-shards.md)
- [Neighbouring gaps cost all five members their logs (partly open)](storage/neighbouring-gaps-cost-all-logs.md)
- [A lost node's copies went nowhere, or where they did not fit](storage/no-room-for-a-third-copy.md)
- [One old `facts/` folder gave wrong answers, and made three copies delete themselves](storage/old-facts-wiped-three-copies.md)
- [One changed bit hung a node at every start](storage/one-bit-hung-a-start.md)
- [Only the edges' volume was watched, so a damaged node never healed](storage/only-the-edges-volume-was-watched.md)
- [A backup that no restore could load, and a rebuild that ended healthy nodes](storage/pages-from-unlike-copies.md)
- [A restore held every node's edges in its own memory](storage/restore-held-all-edges.md)
- [Six ways in which a node's room was misjudged](storage/room-was-misjudged.md)
- [A node deleted sound files on a suspicion](storage/sound-files-were-deleted.md)
- [The log and the parcels were never scrubbed](storage/the-log-and-parcels-were-never-scrubbed.md)
- [The log's scrub turned old rot into an outage](storage/the-scrub-turned-old-rot-into-an-outage.md)
- [Two clones of an archive's volume shared an id (mended once both have run)](storage/two-clones-of-an-archive-shared-an-id.md)
- [Nodes that had not started counted as short of room](storage/unstarted-nodes-counted-as-full.md)

## Clocks and retention

- [A clock that stepped back and forth made a retention forget early](time/a-flapping-clock-forgot-early.md)
- [A stamp was refused just after a seat had moved](time/a-moved-seat-cost-a-stamp.md)
- [A shorter retention needed room before it gave any](time/a-retention-needed-room-first.md)
- [A node that woke repeated a refusal of stamps that had ended](time/a-woken-node-repeated-a-refusal.md)
- [An outage in which the log kept its leader counted as age](time/an-outage-counted-as-age.md)
- [`bench` timed alerts from attempts that had saved nothing](time/bench-timed-alerts-from-attempts-that-saved-nothing.md)
- [Correcting a short `records` left `edges` short](time/edges-stayed-short.md)
- [One clock that was ahead for a moment moved all later stamps](time/one-clock-moved-all-stamps.md)
- [While two seats moved, two wrong clocks moved all stamps](time/seats-moved-past-wrong-clocks.md)
- [Two wrong clocks could still decide the stamps](time/two-wrong-clocks-can-still-win.md)
- [The other tests starved the calm run on a slower host](time/the-other-tests-starved-the-calm-run.md)
