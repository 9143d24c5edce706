# A lost name server hid nodes from commands, and targets from exports

**Found by** the developer (a model) who [mended the archiver](a-lost-name-server-stopped-the-archiver.md), as limits of that fix.

**How it showed.** Half a minute after the name server was lost, a command that polls the nodes' status took running nodes for silent. By the code, an export could not connect to its target again, nor sign-in to its provider.

**Cause.** `Addresses` serves only our own network stack. The JDK's HTTP clients and the drivers of PostgreSQL and Kafka ask the JVM, which drops an address after 30 s.

**Fix.** One setting of the JVM, `networkaddress.cache.stale.ttl`, made in `Main`. The JVM still asks every 30 s, and keeps the last address while that fails. Two earlier fixes had overlooked it.
It does not replace `Addresses`: the thread that asks still waits for the failure, which no loop may, and the Java client must not change its user's JVM.

**Test.** `LostNameServerTest`, in a JVM of its own. It fails without the fix. It polls the status and opens a plain socket, but runs no export or sign-in.

**Cost.** A name that was deleted keeps its last address until the process ends, or for a year. While the name server is silent, one call in 30 s to each host waits for its timeout.
