# A proposal that met its leader stepping down could end the node

**Found by** a developer (a model), in reading why an independent tester (a model) of the core had once seen `available = -26 < 0` in a node's output.

**Cause.** When a leader steps down, Ratis 3.3.0 takes all permits from its count of open requests. Another thread that gives one back just then fails an assertion.
What the tester saw came from the thread that applies entries, where Ratis only logs it. Our own thread gives permits back too, in the middle of each proposal, and any exception there ended the node.

**Fix.** Such an exception is passed over once the member no longer leads. Any proposal may be lost, and its sender sends it again.

**A wrong guess.** We first took the logged error itself for fatal. The compiled `StateMachineUpdater` shows that it is not, and the node had gone on.

**Seen again.** Testers (models) later found `available = -39` and `-5` during a warm-up. Both came from that same thread, in the made-up log of the drill of elections, which passes the lead on with entries under way. Nothing was changed.

**No test.** The window is a few instructions inside Ratis, and the failure on our thread has never been seen.
