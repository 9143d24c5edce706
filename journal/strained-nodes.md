# Taking checks from a strained node

This is how release 0.1.0 did it. The rota is gone: [a node checks what it took](who-owns-a-deadline.md#who-checks).

## The problem

On eight four-core machines at 30,000 a second, timeouts came whenever one node fell behind: the leader, or a node that was compacting. Its checks waited
5 to 12 ms at each round, while the others' waited under 1. Askers already spared it questions, but it kept its eighth of the checks.

## Options

| Option | Verdict |
| --- | --- |
| The leader checks nothing | Right for one cause only. Not built |
| The notice carries each node's share | All agree, but it changes the log, and a restarted node must remember old shares. Not built |
| The owner hands checks to another by message | One more hop, and one more thing to lose. Not built |
| **The node names a share in its status, and lets go only once all must have heard** | Chosen. Checks may run twice for a moment, and none is left to nobody |

## What it gave

In the simulator, a node with two thirds of the speed that its share needs timed out a sixth of all transfers. Now it times out none after the first second.

The first version did nothing there. Strain was the wait of replies, and a loop that is far behind takes its replies in bursts, so most ticks saw none and
counted zero. A probe on each loop now measures the wait.

On real machines we could not show a gain. With the first version switched on and off in turns of 8 s at 31,000 a second, timeouts were 32, 271, 61, 922 and 33
with it, and 21, 570, 68, 220 and 282 without. Which node was compacting mattered more. The final version was not run in turns alone.

## What did not help

The threads of these nodes wait for a core about as long as they run, and the leader's log threads four times as long, at 22,000 switches a second.

| Tried, in turns on one run | Result |
| --- | --- |
| Check threads at a lower priority; compactions in the idle class | Lost in the drift, as the graph grew |
| One or two entries under way in place of three | Half the entries and a third less of the log's processor time, but a median 2 to 8 ms higher |

A profile of five nodes on one machine at 10,000 a second is flat: checks 28 percent, the log 17, HTTP 14, the writer 10, compactions 8, the front loop 7 and
messages 6. No single call is over 4 percent.

## Left alone

A leader whose host starves it made each trip through the log take 25 to 30 ms, and the cluster refused at 4,000 a second. Under another leader it passed 5,000 with
a median of 41 ms. Handing over for strain alone would go round in circles, since leading is what strains a member most.
