# Joined empty values linked strangers, and quotes became part of an account

**Found by** an independent tester (a model) of files, on five real nodes. Each import ended with exit status 0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 16 of 16 strangers were `near_mule`, through identifiers such as `, ,`, `nan nan`, `[]` and `(not set)` | Only whole values were looked up among the marks for none | A value with no digit is taken apart, at commas and brackets, then at spaces, then at any punctuation. If no part names anything, neither does it |
| The same through the phones `+49` and `+1 000-000-0000` | The rule for zeros allowed no country's code | It does. The code is read as for the trunk zero, so `+49 1000000` is a number |
| R's `NA` as payer and payee closed a ring that did not exist | `NA` was left to be an account, because it is Namibia | A file's account may not be `NA` or end in `:NA`. JSON still takes it, so a stored one keeps its history |
| `mule, "M1"` flagged an account with quotes in its name, and the mule was approved | After a space, a quote is text in CSV | A name with quotes of any kind around it is refused by line. Taking them off would be a guess about a name |

**Our wrong guess.** We had thought that [the list of marks](../../../docs/names.md#values-that-name-nothing) only needed to grow. Programs join and wrap them, so no list can hold them all.

**The fix's own bug.** An independent tester (a model) of this fix sent `"remove":"+"`, which had become a value for none, and so set the flag. That field takes only the narrower list again.

**Tests.** `NamesTest.anIdentifierThatIsOnlyAFillerIsRefusedButCanBeTakenAway`, `oneThatHasAPartOfItsOwnLinks` and `aSignThatMayMeanYesIsNotTakenForAnEmptyRemove`, and `NameCellsTest`.

**Cost.** The upgrade drops such identifiers and customers where they are stored, as it does other marks. A house that is really called `"Rose Cottage"`, with the quotes, must come without them or as JSON.
