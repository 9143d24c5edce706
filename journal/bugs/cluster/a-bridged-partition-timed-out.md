# A bridged partition timed transfers out

**Found by** the promise check on eight machines. A developer (a model) gave it a seeded story, and another traced it.

**Cause.** A node had one route to the leader. Those that were cut off from it still got the log through other members, but their batches, reports and verdicts were lost until the lead had moved, which takes about 450 ms.
If a node without much company was cut off, the lead need not move at all, and that node saved nothing until the cut ended.

**Fix.** `Detours`. A node whose batch or report has not shown in the log for 20 ms knocks at the leader directly and through each other member. If only a member's route is answered, it sends through that member, and
knocks again every 250 ms. A change of route counts as a change of leader, so all that may be lost is sent again at once. A node on a detour still tells the members that the leader is of no use to it,
since a leader gives up the nodes that it does not hear.

| Option | Against it |
| --- | --- |
| Moving the lead sooner | The story allows 60 ms of traffic, and a leader that pauses that long would lose the lead too |
| Sending by all routes during a silence | A stall would multiply the traffic by five |
| Asking the members whom they hear | A status is up to 250 ms old |

A node does not knock for 300 ms after a message of 128 KiB. The knock would wait behind an import's chunks and lose to the idle routes, and each change of route would send all chunks again. That was reasoned, not seen.

**Tests.** `TimePromisesTest.aBridgedPartition…` had 128 timeouts, where 18 are allowed. It has 0 to 2 on six seeds. In `LeadTest.aNodeThatIsCutOffFromTheLeaderAlone…` over 30 transfers never got an answer.
`DeadlinesTest.aTransferThatCouldNotReachTheLeaderTimesOut` now cuts its node off from all others, since a cut from the leader alone no longer keeps it away.

**On five real nodes**, at 100 a second on six cores of a machine whose load was about 60 on 32. The runs were minutes apart, on different cores.

| Cut | Before | With detours |
| --- | --- | --- |
| The leader from two followers | 24 timeouts in each of two cuts, and a p99 of 600 ms | None in three cuts, and 88 to 110 ms |
| A follower from the leader and one more | 70 refusals and 30 unknown outcomes, for as long as it lasted | None |

An earlier pair of runs on the same cores, at a load of 90, was too noisy to judge: seconds with no fault had up to 28 timeouts.

**Cost.** Three more kinds of message. While the log is silent, each node sends up to five small ones every 40 ms. A detour adds one hop.

**Not explained.** On eight machines the bridge's two nodes went on timing out about 20 transfers a second after the lead had moved. No story shows that, and it was not run again there.

## A far node stayed on a dead detour

**Found by** an independent tester (a model) of the fix above. A node took a detour, its member froze, and the node's round trips grew to 50 ms. It then refused 160 of 160 transfers, though it reached the leader directly.

**Cause.** In a silence each knock voided the one 40 ms before it. With round trips over about 32 ms no answer ever counted, so the node could neither leave a detour nor find one.

**Fix.** An answer counts for any knock since a route was last chosen. If no route answers for 500 ms, the node sends directly, which may still work one way.

**Tests.** `DetoursTest`, of whose nine stories eight failed before. On five real nodes the tester's case now had no refusal in two runs, and 106 and 58 timeouts. With the same delay and no detour it had 33, and 107 in the tester's run.

**Cost.** If the leader stalls for over 500 ms, a node on a detour must find it again, and sends what is unsaved twice more.

## Another search for the lasting timeouts

Twenty seeds of eight nodes ran the same bridge at 1,000 transfers a second, in rings of eight and with costly checks. Each member led in some. They had 2 to 9 timeouts in the cut's first second, and none in the next six.
Five real nodes had none in the promise check's two bridged partitions. The runs that showed them were of code without detours. Eight real machines were not run again.
