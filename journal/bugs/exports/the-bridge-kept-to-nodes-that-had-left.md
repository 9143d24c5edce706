# The bridge kept to nodes that had left

**Found by** its author, by reading, after [the same bug in the exporter](exporter-kept-to-nodes-that-had-left.md). Once all nodes were replaced, every bank's records would wait until the bridge was started again.

**Cause.** It read the folder's nodes once.

**Fix.** It shares the exporter's `Nodes`. A lane whose request has failed for 10 s reads them again, and all lanes then use the new client.

**Test.** `BridgeMembersIT`, with a real bridge and broker, and stand-ins for the nodes. It was not tried with real nodes.

**Cost.** A lane that waits reads one small file a second. When the list has changed, the other lanes' open requests fail and are sent again after a second.
While the known nodes answer, the bridge calls no new one.
