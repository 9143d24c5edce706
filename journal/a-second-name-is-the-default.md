# A second name is the default

**The problem.** A tester of 0.4.0 got round second approvals in four ways within an hour. The guard was an exhaustive switch on kinds of event, so a new kind could not be forgotten. All four ways lay a level below: a field (`bank`), a verb (`trust`), a kind of outcome, and an event that travelled beside the guarded one.

**The design.** `Guard` gives each event a reason why one name is enough, or else a request. Its patterns list every field of the events that can let money pass, and its switches on verbs, flags and roles have no default. So an addition does not compile until it has been judged.
The role that may approve is inverted too: an admin, but for three named changes. An outcome is weighed by what it does to `money`, and not by its kind.

| Option | Why not |
| --- | --- |
| An annotation on each field, checked by reflection in a test | It fails later than the compiler, and says nothing of values |
| Hold back every change of an account's row | A nightly file with a few thousand new accounts would be refused row by row. A row that only adds, or changes nothing, still needs one name |
| Guard `bank` only while the account has a report | One admin could then take the bank away first, and its report would get 404 |
| A second name for every false alarm | Only one on a case of reports changes what later checks find. We first left even that to one analyst, which was [a bug](bugs/casework/one-name-ended-reports.md) |

**What the compiler cannot check** is whether a reason is true. Fields of the rules and of the provider need no reason, since every change of those waits.

**Cost.** A file that drops or changes the `bank` of accounts now has those rows reported and not saved, as for `customer`. Nothing changes on a transfer's path.
