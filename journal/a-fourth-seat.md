# A fourth seat while a site is away

This is what a log of five seats does. [Six seats](six-seats.md) have replaced it wherever format 6 is in force.

## The problem

When a site with two of the five seats is away, every commit needs all three other members. At full size and 30,000 a second, one of them lost two cores to its host 20 s after the cut. Trips grew from 19 ms to 35, and 9,000 transfers timed out. On busier hosts, 6% did throughout.
Nor can any of the three restart, since the guard against old disks needs three others that count. One seat did move to the site that had only one, but only when the absent site's copies were given up, after ten minutes.

## Options

| Option | Verdict |
| --- | --- |
| Move both seats | One site would have three, and could commit what no other has |
| A sixth member that follows the log all the time, without a vote | The leader would always send a fifth copy, and a graph node always store it. Not built |
| **Make the same move after 5 s** | Chosen. It is a step that the rule of sites, the guard and Ratis already took, so only its time is new. The copies still wait |

- **The whole site must be silent,** and must have been heard before. Two members that restart, or a site that is the last to start, move nothing.
- **Five seconds** outlast an election and a cut between only two sites. A move that was needless costs one copy of the untrimmed log, and no election: the newcomer's guard needs no new term while the leader answers it.
- **The least strained node gets it.** In one site at full size, graph machines lost between 0.06 and 2.2 cores over the same minute.
- **The newcomer is nobody's usual feeder,** if a member of its site only keeps the log. It is a graph node that has just got half as much work again, and it is named before it has the log.

## Results

Eight real nodes ran in namespaces, five of them log-only, with 7 ms between sites and 400 transfers a second. The leader's site was cut off for 35 s. It ran once, on a busy machine.

| Step | When |
| --- | --- |
| A graph node was named | 6 s after the cut |
| It had passed the guard, in the same term | 7 s |
| The site was ready, and its node was named again | 4 s after the return |

No checked answer was wrong. In `DistantSitesTest` one of the three other members freezes for a second, 8 s after the cut, and no transfer times out.

This does nothing for the first seconds, or for a starved leader, which [now loses the lead sooner](what-slows-the-log.md#the-lead-goes-by-steal). The newcomer counts only once it has the untrimmed log, which we reckon at 100 to 200 MB at 30,000 a second.
