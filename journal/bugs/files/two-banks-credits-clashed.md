# Two banks' credits clashed in their ids

**Found by** an independent tester (a model) of input and output. It was our regression: 0.4.0 took both.

**How it showed.** North's and south's statements each had a credit with the bank's own reference 1002. South's was refused, since "another transfer already has this id".

**Cause.** [An earlier fix](an-import-saved-a-payment-twice.md) moved credits into the hub's id space, so that the look-up for twins would find the payer's copy. But a statement's reference is unique only within its bank.

**Fix.** A credit has the id that 0.4.0 gave it, `north:1002`. The look-up now tries the same id in every other bank's space, which finds the payer's copy in either order of import.

| Other option | Why not |
| --- | --- |
| The hub's space, and the bank's only on a clash | The id would depend on what was imported before, and a long file is only sampled |
| A space of its own for each bank's credits | It needs the same look-ups, and changes the ids that 0.4.0 stored |

**Tests.** `StatementsTest.twoBanksCreditsMayHaveOneReferenceAndAPaymentBetweenThemIsSavedOnce` and `IdSpacesTest.norIsAPaymentThatThePayeesStatementHasBrought`, which failed before.
Two tests had pinned a credit's id in the hub's space, and now expect the bank's: one in `StatementsTest` and one in `LineIdsTest`.

**Cost.** As in 0.4.0, a bank can read and report a credit of its statement as if it had paid it. A history with a column `bank` makes up to 50,000 more look-ups.
Past those, a statement is sampled, and any other history is no longer compared with other banks' spaces. A twin that is missed is stored twice, and counts once in the checks.
