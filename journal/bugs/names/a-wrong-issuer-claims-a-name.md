# A wrong `Issr` in a payment to an account gets that account's own payments refused

**Found by** an independent tester (a model), on real nodes. A later cure was [built and taken back](who-may-claim-a-name.md).

**How it shows.** A bank pays `BNPAFRPP:A100` with the issuer South, which [claims the name](../../who-has-a-name.md). The account's own bank then sends a payment from it with the issuer North, and gets 400.

**Cause.** Two histories have these bytes. In one, South is a slip, and there is one account. In the other, two branches each have an `A100`. We worked through each cure, and built none:

| Cure | Its wrong answer |
| --- | --- |
| The payer's side takes the name over | With two accounts, it joins their legs, and one inherits the other's exemption |
| Only the bank in the account's row may take it over | The same, since that bank has both branches |
| The second set gets a name of its own | With one account, its payments in and out are parted, and a ring through it is approved. A fraudster could arrange that with one payment |
| A payee's qualifiers claim nothing | With two accounts, payments to both are joined until one of them pays |
| Review the payment | It is still saved under one name or the other, and later payments are judged by that |

So only the refusal is right in both histories.

**What changed.** We had said that the bank must wait for an admin. That was wrong: it knows which history is true, and can act at once. With no qualifiers it means the same account, and with a number of its own another.
The 400 named only the second way, and now names both.

**Tests.** `AccountNamesTest.aHubsWordOnAPayeeStandsAndTheAccountsBankGoesOnWithoutAnAdmin`.
