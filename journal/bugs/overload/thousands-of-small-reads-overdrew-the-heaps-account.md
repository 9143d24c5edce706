# Thousands of small reads could overdraw the heap's account

**Found by** an independent tester (a model) of the limits, once, on 0.4.0: 2,000 calls of `/v1/account-alerts` at once had a small node refuse 139 of another bank's transfers.

**I could not repeat that.** In two tries on 0.4.0 with nodes of 900 MB and a deadline of 10 s, floods of 300 to 2,000 reads had no transfer refused, and neither had two on the new code. The cores were too busy to judge time. So the tester's cause is not known.

**What the code showed.** Each query was granted 256 KiB of the account whatever was free, and 4,096 may be open. That is 1 GiB, and a request for transfers is refused while the account has no room.

**Fix.** The grant ends when all queries together hold 8 MiB. Beyond that, a query must also leave free a third of what the others hold, so about a quarter of the account stays for requests.

**Test.** `QueryMemoryTest.thousandsOfQueriesLeaveRoomForTransfersAndForASmallOne`.

**Cost.** While large reads hold over 8 MiB and the account is overdrawn too, a small query gets 503.
