# An exporter kept to PostgreSQL's standby

**Found by** an independent tester (a model) of clients and connectors, on real servers. The URL named two hosts. After a switchover the exporter tried only the first, now a standby, for ever.

**Cause.** The driver takes the first host that answers, and we took a read-only transaction for a passing fault.

**Fix.** `targetServerType=primary` is a default. The URL may set another.

**Test.** `PostgresHostsIT`, with one real server that takes no writes and one that does.

**Cost.** None. With no primary, the exporter waits as before.
