# A one-way firewall hid alerts

**Found by** an independent tester (a model) who recorded clients' requests under faults.

**How it showed.** A node's port for messages dropped incoming calls. It stayed ready and decided transfers, but showed none of 40 alerts. A mule flag at another node took 15 s.

**Cause.** Pings and checks share the connection that the lower id made. The large and the background line needed one in each direction, so answers to people's reads were lost.

**Fix.** On every line, a node whose call fails takes the connection that the other made. A node that hears another keeps all its lines to it open, so that there is one. TCP probes idle connections, so that none stays half open after a cut.
No message changes, since 0.2.0 already reads from the connections that it dials. In the tester's case all 40 alerts then came in time.

**Test.** `TcpTransportTest.everyWayLeadsToANodeThatCanCallButNotBeCalled`, which fails without the fix.

**Cost.** All six connections between two nodes are made at once, and an idle one is probed every 3 s. The frames that waited for the failed call are lost, as before.

**Limit.** A walled node of 0.2.0 opens a line only when it has something to send. The log's port is another matter, and was not changed.
