# An admin's token was charged for no searches

**Found by** the developer (a model) of [the one queue](../../one-queue.md), who left it open.

**How it showed.** In the simulator, a token flooded with costly mule checks in another name's space of ids. A calm bank beside it had 4,031 refusals. Under the bank's own token, the same flood causes none.

**Cause.** Shares go by token. A search knows only its transfer's id, so its work was charged to the owner of that space, who had sent nothing.

**Fix.** Each node samples the spaces that a token sends in, one id a period. The work of a space is divided among the tokens by how much each has sent there. No message changed.

**Cost.** One volatile write for each request, which was not timed. If a bank and an admin both send in one space, they share its cost by their counts, whoever caused it.

**Test.** `FlaggedHubsTest.anAdminsTokenPaysForTheCostlyChecksThatItSendsInABanksName`.
