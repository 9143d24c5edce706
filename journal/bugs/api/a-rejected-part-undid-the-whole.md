# A rejected copy or part undid the whole payment

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A JSON rejection with `"is_duplicate":true`, `"reason_code":"AM05"` or `"rejected_amount":"10.00"` got 200. A ring through that payment was then approved.

**Cause.** Only `reason` was searched for a duplicate, and only a return for a part.

**Fix.** `UndoingFields` reads every further field as a message's `AddtlInf` is read, and a rejected amount as the amount. Each case gets 409.

**Turned down.** A return's rule, that any smaller number may be the part. It would refuse every rejection with `"attempt":1`.

**Tests.** `aDuplicatesCodeCountsUnderAnotherNameThanReason` and `aRejectedPartIsNotTakenForTheWhole` in `QualifiedRowsTest`.

**Cost.** A true rejection whose memo says "duplicate" must leave that field out.

**Left.** The cases of an independent tester (a model) of this fix showed on real nodes that it is narrow. `rejected_amount.value` is now read. A code in an array, `duplicate_of`, `rejected_amount_minor` and `"reject_reason":"partial"` still undo the whole.
It also gives 409 to sound rejections, such as one with `"payee_name":"Duplicolor GmbH"`. Guessing at unknown fields fails both ways, and refusing them all would break programs that follow 0.2.0's manual.
`QualifiedRowsTest.aDuplicatesCodeCountsInAnArray` is expected to fail.
