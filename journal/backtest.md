# A backtest that cannot touch live decisions

## The problem

A backtest has to give the answers of the production checks, so it has to run them. But they are not pure in their cost.
Reading them showed three ways in which judging old transfers would reach live ones:

- Their questions name the quick lane, so a backtest's probes would queue with those that have a deadline, on every node.
- The mule check builds a filter for a position below its floor, and a node holds three at most. Each search also takes
  the filters' lock, which the writer needs, and can count as waste, which starts a rebuild.
- The ring check learns legs and surveys hubs from what it is asked. A backtest would teach it the wrong ones.

## Options

Only the last was built, so there are no figures for the others.

| Option | Why not, or why |
| --- | --- |
| Export the range and run the oracle | The oracle needs the whole graph in one heap, and it is not what production runs |
| The live checks, with a lane set on the job | The smallest change, but it cures only the first of the three |
| The live checks in the slow lane | Long live searches and the live filter's reads wait there, and decisions wait for both |
| Reuse recorded alerts for the rules in force | History has none, and old rows were judged by the rules of their day |
| A second set of the checks, behind a wrapper for questions | Chosen. No check had to change |

The second set (`Workbench`) hears one notice over and over, with no events. For it the log has stopped there, which is
true of every position that it is asked about. It needs the repeats because the checks start background work only on a
notice. Each of its questions travels as bytes inside an `Errand`, whose lane is the query lane, and is answered by the
other node's second set. The price is a second mule filter on each node while a backtest runs. That was not measured at
full size.

The ledger keeps only the present high-risk countries. Their changes are now facts on one shard, which copies and
rebuilds carry like any other. Keeping them in the ledger would have grown every checkpoint.

The call takes a list of positions, not a range. Sampling, resuming and second tries are then all the command's business,
and a node remembers nothing about a run. Nothing leads from a position to its shard, so each step asks them all.

## What was checked

On five nodes with `meridian` at scale 0.001:

| Check | Result |
| --- | --- |
| CPU by thread while 19,980 transfers were judged under two sets of rules | Query threads 16.95 s, front 2.24 s, writers 0.09 s, check and slow threads 0.00 s |
| 26,173 live transfers judged again after 1.85 million further events, so below the floor of the first filter | The reasons equal the recorded alerts for all, and none was unfinished |
| In the simulator, every check and slow loop of every node stalled | A step still finishes |

The effect on live latency was not measured: the machine's load average stood between 50 and 160, which would have drowned it.

## Wrong guesses

- Skipping exempt accounts looked like the natural cure for accidental rings. It cut holds from 12.71% to 0.38% and lost 7
  of 20 planted rings. A window of a day cut them to 0.26% and lost none.
- The first test on real processes assumed that `import` loads flags before history. It loads them after, so imported
  history is judged with no mules, exemptions or countries. The report now says what each transfer sees.

## Busy accounts and known fraud

The graded rules were chosen on generated people, who are quieter than real ones. So a hub must learn how many of its own accounts count as busy, and what a setting would miss.

| Option for the busy accounts | Why, or why not |
| --- | --- |
| Scan every account | Not built. It reads the whole graph, and dormant accounts would flatter the share |
| Count those that the strong searches meet | Not built. Those run only where there is a finding, so hubs would dominate |
| **Ask about each judged transfer's payer and payee** | Eight small questions for a transfer, each of which stops at `busy_limit`. They are the live checks' own |

We had expected few generated accounts to be busy. At scale 0.001 and seed 7, 80% of 24,485 payers and payees were, and 55% at their transfer's amount. With `busy_limit` 10 it was 47% and 31%.

Known fraud is a list of ids, which the command turns into positions and sends through the same steps, once for all changes together and once for each alone.
A list of 19,980 took 10 s on a busy machine, with the default sample. Of 60 plants, a floor of 500 let 13 pass, and `mule_money` of null 5.
