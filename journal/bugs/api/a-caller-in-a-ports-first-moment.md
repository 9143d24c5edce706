# A caller in a port's first moment could end its node

**Found by** the full test run, on a machine at a load of over 100. `OldNamesIT` failed once; it had passed in every earlier run.
An independent tester (a model) of the operator's tools found it too: with callers that retried every 2 ms, three of five nodes ended in the middle of an upgrade.

**How it showed.** `up --restore` of a 0.1.0 backup ended with "Node 3 ended with status 1". The node had logged "Failed to register an accepted channel", and 0.6 s later
"channel not registered to an event loop", as it closed its API to respell the old names.

**Cause.** It came with the [bound on callers with no token](callers-with-no-token.md). Vert.x binds its port before it adds an event loop to take connections, and `up` polls that port. Netty shuts a
connection that comes in between, but never completes its close future. So `Doorway` kept it as a stranger for good, and threw when it came to drop it. That ended any node which closes its API and goes on,
as after damage or in an upgrade. By the code, it also left one later caller unanswered when the strangers reached their bound.

**Fix.** `Doorway` counts a connection only if it is still open after the hand-over. The ports between nodes use the same class.
Catching the exception in `drop` was the other option. It would have left the dead connection among those that are leaving, for good.

**Tests.** `DoorwayTest` plays the acceptor's part, and both its cases fail without the fix.

**Cost.** None.
