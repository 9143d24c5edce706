# A label split one account, and masks and fillers joined strangers

**Found by** an independent tester (a model), on five nodes. A mule flagged as `IBAN DE89…` was paid as `DE89…`, and approved. Two accounts `****4417` closed a false ring.
A stranger who shared the phone `9999999999`, or the hash of empty text, with a mule was `near_mule`.

**Cause.** Any printable text was a name, apart from marks for none and rounded numbers.

**Fix.** The rules lie in `base/input`, so they hold for every way in. An upgrade respells stored names by the same rules.

| Kind | Rule |
| --- | --- |
| `LabelledIban` | It looks for a valid IBAN anywhere in the id. If all the rest is labels, banks' ids and currencies, the id is that IBAN. Otherwise it is refused |
| `Masks` | A masked value names nothing |
| `Fillers` | Nor does a known filler. Since no list is whole, `import` names the identifiers that most customers share |

| Option | Why not |
| --- | --- |
| Strip a list of prefixes | The next label makes another account without a word. With check digits as the evidence, an unknown label ends in a refusal |
| Drop whatever stands beside an IBAN | `DE89…/001` and `DE89…/002` may be two accounts |
| Refuse every account of one repeated digit, or a run of digits | Clearing houses' sample messages use such accounts |
| Unlink any identifier that many share | A device that many customers share is what the check is for |

**What we got wrong.** The first lists took the devices `123456` and `111111` for fillers, though a bank that counts its devices reaches both. They also refused `email@mueller.de`.
And they missed `DE89_3704_…`, `DE89*3000`, `NONREF` and `{{payee}}`. The misses showed when we sent 63 spellings through JSON, NDJSON, `submit` and `import`, beside `842b30a7`.

**Tests.** `LabelsAndMasksTest`, which also passes 400,000 random ids through unchanged. Ten of its cases failed with the first lists. `OldNamesIT` opens a cluster in which `842b30a7` stored such names.

**A later tester** found IBANs in full-width characters and grouped with `+`. We had listed the signs that may stand between groups. Now any may, since the check digits are the evidence.
`XX4417` and `-1` are refused too, though a test had called `XX1234` ordinary: banks write the last four digits so. `0` stays an account. It is the first one in AMLSim's data, so refusing it would lose real legs.

**What is left.** `X4417`, `999999` and `1234567890` are accounts, since [they may well be real](values-that-read-two-ways.md). `100XXX` is refused as a mask, though it may be real too.
A bank's id that lost its leading zeros [stops its file](a-bank-that-lost-its-zeros.md) until `--bank-digits` is given, since only the user knows whether `20` and `020` are two banks.
