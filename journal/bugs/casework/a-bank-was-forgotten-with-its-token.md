# A bank could be forgotten when its token expired

**Found by** a reading of the code, and kept as a known issue with a failing test.

**Cause.** A bank stays known by a note. For a token that expires, the node that approved it wrote that note in a second step, and could fail in between.

**Fix.** From format 7 on, the ledger saves the note itself, in the entry in which it ends the token. Nodes write the second step only until the upgrade is finished.

**Test.** `FormerBanksTest.anApprovalAloneKeepsABankKnown`, which failed before.
