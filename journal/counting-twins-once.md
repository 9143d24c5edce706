# Counting a payment once where counts stop at a limit

**Problem.** A history's `T1` and its bank's `north:T1` are two edges. [We had dropped twins](history-and-id-spaces.md) only where transfers were read anyway, and had judged the rest too dear.
But four rules count bare edges: busy, crowded, the 64 parts, and earlier receipts. In a tester's script on real nodes, [all 12 frauds passed](bugs/checks/twins-let-fraud-pass.md).

**What we had missed.** A list that stops at its limit needs no ids unless two of its edges are *alike*, with the same accounts and amount. And a payment has three copies at most, so edges alone give a least number of payments.
Transfers need reading only when the limit lies between that number and the number of edges. An ordinary account has too few edges for that, and a hub too many.

| Option | Verdict |
| --- | --- |
| Take edges that are alike and of one time for twins, with no reading | Not built. A payer could send equal payments at one time to look calm or small, and a stamped twin has another time |
| Double every limit in the walk, and check each ring afterwards | Not built. Every weak ring would walk through accounts twice as busy |
| Let the shard count the least number, and check each ring afterwards | Not built. It needs no format, but the walk would need a second mode for when that check fails |
| The shard names the edges that it is in doubt about. The search reads them, and asks again with the twins | Chosen. The walk is unchanged, and so is its proof |

The rule is local: within one count, an imported copy gives way to its twin if that is in the same count. So the oracle and the shard need nothing beyond the span.
A head start reads no transfer, so at a doubt it gives up, and the search runs from the notice.

**A wrong guess.** We first allowed two copies of a payment. `PassAgreementTest` found three at seed 452, and 0.4.0's import of statements can have stored three as well. The bound is now three.

**An undone twin.** An imported leg of strong evidence asks its payer's shard for edges of that very amount, and reads those that are alike. Looking its id up under each bank would take a question for each bank, and checks do not know the banks.
If both accounts have over 256 transfers of that amount, the twin may be missed, and the finding stays strong.

**Cost.** Nothing is added to a transfer with no likely finding, but for a payer with 64 parts or more: its edges are compared in pairs, and listed again if two are alike.
An account near a limit with repeated amounts costs a strong search one round, or two with true twins. Strong evidence with an imported leg costs one more. We counted these from the code, and ran no benchmark.
The new fields of the questions are of format 7. Until then rings and the 64 parts count as before.
