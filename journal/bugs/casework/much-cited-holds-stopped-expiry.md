# Hundreds of much-cited holds stopped all expiry

**Found by** an independent tester (a model) of the core, who tried to break [the fix for expiry's large batches](expiry-halted-every-leader.md).

**How it showed.** 2,100 cases cited each of 560 holds. None expired in 84 s, reads at the leader took over 4 s meanwhile, and nothing was logged.

**Cause.** The earlier fix bounded what is saved, but not what is read first. One query read the citations and cases of up to 1,000 transfers, and was given up after 8 s.
A failed read moves no cursor, so the same one was tried for ever. *Release all*, *Reject all* and their preview used the same query.

**Fix.** `CitingCases` asks about a few transfers at a time, and stops at 16,384 citations and questions. The read gives the standings of the transfers that it reached, and each caller goes on with the rest.
Finding a transfer's open cases also took time by their square, and now uses a set.

**Options left.** Halving after a failed read would first spend 8 s and the memory, each time. Letting each shard stop by itself needs fewer questions, but changes a message that 0.2.0 sends too.

**Tests.** `StandingsTest.oneReadTakesInABoundedNumberOfCitationsAndNamesTheTransfersThatItLeft`, and `MuchCitedHoldsIT` for the three callers. In the tester's script, all 560 now expire in 93 s on six busy cores, and reads take at most 1.2 s meanwhile.

**Cost.** With 48 shards, 1,000 transfers take 48 rounds of questions where they took one. A bulk call on much-cited transfers is saved in more batches.

**Still open.** The queue of timeouts reads a whole page in one query. By the code, it gets 503 if thousands of cases cite each of hundreds of its rows. A smaller `limit` then works. That was not run on real nodes. `QueuesTest.aPageOfMuchCitedTimeoutsDoesBoundedWork` shows the work.
Ending the page at the same budget was worked out, and not built. The queue has no cursor, so much-cited rows at its head would hide the clean ones behind them, and *Release all clean* would say `more` for ever. That would begin far below the work that now gets 503.
