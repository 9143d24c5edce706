# Expired tokens of banks slowed every search, until it got 503

**Found by** an independent tester (a model) of aging. After 50,000 tokens of 40 banks, a search or the hub's pacs.002 took 3 s, and after 100,000 both got 503.

**Cause.** Each such token adds a note with its bank's name to one subject. Every search read them all as a history, which is copied for each entry.

**Fix.** A copy keeps the first note of each name, and reads only the notes that are new to it. The question and the notes are unchanged, so the upgrade alone cures a cluster.

**Cost.** The first search at a copy after its start reads all the notes once.

**Test.** `FormerBanksTest.aBankCostsOneNoteHoweverManyTokensItHasHad`.
