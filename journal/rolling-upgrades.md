# Rolling upgrades

**Problem.** Every upgrade stopped all nodes, with no way back but a backup. A reviewer (a model) measured 29 s without a decision, with 3 million transfers stored.
Taking one node at a time was worse: 72 s out, and 12,000 lines of decoding errors on one node, which called its healthy peers lost.

**Design.** The release and the format are separate. A new release writes the old format until the operator runs `upgrade --finish`. The leader then seals its next entry in the new one,
and that entry brings it into force at one position on all nodes. [Formats that grow](formats-that-grow.md) gives the bytes.

| Choice | Instead of | Why |
| --- | --- | --- |
| The operator finishes | Rising when the last node has the release | That would end the way back at the moment when the new release first carries all the load |
| The entry's own format raises it | A proposal that does | Entries had a format already. A proposal can wait in a queue while a node goes back, but the leader looks at all members as it seals |
| Every member must answer | A majority | A silent node may return with the old release. It would do no harm, but could not serve |
| Messages leave out later components, and the log refuses a later proposal | Trusting each feature to wait | One slip would stop every old node at the same entry |
| The step from `842b30a7` stops all nodes | Speaking format 3 too | Its greeting has no format, and this release would have had to keep its admission, clocks and preconditions alive beside the new ones |

A node can still go back in the moment between the leader's look and the commit. It then ends at that entry, and names the format.

**Testing against a release that does not exist.** A switch in the product that pretends a format would have tested the number, and no bytes.
`RollingUpgradeIT` instead compiles edited copies of some sources, in which entries, checkpoints, evidence and statuses each have one more component.
It takes five nodes forward, kills one, takes it and the leader back, goes forward again and finishes, under a steady load of rings. No transfer may get 429, each has one row, and each ring has its alert.
The new bytes must be on disk, and the old classes must refuse that folder without changing a file.

Its first form upgraded nodes until a new one led, and took those back. That came to 15 restarts and over three minutes. With 10 restarts it takes 145 s on six busy cores, most of it in warm-ups.

**What it found** was a fault in the tests' own `LocalCluster`, which at its end waited for each command's pid, though the command had long ended. Pids had wrapped meanwhile, so it waited for a stranger.

**What is not shown.** The test's two releases decide alike. That a real next release keeps to the old rules until `--finish` is a rule for its authors, in `docs/developing.md`, and no test holds it.
