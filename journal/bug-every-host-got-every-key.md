# The install recipe put every key on every host

**Found by** a reviewer (a model) who read the manual. `init` and `nodes add` said to copy the cluster's folder to each host, and so did the recipe.
That folder has `admin.token`, the authority's key and the keys of all nodes. Whoever got one host, or a disk that was thrown away, could act as the admin and issue certificates.

**Cause.** The manual said that a node needs less, but only after the steps, and no command said which files.

**Fix.** Both commands list each node's files, from `ClusterFolder.filesOf`, and the recipe sends only those.

**Test.** `InitCommandTest.aHostIsGivenWhatItsNodeNeedsAndNoOtherSecret` sets a host's folder up from what `init` printed.

**Cost.** Commands that need `admin.token`, such as `status`, run where the whole folder is, and no longer on every host. Hosts that were set up before keep their copies until an operator deletes them.

**Still open.** A removed node's certificate stays good: `TcpTransportTest.aNodeThatHasLeftIsHeardNoMore`. We made no attempt. Hearing only members would not do,
because a new node calls before the others know of it. The transport and the log's port both need the ids that have left, checked against the certificate's name, and a node that was away at its removal must still learn of it.
