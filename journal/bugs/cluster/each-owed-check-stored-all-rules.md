# After a stall, nodes could not read their own checkpoints

**Found by** an independent tester (a model) of the limits, on seven real nodes of 900 MB.

**How it showed.** The rule `banks` named 500 banks. Three writers stalled, and 2,000 checks were owed. The four other nodes wrote checkpoints of 50 MB, and then ran out of heap at every start.

**Cause.** A debt holds a `Subject`, and that the whole `Rules`. On the heap all debts share one object. The codec wrote a copy for each, and read each into objects of its own.

**Fix.** A debt that has the rules of the one before it says so, and stores none. Copies in an earlier checkpoint or backup read back as one object. Reading a checkpoint no longer copies its bytes, and writing one holds neither the last file nor a third copy.
[The options](../../storing-rules-once.md) say what happens before the upgrade is finished.

**Tests.** `SharedPoliciesTest`.

The tester's script needs 3,000 transfers a second, which the shared machine did not carry, with 0.4.0 either. A copy with a deadline of 10 s gathers the same 2,000 debts at 200 a second, and runs `audit` too. One run each:

| Wrote the checkpoints | Their size | Started from them | Result |
| --- | --- | --- | --- |
| 0.4.0 | 50,238 KiB | 0.4.0 | Four nodes out of heap |
| The same files | | The fix | All ready, all 2,000 checks ended, and `audit` passed |
| The fix | 373 KiB | The fix | The same |

**Cost.** A byte for each debt.

**What stays.** Each version of the rules that has a debt is stored whole. A hundred changes during one stall, beside 400 KB of `account_patterns`, would take 40 MB.
