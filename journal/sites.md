# No site's loss is fatal

## The problem

Placement knew only `id % 3`, and only as a last tie-break. A model that played a hub's operator ran nine nodes of `842b30a7` as three sites:

| Before the site was lost | Result |
| --- | --- |
| The hosts were listed site by site | All 60 shards had every copy in one site |
| They were interleaved, and two nodes were rebuilt in turn | Three shards lay in one site. After its loss, 21 of 400 acknowledged transfers could not be read |
| A site was away, and returned | Seats stayed 3, 2 and 0. Losing the first site stopped all decisions |

On paper, a median of three single rebuilds made some site fatal. All the while `fewest_copies` said 3.

## Options

Only the chosen ones were built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What is a site? | A name from the operator, kept in the log with the member | `id % 3` | Ids are never reused, so a replaced machine would change its site |
| How strong is the rule? | A filter on every move: at most two seats and two copies in a site | A stronger preference | A preference gives way just when nodes are short |
| | | Always one copy in each | Nothing could be rebuilt while a site is away, so the log would never be trimmed |
| A seat that could only be some site's third | Stays with its dead node | Moves, so that two more nodes may fail | Three seats can commit an entry that no other site has |
| A site is away, and only some of its copies fit elsewhere | None is rebuilt, and `status` states the time left | Rebuild what fits | The log is trimmed only when every shard has three copies. A part would use up the room that the log needs |
| Sites of 4, 4 and 1 nodes | The large ones keep two copies of some shards | One copy in each | The lone node would hold the whole graph |
| Who ends the rule? | The operator, by `nodes lost --site` | A timer | A site that is cut off looks like one that has burnt down |

## Where the rule could leak

A right plan is not enough, since the states between two plans must hold too.

- Seats move one at a time, and the order matters. The log takes only steps that crowd no site more than their end does.
- While a shard moves it has four copies, and the three that are furthest on may share a site. The trim point counts disks in two.
- A node may be given another site in the middle of a move. The old copy then stays, if dropping it would leave one site.
- `nodes remove` could leave too few sites, and is refused then.

## Results

On real nodes under a light load, one run each:

| History | Then | Acknowledged | Missing or changed |
| --- | --- | --- | --- |
| Nine nodes. Two were rebuilt in turn, and a whole site was away and returned | Another site was killed, and its disks deleted | 5,206 | 0 |
| Six nodes stored by `842b30a7`, named as sites of 3, 2 and 1. A node was added, and all were restarted | The site of three, likewise | 4,008 | 0 |

Before each loss the seats were 2, 2 and 1, and all 60 shards lay in three sites. `audit` passed afterwards.

`SiteRuleTest` plays 300 seeded histories of 150 steps on paper, `AnySiteMayBeLost` watches the simulator, and `SitesIT` uses real processes.
With the test for crowding taken out, 6 of the 13 cases of the first fail, and so does the simulated loss of each site after two rebuilds.

[Delay between sites](round-trips-between-sites.md), and [a site's loss and return at peak](a-site-returns.md), came later.
