# Grouping the packages

## The problem

Nearly 40 packages stood side by side, and nothing showed which six were a transfer's way. Three held more than their names said.
`announce` had two classes for announcing and nine for ordering, leading and placement. `sink` mostly served queries. `cluster` mixed
messages, the log's feed and the reads of shards. The only rule was that there be no cycle, so the writer could import the analysts' code, and did.

## The choice

There are now [eight groups](../docs/architecture.md#packages-and-threads) in one order, which a test holds. Four imports ran against that order:

| Import | Cure |
| --- | --- |
| The writer, the retention and the upgrade used `casework` | They needed only its `Indexes`, which is a sink and moved there |
| The sinks used the queries' result types | `StoredTransfer` and `StoredCase` belong to the sinks |
| The API used `node`, which starts the API | `Service` and `Controls`, the two interfaces between them, head `serve` |
| Placement used the `Sequencer` | It is given the two functions that it called |

The splits made one class and about 25 members public, most of them the questions that the sinks answer.

| Not done | Why |
| --- | --- |
| Checkpoints and retention under `store` | They use the ledger and the sinks, which stand above it |
| Checkpoints and rebuilds apart from `write` | They and the writer call each other |
| The command's half of `backup` under `tools` | Both halves share one format, whose insides would have become public |
| `client` under `tools` | Programs import it by name. The API and backups use it too |
| The warm-up under `node` | It uses the generator, as a client would |

## Names in bytes

A record's components are its format, a sealed type's tag is its place in the declaration, and a message has a `@WireId`. So we expected
no name in any bytes. A search for `getName` found one: a backtest's wrapped question carried its class's name. It now carries the number.
`StoredClusterIT` opens what 0.1.0 stored, after the move as before.
