# A limit on records took old history out of the graph

**Found by** an independent tester (a model) of the operator's tools. It showed again on five real nodes of 0.2.0.

**How it showed.** The operator ran `retention --records P400D --shortest-edges P7D --history-by-time true`, and imported legs that were 500 days old. They left the graph within seconds, on a cluster with plenty of room.
20 of 20 rings through them were approved. Nobody had set `edges`.

**Cause.** An edge cannot outlast its record, so the ledger used the shorter of the two times. It then dated history back against that time, though records are never dated back.

**Fix.** From format 5 on, history is dated back only against the `edges` that the operator set. The records limit the edges by their own cutoff.
Format 4 has to forget what nodes of 0.2.0 forget, so while it is in force the API refuses this combination.

**Test.** `HistoryDatesTest.aLimitOnRecordsDatesNoEdgeBackExceptInAReplayOfFormat4`. With the fix, the same steps on real nodes approved none of the 20.

**Cost.** Whoever wants history to leave by its own times has to set `edges`.

**Not closed.** A cluster that got this combination from 0.2.0 keeps forgetting so until `upgrade --finish`, or until `history_by_time` is switched off.
