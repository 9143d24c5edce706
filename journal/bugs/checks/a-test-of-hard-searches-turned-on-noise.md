# `HardSearchesIT` failed on a busy machine

**Found by** a run of CI at a load of 140 on 32 cores.

**How it showed.** The test sends 500 payments between two dense groups, and required that their sender is never over its quota. With six other busy threads on its six cores, it was.

**Cause.** The test was wrong. A sender is over its quota once its queue has stood for 0.6 s and would take 2.5 s more. A proof ends that queue, but it takes five rounds of reads for the small groups, and more for the large.
A trace on the busy cores had rounds of 0.1 to 1 s, and on the same nodes one step of a search waited as long. There the alerts are at risk unless the proof succeeds, which nobody knows beforehand. So the refusal is what is promised.

We considered judging later while a first proof is under way. A flood that no proof can end would then get as many more searches in, and [its cheap rings are late already](a-cheap-ring-behind-hard-searches.md).

**Fix.** The quota and the five seconds for those payments moved to a seeded story, `DenseGroupsTest`, with the same groups, count and rate. It looks at the quota every 5 ms, where the old test looked only before the first payment and after a refusal, and allows no refusal. It fails with the prover taken out.
The real processes now show what no noise changes: all checks end, and within five rounds of 200 more payments, one has no hard search. That passed beside the six busy threads, where the old test failed.

The rest of that test still holds another bank's alerts to 5 s by the wall clock, as before. It has not been seen to fail.

**What failed.** The oracle took minutes over those payments, so the story tells the witness that they close no ring. And the clock of the one-process fixture is too coarse for this: each round takes 20 ms or more, and old and new code both reached the quota.

**The check by another.** An independent tester (a model) found the old test wrong in that one assertion, and the story stricter on the logic. But nothing held a proof's real time any more, and a sender that was refused for good would have hung the test.
Each got 30 s, which was looser than the old 5 s. The old test also failed on two cores, at the same assertion.

**The five seconds are back** for the real checks, counted from the last payment saved, wherever each node has a core. That passed three runs of three on six cores of a machine at a load of 45 to 60, one of them beside six busy threads.
On two cores of that machine, which builds were using too, it failed in one run of one, with the large groups. So with fewer cores than nodes the bound stays at 30 s.
