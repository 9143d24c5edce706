# Half a statement kept its lock, and no standby could export

**Found by** the developer (a model) of [an earlier fix](lost-exporter-locked-out-the-others.md), as its limit. It had never been tried.

**How it showed.** A relay held back the last byte of a statement that followed the bookmark's update, and kept its end open. The standby got "lock timeout" for all 35 s of the test.

**Cause.** The driver sends a statement as several messages. PostgreSQL stops its limit for idle transactions at the first, and starts it again only after the last.

**Fix.** Every statement but those that send pages is one message of the simple protocol, `COMMIT` too. The limit runs until all of it has come. Such a statement has no parameters, so the bookmark goes into it as hexadecimal digits.

**Turned down.** The simple protocol for pages too would put users' text into statements. `transaction_timeout` needs PostgreSQL 17.

**Test.** `PostgresRolesIT.aStandbyTakesOverFromAnExporterThatHoldsALockAndHasSentPartOfAStatement`, which failed before.

**Cost.** None was measured. A URL that sets `preferQueryMode=extended` undoes the fix.
