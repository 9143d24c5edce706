# Values that no rule can read rightly

**Found by** independent reviewers (models) of the journal and the documents, by reading. None of these is fixed. For each there are two inputs with the same form that need opposite answers.

| The input | May be | Or | Ringwatch |
| --- | --- | --- | --- |
| The account `X4417` or `#4417` | A mask that two strangers share | A ledger's own number | Takes it. A false ring holds a payment for an analyst, while a refusal would leave all of that account's payments unchecked |
| The account `0`, `999999` or `1234567890` | A filler | A real one: AMLSim's data begins at 0, and a ledger of a million accounts has 999999 | The same |
| The phone `+965 2222 2222` | A real number | What a form in Kuwait is filled with | Refuses it, and says so |
| `durum=reddedildi` | A state: "declined" | Any unknown column, such as `kanal=mobil` | Ignores it. For a CSV file it lists the column |
| The line `Asiakas,Tili` right below `BEA,bea` | A second header | An account and its customer | Reads it as a row |

One more word in a list would pass each example, and fail the next. Refusing all unknown columns would break the rule that they are ignored, on which 0.2.0's clients rely. The first and the last three have tests that are expected to fail.

## `NbOfTxs` and control sums

We compared both with the transactions in all our samples. They are wrong in three, and one of those is otherwise sound and must load. A payment may also be sent again under its first header without its neighbours.
So a wrong count does not show a damaged message. A message that is cut short is not well formed, and is refused whole. Each transaction gets its own line, so one that is missing gets no approval. We left them unchecked.
