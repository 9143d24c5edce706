# A one-step closing that was refused was half saved

**Found by** an independent tester (a model) of the controls, on five real nodes with no fault. Two testers of the console met it too.

**How it showed.** A stale false alarm with `resolve` got 409 for a note on a payer, and the case was closed all the same. A refused confirmation left its flag.

**Cause.** The closing, the flag and the resolutions were three calls in a row, each weighed only when its turn came.

**Fix.** All three are weighed first. The closing, the flag and up to 256 resolutions are then one batch of the log. A try that loses a race takes a quarter as many, since expiry may be ending them. Payers are now part of a case's warnings.

**Test.** `WarningsIT.aOneStepClosingThatIsRefusedSavesNothing` and `aOneStepClosingSavesItsVerdictFlagAndRejectionsTogether`.

**Cost.** Beyond 256, a page's transfers are read twice.
