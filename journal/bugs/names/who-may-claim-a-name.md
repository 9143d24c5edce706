# Who may claim a name

**The problem.** One bank's wrong `Issr` for a payee [got that account's own payments refused](a-wrong-issuer-claims-a-name.md). We had found a wrong answer in each cure, since a slip and two accounts have the same bytes.

**What was missing.** Those cures looked only at the qualifiers. The cluster also knows who spoke, on which side, and whether anybody has relied on it since.

**The decision.** A bank's claim for a payee is hearsay. The first payment from that account, by another sender, confirms or replaces it. Each condition answers one of the old wrong answers:

| The claim stays if | Because |
| --- | --- |
| The account is flagged | Another account would inherit an exemption, or shed a mule's flag |
| The two differ in branch, clearing system or agent's issuer | These route a payment, so the first one truly went elsewhere. `Issr` and `SchmeNm` only describe the number |
| One sender said both | It has two accounts in mind, or can mend its own mistake |
| The hub made it | A hub answers for both sides, and can remove a claim itself |
| The account has paid under it | Its own bank has spoken |

**What we got wrong.** We first meant the payer's word to win on branches too. That would have joined two real branches whenever one had only been paid, which is the [other bug](two-branches-were-one-account.md).

**What no rule gives.** Suppose that one branch has two accounts with one number, which differ only in `Issr` or scheme, and that one has only been paid. Its earlier payments then count as the other's, and can close a false ring, which an analyst sees.
A longer name for the payer is right there. But after a slip it parts an account's payments in from those out for good, and approves rings through it. We chose the error that holds.
A wrong *branch* for a payee still gets the account's own payments 400, until they leave theirs out or an admin mends it.

**Cost.** One more claim for an account that was paid before it first pays. Claims from before format 6 name no sender, and stay.

**Tests.** `AccountNamesTest` has a story for each row.
