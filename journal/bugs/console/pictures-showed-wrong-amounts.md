# A trace's first arrow had money that had gone back, and one amount hid another

**Found by** two independent testers (models) of the console, in a browser on five nodes. A trace's note also said that held money rests with payers who had paid everything away.

**Cause.** The first arrow had the transfer's amount, where all others have the traced part. The note forgot that later payments carry the money on. Arrows between two columns cross in their middles, where their labels are.

**Fix.** A trace gives `traced` for its own transfer too. The note says both. A label slides along its arrow to the first of seven places that is free, in every picture with columns. In a very dense one none may be, and the table has all amounts.

**Tests.** `ConsoleFiguresIT.aTracesFirstArrowHasWhatWasNotReturned`, and `ConsolePassingIT`'s checks of `coveredLabels`.
