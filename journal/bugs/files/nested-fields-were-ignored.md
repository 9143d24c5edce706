# A currency, state or zone in a nested object was ignored

**Found by** an independent reviewer (a model) of the documents, by reading.

**How it showed.** In a test, a transfer with `"details":{"currency":"JPY"}` was read as euros.

**Cause.** `JsonRow` skipped what lay inside an object.

**Fix.** A nested field is judged by its whole path, with the rules for a flat name. So `fee.currency` is still about another thing. Objects hold much that is not about the payment, so a currency, state or zone counts there only if its value is a known one. A nested zone refuses a time that it would change, and never changes it, so that resends of what 0.2.0 saved still match.

**Tests.** `QualifiedRowsTest.aNestedFieldThatPlainlyChangesTheMeaningIsRefused`, which failed before, and `anyOtherNestedFieldIsIgnored`.

**Cost.** A transfer with `"source":{"currency":"USD"}` now needs a `currency` of its own. Each nested field's name is looked up in a cache, which we did not time. Arrays are still not read: they hold lists, such as a payment's earlier states.
