# A filter by a misspelt bank said that there was nothing

**Found by** two independent testers (models) of the console, in a browser on five nodes.

**Cause.** `?bank=` was only compared with the prefixes of ids.

**Fix.** The five calls that take it give 400 for a name that has never had a token, by the same test as a rule for a bank. The page that shows the refusal links to itself without filters.

**Test.** `ConsoleFiguresIT.aFilterByAnUnknownBankIsRefusedAndDoesNotSayThatThereIsNothing`.

**Cost.** One more query for each filtered list. A prefix that only an admin's ids have can no longer be filtered by.
