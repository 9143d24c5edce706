# Wrong answers that had left the known issues

**Found by** an independent reviewer (a model) of the project's record, by reading. These had left the known issues with no fix, and their tests had been reversed.

## Mended

`T1,A,B,5,"Rent` above `C,D,7,TV 55"` was one valid row, and the second, which lacks its id, went unreported. A later line of a cell is now in doubt if it lacks only one cell, and has its amount where the others would put it.
Both lines are refused until `--quotes` settles it. `RecordsTest.norOneThatLacksItsId` is restored. [Messages in pieces](a-message-in-pieces-got-no-line.md) are mended too.

## The same bytes need opposite answers

| Bytes | One sender means | Another means | Answer, and why |
| --- | --- | --- | --- |
| `"Invoices` above `4001,4002,4003"`, under five columns | A note of two lines | A stray quote, and a row that lacks two cells | One cell, as RFC 4180 has it. Refusing every cell of several lines would refuse each such address. The hidden row could not have been saved |
| `Asiakas,Tili` below `BEA,bea` | An account and its customer | A header in Finnish | A row. Refusing it would refuse every file of accounts that are words. With a digit above, or a blank line, reading stops |
| `X4417` | A ledger's account | A mask | An account. [Refusing it lost 1,000 sound rows](../names/masks-need-a-pattern.md). A bank's pattern tells the two apart |
| `DE89…EUR` and `DE89…USD` | Two pockets | One holder, whom a flag names by the bare IBAN | One account. Parted, a payment would pass a mule's flag |
| `+965 2222 2222` | A real phone | A form's filler | Refused, with its cause. Taken, it would link strangers in silence |
| Only a `TxId`, under a new `MsgId` | A resend | A second payment | 409, with its cause. The first row would approve the second unchecked |
| A leg to `BIC:4711` that 0.3.0 stored | Branch 1 | Branch 2 | One account. The branch was never stored, so the two legs have the same bytes on disk |

The silent ones are in the known issues again. The others are refusals, or rules that the manual states.
