# A trace missed that a payment dated ahead was forgotten

**Found by** the developer (a model) of [the first fix](trace-took-forgotten-for-absent.md), in the simulator.

**How it showed.** A's payment was dated a minute ahead, and a retention of 10 s forgot it. A trace of money that reached A within that minute left it all there, and said `"complete":true`.

**Cause.** The trace took a payment's time to be no later than its saving.

**Fix.** From format 5 on, the ledger notes payments that are dated ahead, in groups by payer and by the size of the lead. A trace allows for the largest lead that its accounts' forgotten payments can have had within its window.
One number for the cluster would have been simpler, but a single wrong year would then have marked every trace as incomplete for good.

**Cost.** The ledger reads each payment's time, and unpacks those that are ahead. We did not measure that. One payer in 256 shares another's doubt.
The ledger does not see the payers in a parcel, so an imported row that is dated ahead can mark all traces from its forgetting until its date.

**Not closed.** Nothing was noted of payments that were saved before `upgrade --finish`, or of stamps from clocks that were all wrong.

**Tests.** In `TraceTest`: `isIncompleteIfTheForgottenPaymentWasDatedAhead` and `aForgottenLivePaymentThatWasDatedAheadCastsDoubtOnlyWhereItCouldBelong`.
