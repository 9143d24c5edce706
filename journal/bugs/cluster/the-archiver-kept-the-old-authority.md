# The archiver kept the old authority

**Found by** an independent tester (a model) of sites and certificates.

**How it showed.** After a change of authority the archive grew on, over its open connection. After the next cut it gained nothing, while the process ran on.

**Cause.** The archiver read `authority.pem` once. So did the Java client, and with it the exporters and `changes --follow`.

**Fix.** All of them use `AuthorityFile`, a trust manager that reads the file at each handshake, and keeps the last good content while it is half copied.

**Test.** `ChangedAuthorityTest`, whose two stories of a change fail without the fix.

**Cost.** One read of a small file for each new connection.
