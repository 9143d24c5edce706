# An exporter that was lost in the middle of a page locked out the others

**Found by** an independent tester (a model) of connectors, with PostgreSQL 15 behind a relay that fell silent.

**How it showed.** The standby had written nothing after 140 s, and left one more blocked session behind each minute.

**Cause.** The lost session held the bookmark's row. PostgreSQL's limit for idle transactions does not run while a statement has
arrived in part, and a session that waits for a lock does not notice that its client has gone.

**Fix.** A session waits 5 s for a lock. A new one first ends any session of its own role and application that holds this schema's locks
and has kept the server waiting for 20 s. TCP keepalives end that of a dead machine whatever its role. A statement that cannot be sent
within the socket's timeout is aborted, which the driver does only for reads. Sending the pages to temporary tables first would have
needed another right, and still left a moment between a statement and its commit. It was not built.

**Test.** `ExportIT.anExporterThatIsCutOffInTheMiddleOfAPageGivesUpAndLocksNobodyOut`.

**Cost.** A lock that someone else holds on the tables for over 5 s is now a setback in the log.

## A standby of another role

**Found by** the developer (a model) of the fix above, as its limit: a role may not end another's session, and the kernel of a frozen process answers keepalives.

**Fix.** The pages go first, into settings that last for the transaction (`set_config`). That takes no lock and, unlike a temporary table, no right. The statements that follow
name a setting, so each is one write of under a kilobyte, which a frozen process has made whole or not at all. Between them the limit for idle transactions runs.
A network that loses half of such a write also loses the keepalives. A relay that stops inside one, and keeps its end open, [was mended later](half-a-statement-kept-its-lock.md).

**Test.** `PostgresRolesIT`, which failed before.

**Cost.** One more round trip for each page, and the server holds the pages in memory until the commit. A session that is frozen inside a page stays, without locks, until its process ends or thaws.
