# `restore` refused nodes that had all been started first

**Found by** an independent tester (a model) of the operator's tools, who tried [an earlier fix](a-restore-took-another-result-for-its-own.md). All five nodes ran before any `restore`. It then refused each for "files that no restore wrote", against the manual.

**Cause.** That fix knew a started node by its checkpoint. A node with nobody to fetch from writes none, but does make an empty store of facts.

**Fix.** `restore` also replaces facts whose label says that they never had a checkpoint, which is the rule by which a node starts. Facts that have lost theirs are still left alone.

**Tests.** Two in `RestoreCommandsTest`.

**Cost.** None.
