# A move of seats left nobody to elect (mended)

**Found by** an independent tester (a model) of the log, on real nodes, by holding one write to meet the moment.

**How it shows.** The leader's site is lost as a sixth member joins, or as one leaves. The other four never elect a leader, and neither `nodes lost` nor a restart helps. Or power fails during a move, and all six start and wait.

**Cause.** An election needed the vote of the member that moved, or its log was the longest. Ratis let it neither vote nor stand.

**Fix.** [Members vote by terms and logs alone, and a leaver may stand](../../outliving-a-move.md). A cluster that is stuck needs only to be started with this code.

**Cost.** None for a transfer. A start after a power cut at the very end of a move takes up to 2.4 s longer.

**Tests.** `HaltedMovesTest`, and `GuardModelTest`, which now asks who can be elected.
