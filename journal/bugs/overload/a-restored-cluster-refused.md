# A restored cluster refused banks for the checks that it had inherited

**Found by** a developer (a model), in 6 of 1,000 seeds of a restore story, which then asked for no calm in its first 3 s. Another wrote a story that shows it every time.

**Cause.** A node rations if it has just refused someone while the cluster is backed up, and lets nothing in until the backlog is gone. That is meant for the end of a stall. But a starting node refuses too, and a restored ledger
is backed up from its first moment. So banks that had called during the start were refused for up to 1.5 s more. The same load, begun a moment later, had no refusal and no timeout, since inherited checks give way to new ones.

**Fix.** Checks from before a node first took transfers do not count as its backlog. If they are still unfinished after 3 s, their senders are refused as before.
Staying unready until they are done was the other option. It would refuse for as long, and one hard search could keep a cluster unready.

**Test.** `RestoringTest.aClusterThatIsRestoredWithManyUnfinishedChecks…` inherits about 2,100 checks. It had 5,940 refusals, and has none. The older story asks for calm again.

**Cost.** The inherited checks share the cores with new ones, so their alerts can come later. That holds after any start of all nodes.
