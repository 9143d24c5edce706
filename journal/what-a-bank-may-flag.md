# What a bank may flag

## The problem

A bank could flag any account whose row names it. With a merchant or a payroll processor, one request made every bank's checks dearer for as long as the flag stood: the mule filter knows the neighbours of a mule with over 20,000 transfers only by a sketch, and each check then lists its payee's links.
It also held every payment to an account that the hub had exempted, and only the hub could undo that.

## The options

| Rule | Verdict |
| --- | --- |
| Charge the dearer checks to the bank that flagged | The work is in other banks' checks, so refusing the flagger frees nothing |
| Turn the flag into a request for the staff | Requests exist only under second approvals, and a bank may neither ask for one nor see one. It would change the ledger's rules |
| Refuse what the filter could not list, by its own state | That differs from node to node, and depends on other banks' mules, which a refusal would then betray |
| Also refuse an account whose customer shares a wide identifier | The holders are other banks' customers. That flag is read ahead, and costs the checks nothing afterwards |
| **Leave exempt accounts, and those with 10,000 transfers or more, to the staff** | Taken. The size is the bank's own knowledge, and the exemption is the hub's word on its own account |

10,000 is half of the filter's bound. It is also where the count on an account's page stops, so the question that the console already asks serves, and no message changed.
The refusal is the 404 that every other forbidden flag gets, with one text that states the whole rule. Sizes are read only for the bank's own accounts, so the time of an answer tells nothing of another's.
A flag that already stands is accepted again, or a resend after a 504 could be told that it had failed. An exemption that is saved between the read and the flag fails the flag's precondition.

A bank that suspects a large account can still report a payment to it, which opens a case for the staff.

## What is left

A mule can grow past 20,000 after its flag, by any bank's payments. Each of those is held and raises an alert, so it is not quiet.
A bank could also flag very many accounts that are each below the limit. [Format 7 bounds that](bugs/api/flags-and-tokens-had-no-bound.md).
