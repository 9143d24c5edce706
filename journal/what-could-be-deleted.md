# What could be deleted

**Problem.** The fixes had taken main Java from 147,079 lines to 152,186. The aim was to get back below the first figure, with no change for users.
This pass took out 850 lines, a sixth of that.

## How it was sought

| Way | Covered | Found |
| --- | --- | --- |
| Reachability from the programs' entry points and the client's public API, on javac's resolved trees | All main code | 42 members of about 200 lines. No class and no parameter was unused. A few were false alarms, reached by reflection or by the runtime |
| Repeated runs of statements, with names and literals made alike | All main code | 67 groups, mostly of three to five lines and alike by chance |
| `duplicates` | All main code | 747 pairs, 698 by shape alone. Its first rows had the real ones: copies of a record |
| Comparisons with a format, and comments that name a release | All main code | Nearly all serve stored data or nodes of 0.4.0 |
| Reading, by a model | About 30,000 lines: the API, the commands, the node's wiring, settings, the model, and samples of the rest | 2 to 3% in the first five, and next to nothing in the searches, stores, imports and audit |

## What went

| Kind | Lines, net |
| --- | --- |
| Each group of routes built its own views and pagers, and some fields and refusals were written twice. With the classes of the API and the tools that only held their collaborators, which are records now | 345 |
| `ClusterConfig`, `Alert`, `PaymentOutcome` and `Action` listed all their components again for each copy | 159 |
| Fifteen further classes became records. None is compared or hashed | 116 |
| Short forms that only tests or one caller used. One of them, of 21 lines, is now a test's helper | 72 |
| Each command declared `--dir`, and two read a feed's pages in the same way | 70 |
| Members that nothing reached | 46 |
| The builders of metrics were spelt out in nine classes | 42 |

The records save written-out constructors, and no logic.

## What stays, and why

| Code | Lines | Why |
| --- | --- | --- |
| `node/upgrade`, with `OldNames`, `StoredEvents` and `ShardEdit` | 1,721 | The folders and backups of formats 1 to 3 do not open whole without it. Its messages pass between today's nodes |
| The `legacy` packages | 1,047 | They replay old logs, read old facts, and let an old import be run again |
| `FormerNames`, `OldResends` and `Rereading` | 610 | A resend of what an earlier release saved must get its row, and an account that was stored without its bank its flags |
| The questions `CitedIn` and `ScanCase` | About 30 | Nodes of 0.4.0 ask them. They can go with format 6 |
| Records that no code creates, such as `Wishes` and `Proposal.Turn` | One or two each | They are in old logs, or hold a number in a stored order |
| Defaults of `Machine`, `Disk` and `Service` that only the tests' fakes use, and about fifteen probes and short forms for tests | About 170 | They would only move into the tests |
| Loops that a stream could replace | About 100 | Most are on a transfer's path |
| Methods that only pass a call on | 259 methods | Nearly all give a field's operation its name in the domain, or keep that field private |

The log, the feed, the mesh, reads, admission, the machine, the benchmark and the exporters were being rewritten, and were left alone.

## Wrong guesses

- That serving only formats 6 and 7 had left dead branches. [Leaving format 5](format-7.md#what-left-with-format-5) had taken them already.
- That one helper for metrics would save over 100 lines. Their names and help texts are most of that code.

The first three rows above are the only large sum: 3,378 lines. They can go only with the promise that every release opens all earlier data, and a separate converter would need most of the same code.
