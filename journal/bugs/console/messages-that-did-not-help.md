# Messages that did not help

**Found by** two independent testers (models) of the console, in a browser on five nodes. Dates in the wrong order gave "This address is not a valid one", a bad amount "Min_amounts.ring", and declining a token spoke of a release. *Approvals* had no way back from its second page, and the menu wrapped at 1,280 pixels.

**Cause.** The page had no names for the report's parameters, and its pattern for a field allowed no dots. The search field had a fixed width.

**Fix.** A field is found among the names that the page gave, a bank's amounts included. The search field shrinks first.

**Tests.** `ConsoleFiguresIT.aRefusedValueIsNamedAsThePageNamesIt` and `anAdminsMenuFitsOneLineOfASmallScreen`.
