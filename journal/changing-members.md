# Adding and removing nodes

The steward already moved shards and seats off a node that stayed away. Growing and shrinking reuse that: a command changes only the
list of members, by proposing the next version of the placement, and a node that is leaving is treated as gone while it still answers.

The wish to leave is in the placement. Keeping it in the command would have left the stored format alone, but an interrupted command
would then leave a node half removed. The list of all who ever left also keeps ids from being used twice.

The steward used to even out shards only to within a quarter, so as to leave zones of unequal size alone. By that rule a sixth node would get about 25 of 180
copies. The quarter now only starts the evening out, which then runs until counts differ by one, and the sixth node gets 30. It waits for every node
that is on its way, so that adding two does not move a shard twice.

A first test demanded that only the leaving node's copies move, and failed. With six nodes, two others hold exactly the leaver's shards
and can take none of them, so even shares need more moves: 14 for a leaver with 10. The test now demands that number.

A node that starts empty knows only the members that the cluster was created with, and all of those may have left. So the folder keeps
`nodes.json`, and a node also asks any member in it whose id is newer than its ledger.

400 seeds of the simulator, with nodes joining, leaving and restarting, and with faults drawn whenever shards start or finish moving, found no failure.

## What an operator's walk through it found

- Removing the leader timed out 74 transfers at 400 a second. The steward moved the leader's seat at once, and the log then passed the lead with no
  [intermission](passing-the-lead.md). The simulator had excused that as a change of term. A leader that is told to leave now drains first (bc4893b), and three
  removals gave no timeout, with 89, 30 and 37 refusals. In 4 of 3,000 seeds such a refusal came before the term changed, so `CalmIsPrompt` first dated the
  change from the word to leave. That excused timeouts too, and a review narrowed it to one spell of refusals of 150 ms (d1c2637). A story that allows no timeout failed on all four of its seeds before the fix.
- `nodes remove 2 3` on six nodes ended in an error, but node 2 had been told to leave for good. The list is now tried out as a whole first.
- When a node was killed, the others logged only a closed connection, and none logged that it refused for want of room. They now say both, and what to do.
