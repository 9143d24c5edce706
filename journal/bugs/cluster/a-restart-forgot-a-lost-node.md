# A restart forgot that a node was declared lost

**Found by** a reviewer (a model) of the documents, which told operators to repeat `nodes lost` after a restart.

**Cause.** The declaration was only in memory. A leader that had restarted waited for the node again, and counted its site.

**Fix.** Each node stores it beside its checkpoint, until it hears from the lost node again. The ledger would not do, since the command must work while the log is down.

**Not for the log's guard.** Say that A is declared lost, B and C are copied, and A comes back emptied. A, B and C then save an event, all stop, B and C are put back, and A is late.
With the old declaration B and C would not wait for the only holder of that event. So [a log that waits](a-start-waits-for-a-dead-member.md) needs the operator's word at that start.

**The third seat stays.** With two sites left, one of them has three of five seats. With two seats each and one empty, two more failed nodes would stop the log, and so would the loss of either site. We promise the first of these, so that was not changed.

**Test.** `SitesTest.aDeclarationOfLossOutlivesARestart`, which was marked as expected to fail.

**Cost.** One small file, which 0.2.0 ignores. It is written just after the answer.
