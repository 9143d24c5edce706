# A connection that broke in its first head wrote an error into the log

**Found by** an independent tester (a model) of the fix that [moved TLS handshakes to their own threads](callers-with-no-token.md), on a real node.

**How it showed.** A caller with no token sent half a request and reset the connection. 1,115 such connections wrote 797 errors, from the thread that serves the banks.

**Cause.** Vert.x now takes a TLS connection for a plain one. It makes the HTTP connection, which gets our handler for faults, only when the first head is whole.

**Fix.** `Upgrades` stands in the pipeline for just that time, and handles the fault as every other broken connection is handled.

**Test.** `HandshakesTest.aConnectionThatBreaksInItsFirstHeadLogsNoError`.

**Cost.** None.
