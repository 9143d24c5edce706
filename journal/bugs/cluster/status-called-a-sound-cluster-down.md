# `status` called a sound cluster down

One site of 38 machines was cut off, and the other two were deciding 30,000 transfers a second. `status` showed all 38 nodes as down.

It ran on a machine that was also sending a third of that load. It gives all nodes 900 ms together, and a cold JVM there took longer than that over its first handshakes.
It could already show a late node as a peer sees it, but that needs one peer to answer in time, twice. So it blamed the nodes for its own slowness.

| Option | Verdict |
| --- | --- |
| More patience | Every call with a frozen node would take over the 2 s that `status` has |
| Only the sockets' own timeouts | Right, but dozens of cold handshakes take over 2 s too |
| **The quick way while a peer can tell, and otherwise the sockets' timeouts** | Chosen. With 38 nodes that all drop packets it takes five times the patience |
