# The burst after a pause timed itself out (open in part)

**Found by** the promise check, as a few hundred timeouts at a planned restart of the leader. A developer (a model) gave it a story in which the lead takes 150 ms to pass, and another traced it.

**Cause.** We had blamed the pause. But with checks that cost nothing the story has only 58 to 69 timeouts, against 148 to 373. The rest came from the burst. A check loop began all that waited, in the order of their coming.
So the questions and answers of the first checks stood behind the first steps of the last, and none ended before nearly all had begun. It also began checks whose deadline had passed, since it counted 130 ms from when it got them.

**Fix.** Each check carries its deadline to its loop, also at a helper. The loop begins them by deadline, a millisecond's work at a time, and lets its other tasks run in between. One whose deadline has passed gives way, like any late check.
Admission counts the wait in that queue as it counted the loop's own.

| Step, each on top of the last | Timeouts, on six to eight seeds |
| --- | ---: |
| As it was | 148 to 373 |
| Only putting off those with under 20 ms left | 185 to 324 |
| Turns of 4 ms | 142 to 205 |
| Turns of 1 ms | 95 to 133 |
| By deadline | 67 to 144 |
| **Checks with a head start carry their deadline too** | 66 to 110 |

A margin of up to 12 ms before the deadline gained next to nothing, and nor did head starts during the pause. Both were left out.

**Wrong turns.** With a queue that only the loop filled, each lot was begun as it came and nothing gave way: 70 to 170. With a queue that the front loop filled directly, a check could begin in an earlier check's turn, before the loop had run
its head start. A ring check then did not end in time. Restore stories showed it on 2 of 400 seeds. Such checks now enter the queue from the loop.

**Tests.** `TimePromisesTest.theBurstAfterASlowHandOver…` counts the transfers that came 120 ms or more into the pause: 36 to 117 on a seed timed out. `CheckLoopTest` has the order of head starts.

**It came back** while [strain counted against helpers](../../starved-machines.md). In one trace, the weakest node was avoided until the burst, and then gathered a queue of 130 ms. Its askers had probably never heard what a check costs there.
Seeds 17 to 28, in fours, timed out 58, 24 and 11. Taking an unheard helper for as slow as the slowest gave 24, 11 and 19. Dropping that handicap gave 20, 8 and 18 by itself, so only that was kept.

**Cost.** Each check passes a locked heap and a few readings of the clock. A burst's questions leave in more, smaller messages. A helper's assignment has another format.

**Still open.** The story allows 84 timeouts, and about half of all seeds have more, so it now runs twenty. A transfer that arrives in the first 45 ms of such a pause cannot be in time, whatever the checks do.
Only a refusal could spare it, as in [the first release](../../passing-the-lead.md), and a restart is promised to refuse nothing. With a hand-over of the usual 40 ms, the story had 0 to 2 timeouts even before.
