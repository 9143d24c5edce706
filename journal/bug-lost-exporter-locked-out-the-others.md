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

**Cost.** A lock that someone else holds on the tables for over 5 s is now a setback in the log. A frozen exporter of another role is not ended.
