# What a reason does

**Problem.** A row's decision followed from its reasons by a table in the code. So a hub could not begin by only watching, nor take one bank or one reason live at a time,
and the only floor, `strong_min_amount`, was the same for every reason.

**Decision.** The checks still say only what holds and whether it is strong. The ledger makes the row of that, under the rules at the transfer's position (`Row.under`).
So a verdict's bytes did not change, and a check needs the rules only for `off` and for its floor.

## Options

None was measured, as none is on the path of an approval.

| Question | Taken | Not taken |
| --- | --- | --- |
| Where the settings live | A typed record in `Rules` | JSON in `Rules.texts`, as was planned. Every check and the ledger would have parsed it or cached the parse, and amounts need the currency, which the ledger does not know |
| What a row stores | Its watched reasons, and its decision only where that differs from the usual one | Always the decision. Every row would have got a format tag and two bytes, about 5 bytes in 120, and nearly all are plain approvals |
| A change of `min_amounts` or `banks` | Gives it whole, as every other field does. The header `Ringwatch-Position` guards it | Merging by reason, as `actions` does. `{}` could then clear nothing |
| What 412 and 428 compare | Each reason's action by itself | `actions` whole. Two changes of different reasons would have conflicted |
| An order of its own for listing | None. A row has a timeout alone and never a report, so the stored order is the listed one | The plan had one |

## Watched alerts and releases

"It bars no release" had to hold for the transfers that a watched alert only cites, too. The index of citations gave just the first alert of a case that cites a transfer, and a later one may be unwatched.
Scanning on for it is unbounded, since every alert of a mule's case may cite one step. So watched citations end their key with another byte, and a reader makes at most two seeks for a case.

A release's precondition lists the open cases whose further alerts cannot matter to it. A case that only watches is left off that list, or an unwatched alert could have slipped in between the read and the save.

## What went wrong

- The rules' list of numbers has no format tag. A change made by this release in format 5 would have had five more, and a node of 0.3.0 indexes its own shorter table with them. That was found by reading, and `Rules.in` cuts the list.
- The API copied nested JSON through doubles. That had been harmless, but `"min_amounts":{"ring":10.000}` became `10.0`, and a large amount would have lost its cents. A table of bad inputs showed it.
- To compare feeds across releases, the audit dropped an empty `watched_reasons`, from the very object that it then compared with a look-up. It failed on every sound cluster. Its unit test's rows had no such field.
- `Row.under` used streams, and every node ran it up to three times for each timeout. On 38 machines it led the front loops' stacks in a burst, so timeouts now take a path of their own.
