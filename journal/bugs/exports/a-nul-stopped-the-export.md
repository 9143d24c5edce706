# A NUL in the provider's settings stopped the export of changes

**Found by** an independent reviewer (a model) of the libraries' use, and shown on real nodes by a tester (a model).

**How it showed.** An admin saved a group's name with a NUL, and corrected it. From then on each `export postgres --with changes` ended with "unsupported Unicode escape sequence".

**Cause.** PostgreSQL's text cannot hold NUL, and the exporter replaced it only in fields named `why`.

**Fix.** It is replaced in the whole page, in names and values alike. The provider's settings also take no control character.

**Tests.** `PostgresTextIT` and `SignInTest.settingsAreCheckedAndTheSecretIsNeverShown`. Both failed before.

**Cost.** Two passes over each page's text, which we did not time.
