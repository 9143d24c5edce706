# Nothing bounded the mules that banks flag, or the tokens

**Found by** reading the code. It stood as a known issue, and nobody has filled a real heap so.

**Cause.** Every node holds all mules and all tokens on its heap. A bank could flag each of its millions of accounts.

**Fix.** From format 7 on, the ledger refuses a batch with 409, and names the limit, if a bank would have over 50,000 mules flagged, all banks over 250,000, or the cluster over 10,000 tokens. Sessions were bounded already.
`BankMules` keeps eight bytes of each account's SHA-256 by bank. So a nightly resend takes no room, and a flag that the staff clear frees its place. Behind a switch each bank has its own count, since the batch's premise names the bank.

| Other option | Why not |
| --- | --- |
| Count all mules in a node's memory | Nodes differ, one bank could use it all up, and the staff's flags would count against banks |
| A counter for each bank | The ledger could tell neither a repeat nor whose flag is cleared, so it would only ever rise |
| So many flags a day | It bounds nothing in the end |

**Tests.** `BoundsTest`, whose three tests failed before.

**Cost.** At the limit, 2 MB more in each checkpoint and by our estimate 8 MB of heap. A request that passes a limit is refused whole, repeats included. Nothing changes on a transfer's path.

**What stays.** Five banks at their limits use up the room of all. Flags from before format 7 are not counted, and the staff's own have no bound.
