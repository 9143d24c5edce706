# A passed check refused a settlement

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A settlement with `"screening_status":"approved"` or `"type":"open_banking"` got 400. 0.2.0 took both.

**Cause.** The guard against outcomes that are not final took `approved` or `open` in any field of states for a stage of the outcome.

**Fix.** `States.NO_STAGE` exempts a check's good verdict, a sort of payment, and `settlement_confirmed`. Ignoring all states under other names would have booked `"return_status":"approved"`, which cannot be taken back.

**Test.** `FinalOutcomesTest`, which fails without the fix.

**Cost.** None. Other such values, as in `"event_type":"return.created"`, still get 400, which names the field to leave out.
