# A link of the log connected to itself, and a killed node could not start again

An independent tester killed one node of seven on one machine, whose ports began at 33000. Two minutes later it would not start: "The log cannot listen", "Address already in use".
`ss` showed one of the leader's sockets connected from that node's log port to the same port, and still did four minutes later.

Linux draws the local port of a connection from 32768 to 60999. A socket that dials a closed port of its own machine in that range may draw that very port, and TCP then connects it to itself.
The leader dials a dead follower many times a second. Without TLS it then read its own calls as their answers, so the connection never seemed stalled. An echoed call is no acknowledgement, and nothing was lost.
The default ports lie below that range, as do those of all tests.

`Link` now takes such a connection for a refused one. It closes it with a reset, since a socket that lingers would hold the port for another minute.
`LinkTest` binds a link's socket to the port that it dials. Before the cure, its call came back as the answer.

A review of that cure found the same in the mesh's links, where it was worse. The echoed greeting has no known kind and was passed over, and each later frame counted as the dead node's.
So a node could have answered its own pings and requests in that node's name. Nobody saw it happen. Both kinds of link now ask `Dial`, and `PeerLinkTest` heard its own frames before.

Any other outgoing connection can still draw a stopped node's port in that range. Only ports outside it, or in `net.ipv4.ip_local_reserved_ports`, are safe from that.
