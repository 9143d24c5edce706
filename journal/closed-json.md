# A closed schema for JSON

## The problem

A field under another name vanished with 200. Legs that carried `timestamp` were stamped on arrival, so their ring passed. A rejection with `duplicate_of` undid a whole payment.
Each earlier fix had added words to a guesser, which then refused sound input too, such as `"state":"CA"`. Its tests had marks for what it still missed, in both directions.

## The design

A call's fields are the properties of its request body in `openapi.json`. `Schema` reads them at the start, no `JsonRow` can be made without one, and a route that is not described cannot be added.

| Where the fields are listed | Why not |
| --- | --- |
| A call of `requireOnly` in each handler, as four had | A new handler can forget it |
| A list beside each route | It would be a second copy of the description, and that had drifted: it lacked `cluster`, `dialect`, `pacs008`, and an outcome's `payer` and `payee` |

The rule `field_names` began as null or an alias for each name. Writing out the names that 0.3.0 documented showed that this is not enough:

| Name | What null or an alias would do | Added |
| --- | --- | --- |
| `status` | Null saves a rejected payment, and no field is its alias | A closed list of values |
| `status` in an outcome, `reason` in a transfer | `pending` is fine in one and wrong in the other | `transfer:` and `outcome:` |
| `creditor.country` | Null for `creditor` drops the country | Paths |
| `timezone` | There was no field to be an alias of | `time_zone` |

The rule was first a typed record in `Rules`. Other rules that are no numbers were about to follow, so the ledger now keeps any such rule as JSON text, and only the API reads it. That draft was never committed.

Nodes go by `fields.json` until the rule is first saved, and not only until the format rises. So there is no moment without names, and saving them can be tried again.
The saving needs no second approval, since it changes nothing that nodes do. Only a node can mark a rule so.
A change of such a rule is answered once every node has it, by the wait that revocations had.

## Queries

`?min_ammount=500` listed the whole queue, and `?reasons=ring&reasons=mule` only the rings. A query's names now come from the same description, and each may be given once.
The console's own page takes any, since an OpenID provider sends the browser there with names of its choice. That is said in the description, by a parameter of the type `object`, and not by a list of exempt routes.
A path's `{id}` is known in the query only where the path has a dash for it. Elsewhere it would be passed over.

## Resends

A row that is refused or conflicts is looked up, if its transfer was saved before format 6 or under earlier names. The guesser is gone, so nobody knows what its further fields were taken for.
`Rereading` tries them all: passed over, read as declared, each value as the zone, and any as the country.
Allowing any difference of whole quarter hours would have been shorter, but would give an old row to another payment under a reused id.

**What failed.** The unit tests passed while four of five resends got 400 or 409 on a real cluster from 0.3.0. It was not taken for one with old transfers until names were saved. `OldResendsTest` now has that case.

**Limits.** The resend of a transfer whose zone came as a count of minutes needs its values declared. An undeclared `ccy` of another currency does not keep an otherwise equal resend from its row.

## Times

The spellings of CSV moved to `TimeSpellings`, and a node tries them when RFC 3339 fails. Their patterns take quadratic time on spaces, so they see at most 128 characters.
The repeated hour is refused without an offset. Its resends are still read as the earlier instant.

## What it costs

`WaysInBenchmark`, three runs each in turn, on a busy machine. Known fields now lie in an array, and no name is judged.

| Microseconds a row | 0.3.0 | Closed |
| --- | --- | --- |
| One JSON object | 5.24, 4.77, 5.44 | 4.99, 5.12, 5.15 |
| NDJSON of 100 | 4.22, 3.66, 4.09 | 3.54, 3.46, 3.51 |
| Accounts | 4.76, 4.99, 3.83 | 3.87, 4.89, 4.76 |

Garbage fell by about 300 bytes a row. Rows with declared names were not timed.
Eleven classes and 2,828 lines of country data went. With the rule, its file and the resends, the main code is about as long as before: 1,599 lines came and 1,777 went.
