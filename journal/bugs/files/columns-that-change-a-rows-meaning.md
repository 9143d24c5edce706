# A currency, state or zone in another column was ignored

**Found by** an independent tester (a model), on five nodes. Yen under `Ccy` were saved as euros, a `REVERTED` payment closed a ring, and times with a `TimeZone` were read as UTC, which hid one. Each run exited with 0.

| Option | Verdict |
| --- | --- |
| Refuse every unknown column | Safe, but nearly every export and many callers have one, and they would all stop |
| A list of other names for `currency` | The next name is misread as before, and states and zones are not covered |
| Judge a column by the words in its name, and then its value | Chosen. `Qualifier` does it once for CSV and JSON |

A name that certainly means the row's state, such as `status`, needs a value that is known to be good. A name that only may, such as `result`, needs one that is not known to be bad.
A row in a bad state is refused and not dropped: `--skip-state` makes that the user's choice. `pending` passes in a live JSON call. It does not in a CSV file, which is mostly an export whose pending payments may never settle.

## The first rules erred both ways

We sent 174 variants of one transfer to a running cluster, and compared most with `842b30a7`.

| Error | Examples | Change |
| --- | --- | --- |
| Still saved as euros | `WAERS`, `Valuuta`, `unit`, `asset` | More names. In CSV, any column that holds only currency codes, which the [dialect](../../one-dialect.md) records |
| Still a leg | `reject_reason=AC04`, `type=declined`, `outcome=expired`, `settled=failed` | More names and values |
| Refused though harmless | `concurrency=4`, `fee_currency=USD`, `kyc_status=failed`, `zone=SEPA`, `state=TX` beside `city` | A name about another thing is ignored, and `zone` counts only with a value like a time zone |
| A new silent guess | `user_timezone` moved the time | Refused where it differs from the cluster's zone |

The last was the worst: our own fix changed a result without a word, for files that had been read right.

## So did the second

Another independent tester (a model) found four more kinds.

| Error | Our wrong guess | Change |
| --- | --- | --- |
| `utc_offset_minutes=-300` was read as `-03:00`, which hid a ring | That any signed number is hours and minutes | `CountedOffsets` reads the unit that the name gives. Three digits with no unit are refused |
| With `--column amount=InstdAmt`, 16,000 yen were saved as euros | That a name alone shows a currency to be about another amount | `PickedColumn` pairs the picked amount with the currency named like it, and a picked time with its zone |
| Flags with `enabled=false` or `action=delete` were saved | That flags end in the words that payments fail in | Words of their own, which say nothing of a payment |
| 15 of 15 ordinary live calls that `842b30a7` took got 400, such as `is_settled=false`, `errors=[]` and `type=irreversible` | That one set of rules suits a file and a live call, and that a piece of a word is evidence | Whole words. `currency` settles the currency, and one known state settles a live payment's |

The last weighs most. A refused file waits for an option, but a refused live payment is not checked at all, and its sender has no option to give.

| Option that lost | Why |
| --- | --- |
| Ignore all other fields of a live call | `ccy=JPY` and `status=REVERTED` would be saved again |
| Refuse a live `status` only if it is known to be bad | A failure in an unknown word or code would become a leg |
| Let `currency` beat `Ccy` too | They are one field, and a row in which they differ contradicts itself |
| Read `timezoneOffset=-120` as JavaScript does | Other programs count east under the same name, and would be four hours off |

**Tests.** `QualifiedRowsTest` and `MeaningsTest`. 24 of their cases failed with the first rules, and 65 with the second.

**Cost.** A lone `state` with `CA` in it is refused, as is a `memo` that says `USD` in every row. Both need `--ignore-column`. An unknown column that is empty, or all currencies, costs one more pass over the file.

**What is left.** A state or zone under a name with none of the known words is ignored, and so is such a currency in JSON, where one row is too little evidence. [A later fix](a-meaning-under-an-unknown-name.md) narrowed that.

## Denials, factors and last days

A tester then saved an exemption with `{"flag":"exempt","exempt":false}`, and we had left `multiplier` and `valid_to` ignored on purpose. All three now get a refusal.

| Field | Rule | What lost |
| --- | --- | --- |
| `exempt`, `is_mule`, `high_risk` | Refused if false, in a row of that very kind | Counting it in any row: `"exempt":false` is the natural thing to say of a mule |
| `valid_to`, `expires_at` | Refused unless it means never | Comparing it with today: a row must read the same on any day, and a flag would outlast a day to come |
| `currency_exponent` | Passes only beside an amount with a decimal point | Passing the currency's own exponent, as an earlier test demanded: senders give it exactly when `1050` means 10.50 |
