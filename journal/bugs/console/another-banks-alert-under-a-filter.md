# A bank's filter showed another bank's alert and value

**Found by** two independent testers (models) of the console, in a browser on five nodes. It was so in 71 of 144 rows of *Mine*, *Closed* and *Unresolved*.

**Cause.** The filter chose the cases, but the question that picks each row's alert did not know the bank.

**Fix.** It does. Under *Unresolved*, a case is still listed if any bank's transfer waits in it and it has an alert of this bank.

**Test.** `ConsoleFiguresIT.aBanksFilterShowsACaseByThatBanksAlert`.

**Cost.** The question's new component needs format 7.
