# `token rotate` as root left the old token working, and the nodes unable to start

**Found by** an independent tester (a model) of resends and tokens, with nodes that ran as a service's user.

**How it showed.** The command exited 0. The old token still worked on all five nodes and the new on none, and a restarted node exited with "no permission".

**Cause.** `ClusterFolder` writes a new file with mode 0600 and moves it into place, so it belonged to root. Nodes took an unreadable file
for a copy in progress, for ever, and logged that only for debugging.

**Fix.** Every file of the folder keeps the owner of the one that it replaces, or the command fails. A new file that root writes, such as
a new node's key, gets the folder's owner. A node that cannot read its settings for 3 s logs a warning, as after a copy by hand.

**Test.** `ClusterFolderTest.whatRootWritesBelongsToTheServicesUser`, which can fail only when root runs it. **Cost.** None.
