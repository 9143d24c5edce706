# A bank's token read other banks' hard searches

**Found by** an independent tester (a model) of clients, on real nodes.

**How it showed.** `GET /v1/status` gave a bank the other banks' names, their counts of hard searches, and whether they were being refused.

**Cause.** The call takes any token, and ignored whose it was.

**Fix.** A bank gets only its own row, for the node and for its peers.

**Test.** `TokensTest.aBankSeesOnlyItsOwnHardSearchesInTheStatus`.

**Not changed.** `/metrics` has the same figures by sender, with no token. Asking for one, or dropping the label, would break the scrapers and alert rules that follow the manual.
