# A start of all nodes waits for a dead member (mended for planned stops, and with six nodes)

**Found by** the developer (a model) who [wrote the guard](../../old-disks.md), as its price. Three more developers (models) looked for a cure.

**How it shows.** All nodes stop, and one member's machine does not come back. The other four wait until an operator runs `nodes lost`.

All below is about five seats. [Six](../../six-seats.md) go on.

**What is promised.** A saved event survives a power cut everywhere and two disks that are lost or put back. A member that is late is not a lost disk, so all three may come together.
The cluster must go on with two nodes down, where a restarted node is down until it has caught up. So this wait breaks no promise, and no cure may risk an event to end it.

**Why no rule can do better after a power cut.** Three promises are in play: three members go on saving when two are down, a saved event survives two disks being put back,
and a 404 is never wrong. Take members A to E, and two runs that are the same up to a moment T.

| | After T | At the start |
| --- | --- | --- |
| First run | Power fails everywhere | A is dead. B to E start |
| Second run | Power fails on D and E only. A, B and C save an event, as they must. Then they fail too | B and C are put back to their copies of T. A is late. B to E start |

In both runs B to E start with exactly the disks that they had at T, and hear nothing of A. So they do the same in both. In the second run they must not answer before A is back, since only A
holds the event, and A can be late by any time. So they wait in the first run too. Nodes without a seat change nothing, as they can fail at T with D and E.

**What was considered.**

| Idea | Why it fails |
| --- | --- |
| Wait some minutes, then go on | The second run with A later than that loses the event |
| Commit on four, and on three only after noting that | The note is on A, B and C, and goes back with the disks of B and C |
| Mark each disk as in use, or count its starts | A copy has the mark that the disk had at T |
| Compare clocks | The time from T to the start is the same in both runs |

A cure needs something that cannot be put back with a disk, or a word from outside. `nodes lost` is that word.
The same holds for a kill, which leaves the same disks. A note in the machine's memory would outlast a kill, but it stays behind when a folder runs on another machine in between.

## After a planned stop

Here the disks can differ from those of the second run, since a member has time to write something. Each row below is tried against this story: B to E start, and A is late with the only copy of an event.

| The four go on if | What happens |
| --- | --- |
| Each has marked its disk at a clean stop | B and C are stopped, copied and started again, as for a backup of their machines. D and E stop. A, B and C save the event, and stop. B and C are put back. All four show a mark, and the event is lost |
| All four show one seal, which a start breaks on disk | They must stop at the same entry, which takes a command that freezes the log. It is also unsound as it stands: D and E can break their seals, answer, and be cut off. They then show the same seal to the next start of B and C |
| Each start is noted on the disks of those who vouch for it | The notes must follow every move of a seat, and be given back to every disk that heals |
| **Each mark names the incarnations of the others that its writer last knew, and all four agree** | Built. It needs no command, and no order of stopping |

**Fix.** Each start of a process is an incarnation with a random name. A member keeps in memory the last two incarnations that it has known of each other node (`Acquaintance`).
On SIGTERM, if it has passed the guard and caught up, it closes its log and writes a note: its incarnation, its term and last entry, and what it knew (`Incarnations`).
The next start reads the note and deletes it before it answers anyone. Four members pass if they name the same seats, each either counts or has a note that its log bears out,
and for each note the other three have known that incarnation and since then none but the present one. So two members can also restart while a third is dead.

**Why that is sound.** Suppose that some of the four went back to a note, and take the first later incarnation of theirs that passed the guard. Under every rule it asked three other members.
At most one of those is the missing member, and at most one has a bad disk too. The third has the question in its memory or in its note, or it was killed and has no note. So the four do not agree.

With two members declared lost, a start asks only two others. The argument then rests on that word being kept: a disk that was declared lost must be emptied before it returns.
An independent tester (a model) of this fix started two such disks unemptied, beside two that were put back, and the four went on without 20 acknowledged transfers. No disk among them knows of the word. Before the fix they waited for the fifth.

| Detail | Without it |
| --- | --- |
| An incarnation counts as known only from its answer to a call, with no question from that node in between | A message that TCP held up could make an ended incarnation seem the newest |
| A follower forgets all that it knew when seats begin to move | Seats could move away and back, and a start between them ask none of the four. Two of the four take part in the first move |
| A member that passes by another rule keeps nothing that only its note said | A disk that was put back would heal, and go on confirming old notes |

These three come from the argument, and have no test of their own.

**Left.** With two members missing, three notes would have to do. Then two different threes could each start, so each note would have to choose its three beforehand. We have no proof for that, and built nothing.
A member that was away while another restarted cannot confirm it, so those four wait too.

**Cost.** A planned stop takes about 1 s longer, in which Ratis closes. The ping that members exchange each second now returns the incarnation. Four disks that are all put back to one planned stop
no longer wait for a fifth that knows more. That is beyond the two which are promised.

**Tests.** `PlannedStopsTest`. Its four stories in which the members go on fail without the rule. In the others an event is on A alone. They elect a leader without it if a note is believed unconfirmed, if it is not
compared with the log, or if a start does not delete it. One more fails if a member that has not passed leaves a note.
On five real nodes under load, four were ready 18 s after `down`, and again after they were stopped one by one with the fifth still dead. With two folders put back they waited, and all 7,790 acknowledged transfers kept their rows.

`OldDisksTest.fourMembersGoOnByThemselvesAfterAllHaveStopped` is the first run after a kill, and stays marked as expected to fail.
`aClusterThatStartsTogetherWaitsForTheLateHolderOfAnEntry` with two old disks is the second.
