# One bank's wrong issuer got another's payments refused

**Found by** an independent tester (a model), on real nodes.

**How it showed.** North paid 0.01 to an account at south, and gave its own name as the `Issr`. South's payments from that account then got 400, until an admin stepped in.

**Cause.** [The first claim won](../../who-has-a-name.md), whoever made it.

**Fix.** From format 7 a claim says whose account it is for. An issuer or scheme that a bank gives for a payee at another bank is *hearsay*. The account's own first payment bears it out or replaces it.

Three things are not overruled, since they may show two accounts:

| Case | Why |
| --- | --- |
| The account has a flag | The other account would inherit an exemption, or a mule's mark |
| Another branch or clearing system | The payment went to another agent |
| A third bank pays it with another issuer | Neither bank knows better, and two issuers' accounts would send the same bytes |

A claim that 0.4.0 stored does not say who made it, so it stands.

**Turned down.** Letting only payers claim. Accounts that only receive, as mules' do at first, would be joined again.

**Tests.** `AccountNamesTest.anAccountsOwnPaymentOverrulesWhatAnotherBankSaidOfIt`, which had asserted the opposite, and `butNotOnceAPaymentOfItsOwnHasBorneThatOut`.

**Cost.** One more claim for such an account. If the two were different accounts after all, the first one's earlier receipts stay under the name, and its later payments get 400.
