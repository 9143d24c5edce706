# One byte that was not UTF-8 stopped a file of outcomes

**Found by** an independent tester (a model) of the clients.

**How it showed.** One line of 50 was in Windows-1252. `outcomes` saved none, and said only "Input length = 1".

**Cause.** The command decoded the file only to split it into lines.

**Fix.** It passes the bytes on, and the node answers that line with 400.

**Test.** `FollowUpsIT.aByteThatIsNoUtf8CostsOnlyItsLine`, which failed before.

**Cost.** None.
