# A field that repeated its outcome got 400

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A settlement with `"status":"confirmed"` or `"event_type":"outcome.created"` got 400, though 0.2.0 took it. A rejection with `"status":"RJCT"` or a `reject_reason` got 400 in both releases.

**Cause.** An outcome's further fields were judged like those of a payment, which must stand, and for which `confirmed` is a stage.

**Fix.** `OutcomeEchoes` first sets aside the fields that only say the same outcome again. One that says more, such as `returned 30.00` or `return.created`, is judged as before.

**What failed.** On real nodes, the first version booked `"status":"RJCT"` beside `"status_reason":"AM05"`, which rejects only a duplicate. So a duplicate's code now gets 409 under such names too. 0.2.0 booked one in `reason_code`.

**Tests.** `FinalOutcomesTest.aFieldMayRepeatTheOutcome` failed before. `oneThatSaysMoreIsRefused` guards it, and so do `aDuplicatesCodeCountsUnderAnotherNameThanReason` and `aReasonThatIsNoCodeRefusesARejection` in `QualifiedRowsTest`.

**Cost.** A `reject_reason` is not saved as the outcome's `reason`, and one in prose still gets 400.

**Other fields that 0.2.0 ignored.** A second tester (a model) got 400 for a `payer` that is an object. We ignored it again, and a third tester's cases then showed on real nodes that a rejection with another payer's IBAN in that object was booked. So it gets 400 once more (`aPayerInAnObjectIsNotPassedOver`).
`"mandate_status":"active"` still gets 400, since only a list of names could part it from `"our_status":"requested"`. `aMandatesStateLeavesASettlementFinal` is expected to fail.
