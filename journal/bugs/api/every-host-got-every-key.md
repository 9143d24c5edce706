# The install recipe put every key on every host

**Found by** a reviewer (a model) who read the manual. `init` and `nodes add` said to copy the cluster's folder to each host, and so did the recipe.
That folder has `admin.token`, the authority's key and the keys of all nodes. Whoever got one host, or a disk that was thrown away, could act as the admin and issue certificates.

**Cause.** The manual said that a node needs less, but only after the steps, and no command said which files.

**Fix.** Both commands list each node's files, from `ClusterFolder.filesOf`, and the recipe sends only those.

**Test.** `InitCommandTest.aHostIsGivenWhatItsNodeNeedsAndNoOtherSecret` sets a host's folder up from what `init` printed.

**Cost.** Commands that need `admin.token`, such as `status`, run where the whole folder is, and no longer on every host. Hosts that were set up before keep their copies until an operator deletes them.

## A removed node's certificate stayed good

**Found by** the same reviewer. A host that had been removed could still follow the log, and send whatever a node may.

**Fix.** `MutualTls` checks the certificate's name against the ids that have left, on the mesh's and the log's connections, whichever side dialled, and ends those that are open.
The ids come from the placement: at the start from the checkpoint and `nodes.json`, and then from the log. Ids are never used again, so a node that is behind can only know too few, and keeps nobody out who belongs.
Hearing only members would not do, because a new node calls before the others know of it. A trust manager would not do either, as it sees neither open connections nor resumed sessions.

**Tests.** `TcpTransportTest.aNodeThatHasLeftIsHeardNoMore` and the one after it, and `TlsTest` for the log's port. The first used to announce the removal by a shorter list of members.
A replay of old placements gives such lists too, so it now names who has left.

**Cost.** A node that was away at its removal no longer learns of it: it stays unready until it is stopped. One that restarts from a checkpoint older than a removal, with an old `nodes.json`, lets the removed node in until it has caught up.
Clients still trust the certificate for that node's own host name.
