# A repeated flag passed for a change

**Found by** an independent tester (a model) of the core, on real nodes.

**How it showed.** After an unchanged list of mules and exemptions was sent again, transfers' files said that those flags had changed since. Releases and rejections got 409.

**Cause.** A flag's position was that of the last event which named it. [An earlier fix](a-mule-flagged-anew-was-paid.md) had allowed for that only in the payee's objection.

**Fix.** Whoever judges a resolution gets the position at which the flag took its value. Removing a flag that was never set is no change either.

**Test.** `StandingsTest.aFlagThatIsOnlyRepeatedHasNotChanged`, which fails without the fix.

**Cost.** A read goes back over a flag's repetitions, as it did already for the last clearing.
