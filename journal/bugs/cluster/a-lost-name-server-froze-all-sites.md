# A lost name server froze all sites

**Found by** an independent tester (a model) of sites and certificates.

**How it showed.** A site was lost with the first of two name servers. In 100 s the other sites stood still five times for 5 s, and refused 342 transfers. When only the lost site's names got no answer, they stood still for up to 45 s.

**Cause.** Netty's default resolver blocks the thread that dials, which for the main line is the front loop. A dead node is dialled without end.

**Fix.** `Addresses` gives the last known address at once, and asks again on a thread of its own, one question a host at a time. The log's links use it too. They did ask off their loop, but each new connection waited for the answer, on a carrier of virtual threads.
In the tester's two cases, all of about 2,800 transfers were then decided.

**Tests.** `TcpTransportTest.aNameServerThatDoesNotAnswerHoldsUpNoOtherNode`, which fails without the fix, and `AddressesTest`.

**Cost.** After a host's address has changed, one more call goes to the old one. A node that starts still needs a name server.
