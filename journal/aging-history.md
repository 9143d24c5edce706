# Aging history by its own times

## The problem

Age counted from the saving. So with `edges` at 90 days, 90 days of imported history stayed for 90 more, while the graph grew to twice its intended size, and then left in one step.

## Options

Only the last was built, so there are no figures.

| Option | Why not, or why |
| --- | --- |
| A cutoff by time beside the one by position | It is exact for a file in any order. But runs, cached lists, the mule filter, hubs' kept edges, the oracle and `audit` all forget by position, and the mule filter has no times at all |
| Sort the history in the loader | 1.5 billion rows need an external sort, and the chunks' numbers, by which an import resumes, follow the file's order |
| Let the operator state an age for each file | Simple, but steps are as coarse as the files, and a wrong figure forgets for good |
| **Date each chunk back by the newest time in it or before it** | The cutoff stays a position, so nothing outside the ledger changes. A handle carries one more number. It never forgets early, and gains nothing for a file in no order |

## Choices within it

- **Edges only.** Records that age by their own times would free ids that a bank may still send again.
- **Off by default.** It is the only way in which a wall clock or a bank's `time` can make the cluster forget. The dates are always noted, so it can be set later, and `--confirm` guards that as it does any change.
- **The last agreed time, not the entry's.** One entry whose clocks went unheard would else date its chunk as new, and with it all later ones. The ledger's own clock never runs faster than the wall's, so an old offset only makes history younger.

`generate` makes its history in no order of time, so the benchmarks do not exercise this. `HistoryDatesTest` does, at the ledger.
