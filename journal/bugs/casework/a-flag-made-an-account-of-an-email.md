# An imported flag made an account of an email

**Found by** a developer (a model), in a test that had been changed. A fix for [wallets' flags](a-flagged-email-stopped-nothing.md) had turned an expected 400 into 200.

**How it showed.** `import` saves a mule flag on a known email, and reports it. The API then took the same flag with 200, though it stops nothing.

**Cause.** The API lets such a flag pass if an account of that name exists, and the imported flag alone made one exist.

**Fix.** For this, an account needs a row or a transfer (`Surroundings.isInUse`).

**Test.** `StaleViewsIT.aKnownEmailOrPhoneIsNoMuleUnlessItIsAnAccountToo` has its check back, and failed before.

**Cost.** None.
