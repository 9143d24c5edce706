# An `up` that waited for a node kept another `up` from starting it

**Found by** an independent tester (a model) of clients and connectors, once, in a run with many kills. A node died while an `up` was waiting, and no later `up` started it until the first was ended, 280 s on.

**Cause.** `up` held its lock through its whole wait, of up to ten minutes. It starts only the nodes that are down when it begins, so it then waited for a node that nobody could start.

**Fix.** The lock ends once the nodes that it started have claimed their folders, which is all that it guards. Starting the dead node from the first command was the other option, but that one may have been stopped on purpose.

**Test.** `CommandsIT.anUpThatWaitsForANodeKeepsNoOtherFromStartingIt`, on real processes. Before the fix the first command gave up after its 180 s.

**Cost.** None. Two commands may now wait side by side.

In the same run, three members were restarted while a fourth was dead, and the log waited for that one. That is [the known wait for a dead member](a-start-waits-for-a-dead-member.md), which the README had named only for a kill of all nodes.
