# Limits where the input cannot tell

**Found by** developers and independent reviewers (models), who listed them as known issues. We went through each again by reading, and changed none.
In each, any other answer is wrong for another sender of the same bytes. The manual states them as limits.

| Today | Why no other answer is better |
| --- | --- |
| `DE89…EUR` and `DE89…USD` are one account | Either may be meant by the bare IBAN, which is all that a pacs.008 or a flag has. Parting them lets a payment pass a mule's flag, and they have one holder |
| `BIC:/8` is `BIC:8` | An MT103 writes that slash before every number. Parting them [let a payment pass a flag](../../who-has-a-name.md#a-slash-before-a-number), and refusing stops every such bank |
| `05.03.2026` has its day first | Of the 1,158 locales of JDK 25, 173 have a short or medium date of day, month and year with dots. None has the month first. Asking for `--date-order` would refuse a German bank's daily file on 11 days of each month. `import` prints the order that it took |
| `X4417` is an account, and `NbOfTxs` is not checked | [Both read two ways](values-that-read-two-ways.md). We counted again: of 34 sample messages, two have a wrong count and another a wrong sum |
| A `TxId` alone under a new `MsgId` gets 409 | It is a resend or a second payment. The first row would approve the second unchecked, and saving it would count a resend twice. The answer says how to settle either |
| A presumed resend to a payee that has become suspect gets 409 | The same, and a wrong guess would pay a mule |
| An equal payment with the same id and time, and no key, is a resend | That is what the API calls a resend. Refusing it would make no retry safe |
| The hub's outcome with a bare `TxId` gets 404 | A match [undid another bank's payment](../files/a-bare-txid-matched-another-payment.md) |
| A duplicate's rejection under a private code rejects the payment | [It has the bytes of a true rejection](../files/a-duplicate-under-a-schemes-own-code.md#what-the-input-cannot-tell) |
| A doubtful title or a second table stops a file | Reading on [saved rows under the wrong header](../files/a-second-table-read-by-the-first-header.md). The command exits with 1, and `--header-line` settles it |

Two more are bounds, which refuse with their cause and lose nothing. A check reads all of a transfer's outcomes, so after 100 only the whole rest can be returned.
Each stray quote makes the reader start the file again, so it stops after 100 and asks for `--quotes none`.

## Cures that we built and took back

| The limit | What we built | How it failed |
| --- | --- | --- |
| A count or control sum | A further line with status 400, only if a message holds less than its header states | Two third-party samples got more lines than they have transactions. So would each resend under its first header and without its neighbours, which the manual allows |
| A currency beside an IBAN | Refusing it, like other text beside an IBAN | `DE89…EUR` got 400, though 0.2.0's manual takes it. All of such a bank's payments would go unchecked |
| A short mask | Refusing `X` and four digits | An import of accounts numbered from `X0` lost 1,000 sound rows |

## Tests that are expected to fail

Each takes the side of the sender whom today's answer fails. Other tests hold today's answer, so a cure needs something more to tell the two apart.

| The limit | Test |
| --- | --- |
| A short mask | `LabelsAndMasksTest.norDoesAShortMask` |
| A currency beside an IBAN | `LabelsAndMasksTest.theCurrenciesOfOneIbanAreTwoAccounts` |
| A count or control sum | `ClearingFilesTest.aMessageWithLessThanItsHeaderStatesDoesNotPassInSilence` |
| A `TxId` alone under a new `MsgId` | `ResendsTest.aResendWithOnlyATxIdGetsItsRowUnderANewMsgId` |
| A doubtful title | `RecordsTest.soundRowsBelowATitleThatNamesAColumnAreRead` |
