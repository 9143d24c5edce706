# The Java client never replaced a dead connection

**Found by** an independent tester (a model) of clients. After a firewall dropped the packets of its five connections, the client decided nothing for 137 s, while new connections worked.

**Cause.** Silence only shunned the node. The probes that could have taken it back used the same dead connection.

**Fix.** A connection that was heard and then leaves a probe unanswered is shut down gracefully, as is any whose probe fails. New calls and probes get a new one. A change that must not be repeated
still waits its minute on the old one. Calls that had nowhere to go while every node was silent move as soon as their node answers again.

| Option | Why not |
| --- | --- |
| `TCP_USER_TIMEOUT` | It sees nothing when a proxy acknowledges the bytes, or when the request got through before the loss |
| Close the connection | It would fail the changes that wait for a node which is only paused |

**Test.** `RingwatchClientTest.connectsAnewWhenEveryConnectionHasDiedInSilence`. With the real firewall, decisions went on within a second, and no call failed.

`movingManyCallsFromASilentNodeSparesAChangeThatMustWaitThere` failed once meanwhile, on an overloaded machine. It took two changes in a row to go to two nodes, which holds only while both have the same weight.
It now sends 200, and demands that all which reached the silent node are answered there.

**Cost.** A node that pauses for 0.4 s gets a new connection, and so a TLS handshake, from each lane.
