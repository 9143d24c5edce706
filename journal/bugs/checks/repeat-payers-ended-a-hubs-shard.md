# A hub whose payers had paid twice ended every copy of its shard

**Found by** an independent tester (a model) of the heap's bounds, on five real nodes with no fault. A shop's customers had each paid it twice, and a provider once. Then the provider was flagged.
With 1.3 million customers and heaps of 800 MiB, three nodes ended with `OutOfMemoryError`. With 700,000 and 512 MiB, about half of all transfers were refused from then on. No answer was wrong.

**Cause.** A selected edge counted 100 bytes, on the guess that a key with one edge is the dearest. But a key's second edge made a red-black tree, and the library gives each of those two arrays of 64 for its paths.
Such a key took over 500 bytes and counted 200, so the hub was never forgotten.

The tester also read two more of the kind. The scan of a hub that has no room held every lead, and a verdict for every key, and neither was counted.

**Fix.** The tree is an AVL tree, which has one small array, and `EdgesByKey` counts keys, trees and later edges each for what they take. A scan holds at most twice the leads that it was asked for, and about 16,384 verdicts.

**Tests.** `KeptEdgesTest.selectedEdgesCountForWhatTheyTake` holds the count against the objects' sizes, and `aScanDoesNotRememberEveryKeyOfAHub` bounds the verdicts. The bound on a scan's leads has no test of its own; `MuleOracleTest` holds the answers.
In the tester's case at 512 MiB, no node ended and nothing was refused. The 5 s after the flag timed out, on a busy machine, and 6 of the next 1,250 payments. At 800 MiB too, no node ended and nothing was refused.
A hub of two million payers is still kept at 800 MiB: after its first reading, none of 800 payments timed out.

**Cost.** A key with two edges counts 244 bytes, so such a hub gives way a little sooner.
