# Some members came to lead without a drill

**Found by** a developer (a model), in the nodes' logs of the timed promise check. Nodes 5 and 6 always said "0 elections", and 9 of the others' 42 starts had one or two instead of three.

**Cause.** A node drills elections while it warms up, since a first term on cold code [takes hundreds of milliseconds](../../passing-the-lead.md). Only nodes 0 to 4 did, though a rebuild, a lost site or a replacement can seat any node.
The drill also tried its hand-over only once, and gave up after 12 s, a third of a busy machine's warm-up.
At full size, half of a lost site's later timeouts [came when the lead went to a lent seat](../../the-targets-at-full-size.md#faults). That node cannot have drilled, but we did not show that this was why.

**Fix.** Every node with TLS and more than one core drills. The hand-over is tried every 500 ms, and the drill has 30 s. In a trial with 40 s, all 25 starts had three elections.

**Test.** `WarmUpIT.aNodeThatMayOnlyLaterGetASeatDrillsElectionsToo` failed before. The repeated hand-over has no test.

**Cost.** Nodes from 5 on spend the drill's processor time too, and use its five ports while they start.

**Still open.** A hand-over that does take 150 ms [times out what arrives early in it](../overload/a-burst-timed-itself-out.md). A rolling restart of five real nodes timed out none of 14,123, even before this fix.
