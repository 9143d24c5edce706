# Exporting each result once

**Problem.** Results must reach PostgreSQL and Kafka once each, through crashes of anything and with two exporters running,
at 30,000 decisions a second and without slowing decisions.

## One bookmark, moved by compare-and-set

The cursors of all three feeds are one value, committed with the results. PostgreSQL updates it only where it still equals
the value that the exporter read. In Kafka the shared transactional id does that job. We considered a loop and a cursor for
each feed, and did not build it: exporters of two clusters could each have claimed a different feed of one empty target.

Inserts have no `ON CONFLICT`. It would hide a fault in the cursors, and a violated key shows one.

A Kafka session first commits a record of its own to the bookmark's topic, and reads as far as that. Reading to the end that
a broker reports would make the guarantee rest on how fresh that answer is just after a crash.

An ousted exporter first waited 2 s, as after any setback. When the fault test took 93 s in place of 47, we worked out that two
Kafka exporters whose start takes longer than that could fence each other for ever. The wait is now 10 to 30 s, at random.
But that was the wrong guess about the test. The next run's logs showed every exporter waiting a minute for a frozen node, so
a request now ends after 10 s.

## Whose results are these?

Storing the cluster's id was the obvious way, but it gives the wrong answer for a restored cluster whichever id that has. The
export may go on if the target is behind the backup, and must not if it is ahead. So the bookmark names the last item of each
feed by id and microsecond, and each session reads that item again. Cursors are opaque and cannot step back, so the bookmark
also keeps the cursor before the last page.

## Cases

We expected the feed of cases to be the limit, since it reads each case's alerts, and thought of deriving cases from alerts.
In Kafka that needs the set of all cases so far. One reader got 1,500 cases in 0.12 to 0.25 s, two to four times what is
needed, so the exporter follows the feed and the server is unchanged.

## Small requests

The first version (b8da78a) asked for 10,000 decisions, 2,500 alerts and 1,500 cases at once. All figures are from a
32-core machine that other work held at a load of 50 to 200, with `bench --rate 500` for 15 s as the probe.

While two such exporters caught up, the probe's p99 was 178, 354 and 487 ms, against 74 and 124 without them. We cut the
requests to a fifth, and it got worse: 1,004 and 2,712 ms, where the old build gave 560 in between. That experiment was
wrong. Exporters, targets, nodes and a compiler were sharing one scheduling group on a full machine, so it measured their
fight for cores. A light reader at a fixed 30,000 decisions, 5,000 alerts and 3,000 cases a second separated the two:

| Reader | p99 in three rounds, ms | Timeouts, % |
| --- | --- | --- |
| None | 144, 90, 72 | 0.87, 0, 0 |
| Whole pages | 107, 128, 178 | 0.01, 0.09, 0.45 |
| Fifths | 68, 86, 69 | 0, 0, 0 |

Fifths won every round. A node writes a reply's JSON on the event loop that also answers transfers, which is the likely
cause; we did not profile it. A transaction still takes up to five requests of each feed. The price is more round trips:
catching up went from 38,000-46,000 decisions a second to 36,000-39,000 for PostgreSQL, and from 57,000-68,000 to
45,000-56,000 for Kafka, though the later runs had a busier machine and more alerts for each decision.

A page goes to PostgreSQL as one JSON parameter of `json_to_recordset`. `COPY` should be faster, but needs our own escaping
of text inside arrays. It was not tried, as this was fast enough.

## Copies of Kafka's topics

The exporter counted live brokers, so with one of three down at its first run the topics got one copy for good. Counting
fenced brokers too cures that case, but not a broker that has never started. Always asking for three is safe, but would stop
every single broker that worked before. What tells the two apart is `transaction.state.log.replication.factor`: it defaults to
three, and a smaller cluster must lower it to run any transaction. It cannot serve alone, since Kafka's sample settings lower it
and get copied to larger clusters. So the larger of the two counts, and where Kafka does not tell, three. A topic that has one
copy already is refused, not reassigned: moving a user's partitions takes a right, and disk space, that an exporter should not assume.

## Transfers beside decisions

Adding payer, payee and amount to `/v1/decisions` would cost every reader of that feed a look-up for each row, and put account
numbers into Kafka topics that did not have them. A second route with the same cursors costs only those who ask, one question a
shard for each page. The same cursors also make the upgrade simple: old tables go on from their bookmark, and a temporary feed
walks from the start to that point and fills in the old rows, in the same transactions. Resolutions do not go to Kafka, since a
fifth topic would stop exporters that have rights to exactly four.

The bookmark keeps the last resolution's position, not the feed's cursor. That cursor runs ahead to the cluster's last position,
and a cluster restored from a backup could give lower positions to new resolutions.

## Strength

Kafka's records are the API's items, so they got `weak_reasons` and `strength` with no change. PostgreSQL needed two columns, and a `case_id` that may be null.
Columns with a constant default rewrite no row, and the defaults, an empty list and `strong`, are true of all that an earlier cluster decided.

We first thought that enough. But an earlier exporter may follow an upgraded cluster for a while. It stops at the first weak alert, which has no case.
Decisions are read apart from alerts, though, so it may have written rows without their weak reasons by then, and the default would make those wrong for good.
Deriving them from the alerts fails for timeouts, whose rows need not list them. So the upgrade starts the existing backfill anew. It reads all kept decisions once, and updates only rows that differ.

`EarlierExportsIT` starts from tables and topics that each of the three releases really filled.
