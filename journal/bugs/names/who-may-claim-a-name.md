# Who may claim a name

**The problem.** One bank's wrong `Issr` for a payee [got that account's own payments refused](a-wrong-issuer-claims-a-name.md). We had found a wrong answer in each cure, since a slip and two accounts have the same bytes.

**What was missing.** Those cures looked only at the qualifiers. The cluster also knows who spoke, on which side, and whether anybody has relied on it since.

**What we built, and took back** (the commit "iso: keep branches apart, let an account's own bank describe it"). A bank's claim for a payee was hearsay. The first payment from that account, by another sender, confirmed or replaced it. Each condition answered one of the old wrong answers:

| The claim stayed if | Because |
| --- | --- |
| The account is flagged | Another account would inherit an exemption, or shed a mule's flag |
| The two differ in branch, clearing system or agent's issuer | These route a payment, so the first one truly went elsewhere. `Issr` and `SchmeNm` only describe the number |
| One sender said both | It has two accounts in mind, or can mend its own mistake |
| The hub made it | A hub answers for both sides, and can remove a claim itself |
| The account has paid under it | Its own bank has spoken |

**What we got wrong.** We first meant the payer's word to win on branches too. That would have joined two real branches whenever one had only been paid, which is the [other bug](two-branches-were-one-account.md).

**Why it lost.** Suppose that one branch has two accounts with one number, which differ only in `Issr` or scheme, and that one has only been paid. Its payments then counted as the other's.
On five nodes, X paid South's `A100`, North's `A100` paid Y, and Y's payment to X was held for a ring that did not exist. The first account also lost its name.
We had chosen this as "the error that holds". But it turned a refusal, which names its cause and loses nothing, into a wrong row, which never changes.

| Narrower cure, weighed and not built | Its wrong answer |
| --- | --- |
| Yield only to a set that adds a qualifier | `BBAN` alone may be the bank's own account, and `BBAN` with an `Issr` a partner's |
| Yield only if the name has no legs | Nearly every claim comes with a leg, and one on its way to the log cannot be seen |
| Give the payer a longer name | After a slip, an account's payments in and out are parted, and rings through it are approved |

**The decision.** The first claim keeps the name, whoever made it. A wrong qualifier for a payee gets that account's own payments 400, until they leave theirs out or an admin mends it.
Format 6 needs no field for who spoke, and an account is claimed once.

**Tests.** `AccountNamesTest.anAccountThatHasOnlyBeenPaidKeepsItsNameAgainstAPayer`.
