# An outside check

## The problem

The simulator and [the promise check](../docs/developing.md#run-the-tests) grew up with the code, so they may share its blind spots. The newest parts had seldom met each other on real processes:
lent seats, the stepped trim, the compressed feed, cold edges, mirrors, restoring on the hosts, and the upgrade from `842b30a7`.

## The method

A model wrote a recorder and a judge from the docs. They share no code with the product or with `promises/`, and are not in this repository.
The release archive ran as 6 to 10 nodes in three sites, each in its own network namespace, with TLS and 250,000 to 500,000 imported transfers.
Clients sent single transfers, requests of up to 3,000 lines, rings at the edges of the rule, resends, conflicts, mule flags, outcomes and reports. They read from every node, also while it was cut off.

The judge compares each answer with the final feeds. It works out each transfer's findings and their strength by brute force, and checks each alert's evidence.
A lie was planted in a record for each of 33 checks, and each was caught.

## What it found

No saved transfer was lost, no answer was wrong, and every cluster recovered. These are all the runs of `13c31973`:

| Faults | Transfers | Alerts | Timeouts |
| --- | ---: | ---: | ---: |
| Sites flap for 4 to 10 s. With a seat lent, all nodes are killed, then the borrower is emptied, and then another site is lost for good | 48,582 | 13,867 | 38% |
| The same with `--log-only` | 25,985 | 6,969 | 99% |
| A site is away for 75 s, all nodes are killed during a trim, lines are cut in part, and a site is emptied | 35,305 | 9,626 | 99% |
| With cold edges on every node, mirrors and originals are frozen, cut off, killed and emptied | 28,973 | 15,629 | 99.9% |
| The readers of a compressed feed and their feeder are frozen, cut off and killed | 32,173 | 8,956 | 58% |
| The same, in a run whose end was read too early | 23,432 | 6,089 | 99.6% |
| The archiver is killed, all sites are lost with a seat lent, and `restore` is killed on one host | 60,157 | 17,548 | 28% |
| Nodes are killed 15 times while they convert the folders of `842b30a7`, and then get sites | 62,039 | 27,708 | 27% |

The restore lacked answers of the last 0.16 s. Six earlier runs, of `5f4dfbd7`, had 175,552 transfers and 49,560 alerts, and no loss or wrong answer either.

**These runs do not show the promises of time.** Four clusters at once shared 8 to 13 cores of a machine at a load of about 200, with the log's timers doubled, as `up` sets them for such crowding.
Between faults, single transfers had a p99 of 0.35 to 3 s. Where nearly all timed out, a run checks the alerts, but hardly any row that was decided in time.
No read showed an alert missing 5 s after its acknowledgement or the end of an outage, though ten were first read after up to 5.5 s. Power cuts were not tried, since a kill leaves the page cache.

## False alarms

- One run lacked the alerts of 66 transfers. A request of 3,000 lines was still being let in, 36 s after its client had given up, while the last feeds were read. All 66 lay above the last alert read, and `audit` passed afterwards.
  The recorder now takes the last feeds only if the totals stood still meanwhile, and the scene ran again with a new seed.
- In the run with `--log-only`, three frozen nodes stopped in order, with status 129. So they got SIGHUP, from a sender that was not found. The product has no code that sends it. Later runs gave each node its own process group, and it did not recur.
- `audit` was ended after 200 s in the run with mirrors, and in two of the earlier ones. In a third it gave up on a 503. Each of those clusters had about one core or less. It passed in all other runs.

## Wrong guesses

- Large requests alone do not compress the feed. A feeder also needs four readers, so one site got one seat and five other nodes. The compiler's log then showed three of them unpacking.
- The first upgrade run waited for a folder that does not exist, so its kills were not aimed at the conversion, which takes about 2 s. Each node is now killed as its plain files appear.
