# Round trips between sites

## The problem

Five more milliseconds of round trip between sites raised the median from 57 to 90 ms, which is over six round trips.

| Crossings, one way each, in a trip through the log | Before, on average | The least: in the leader's site; elsewhere |
| --- | --- | --- |
| To the leader | 0.67 | 0; 1 |
| To a follower and back | 2 | 2; 2 |
| The commit, to the node's feeder | 0.75 | 0; 1 |
| From the feeder to the node | 0.67 | 0; 0 |

That is 4.1 a trip, and 6.1 round trips for three. The second trip needs no way to the leader, since the leader's site has a copy of every shard, and its writers get the entry first.
The owner need not hear of the first commit before the second. So the least is 6 crossings in the leader's site and 10 elsewhere: **three round trips, or five.**

## Options

| Option | Verdict |
| --- | --- |
| Feed each node from its own site | Chosen. A site with one seat then has one feeder for all its nodes. If that is the leader, it feeds them, or every notice would take a round trip more |
| More entries under way | Chosen. Three entries 4 ms apart wait for each other once a commit takes 12 ms. Now as many more may travel as fit into the quickest commit |
| Uplinks straight to the leader; searches inside the site | They already were |
| Followers tell each other what they have synced, and work out commits themselves | Not built. It would give three round trips everywhere, and so take 14 ms off two decisions in three |

The last would be consensus of our own, and the guard against old disks does not cover it. Suppose that a follower is frozen with an entry and two others' acknowledgements in its sockets.
Those two lose their disks, and on thawing it answers their guards before it reads the rest. It would then show an entry that only it has. A leader cannot, since its count dies with it.

## Results

Eleven real nodes in namespaces, at 10,000 transfers a second with 7 ms between sites. Each version ran once for 20 s, on a machine that had other work.

| Mean, ms | Before, on any node | After, in the leader's site | After, elsewhere |
| --- | --- | --- | --- |
| Save | 21 to 26 | 11 | 19 |
| Announce | 22 | 13 | 13 |
| Record | 21 to 25 | 11 | 19 |
| The whole decision | 69 to 77 | 39 | 54 |

The clients' median fell from 71 to 53 ms, and their p99 from 90 to 68.

Each change by itself, in the simulator with 14 nodes. Cells give the mean decision in ms, on three seeds.

| | Neither | Feeds inside the site | More entries under way | Both |
| --- | --- | --- | --- | --- |
| Quick disks | 57, 49, 49 | 47, 47, 47 | 57, 49, 49 | 47, 47, 47 |
| Syncs of 6 ms | 67, 67, 67 | 66, 66, 66 | 71, 63, 63 | 61, 60, 61 |

So the old choice of feeders was nearly as good under some leaders, and with slow commits neither change gains much without the other.

On 33 + 5 machines at scale 0.25 and 30,000 a second, 71 s had 0.028% timeouts, and most seconds a p99 of 105 to 130 ms. But the median stayed near 75 ms, and a trip outside the leader's site took
24 ms where it had taken 26. Two members were losing up to 1.7 cores to steal, and other changes came with these, so that run shows no gain of theirs alone.
