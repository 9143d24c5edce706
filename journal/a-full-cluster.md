# A full cluster

## The problem

A full cluster refused every transfer while `/readyz` said 200. Nothing told an operator beforehand when that would be, and the only cure was a retention that forgets all the time.

## Forgetting early

`shortest_edges` is off by default, because a ring with a forgotten leg raises no alert, and only the operator can say that this is better than refusing payments.
Free room is not in the log, so the ledger cannot decide by itself. Only the last design was built.

| Design | Verdict |
| --- | --- |
| Go down to the floor at once | With a floor of a week and a year in the graph, one tight moment would cost 51 weeks |
| A step every minute while it is tight | Room comes back only after a checkpoint and the merges, which take minutes at full size. The steps would pile up |
| Any tight node asks | One disk that other files fill would cost the whole cluster its history |
| A node asks for one step once its merges have given back the last, and only while three nodes are tight or down | Chosen. Three is what closes ingest. The ledger takes the first wish, and holds it to the floor |

A step is a sixteenth of what is kept, and what came in the last two minutes, but at most half. Without the second part a small, busy cluster fills faster than steps follow each other.
Nodes already tell each other whether they have room for further copies, so no message changed.

Five real nodes shared a volume that another file had filled 26 MiB into their reserve. With a floor of a second they took transfers again after about a minute and two steps.

## Readiness

Only `/readyz` changed. If a full node were unready to its peers, they would rebuild its shards onto disks that are as full, and `up` would never return. `?for=reads` is for a load balancer in front of people, who need the cluster most just then.
