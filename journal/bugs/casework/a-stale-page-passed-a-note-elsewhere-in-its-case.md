# A stale page passed a note or report elsewhere in its case

**Found by** an independent tester (a model) of the controls, and two of the console.

**How it showed.** Ben noted “pay nothing” on a mule's rejected payment, and Ana's older *Release all* paid the next one. So did a single release, and the removal of the flag. An exemption, or its approval, passed a new report against the account, and *Release all clean* passed a report of another payment to the payee.

**Cause.** Each action had a list of its own of what to read. A release read its transfer's accounts and fellow legs, a flag read the account and its mule case, and only a closing read the case's other transfers.

**Fix.** All take their warnings from [one search for warnings](../../a-warning-finds-what-it-protects.md). A transfer's and an account's include all that was said in their cases, and the reports against each of their accounts. The first fix had only those against the payee, which a model of casework found.

**Test.** `WarningsIT.aNoteOnARejectedPaymentStopsEveryStalePageOfItsCaseAndItsMule`, and in `WarningSearchTest` those on a report of another payment and on a ring's case.

**Cost.** One more scan for each account of a waiting transfer. A note on one payment now keeps banks from releasing the rest of its case, until a false alarm.
