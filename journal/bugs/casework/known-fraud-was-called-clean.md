# *Release all clean* paid legs of a confirmed ring, and a mule's own payments

**Found by** an independent tester (a model) of the console, in Chromium on five real nodes. The manual listed the first as a limit.

**How it showed.** Two timed-out legs of a ring that was confirmed as fraud, 80,000 and 79,000, and 45,000 out of an account just
flagged as a mule, each showed a green "Clean" and were paid.

**Cause.** Objections went by a transfer's own alerts and its payee's flag. The queue of timeouts had its own, second idea of clean.

**Fix.** `Standings` alone works out objections, for releases, the queue and a transfer's page. Two are new: the payer is a mule,
or a confirmed alert cites the transfer. Nothing stored leads from a leg to its alerts. Only the last of these ways was built, and
none was measured:

| Design | Verdict |
| --- | --- |
| A fact for each leg of each alert | Up to seven more writes for an alert on the writer's thread, and a migration across shards for the alerts that are stored already |
| Mark the legs when a case is confirmed | Not one step for a case of 100,000 alerts, and it misses earlier confirmations |
| Read the confirmed alerts at each release | Every release would decode them all again |
| Each copy of a shard remembers the legs of its confirmed alerts, and all shards are asked | Chosen. It stores nothing and covers old data. It reads 1,000 entries a question until it has caught up |

**Tests.** `StandingsTest`, which holds the queue to a plain model through confirmations and reopenings;
`CaseworkIT.aHeldLegOfAConfirmedRingAndAMulesOwnPaymentHaveObjections`; and the stall in `ConsoleFaultsIT`.

**Cost.** Nothing on a transfer's way. A release, a page of timeouts and a waiting transfer's file ask every shard one more
question, so they need all shards. A node keeps 24 bytes for each such leg until the retention forgets its alert.

**Later.** Open cases turned out to need the same, and an [index](legs-of-an-open-case-were-clean.md) has replaced the remembered legs.
