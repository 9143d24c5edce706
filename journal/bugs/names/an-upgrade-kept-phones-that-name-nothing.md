# The upgrade kept phones that name nothing

**Found by** an independent tester (a model) of the operator's tools, on five real nodes.

**How it showed.** Under 0.1.0, a mule's customer and a stranger had the phone `0049`, or `nan nan`. After the upgrade a payment to the stranger was `near_mule`, though new input with that phone got 400.

| Cause | Fix |
| --- | --- |
| `OldNames` asked whether the old spelling links. `0049` does, and `+49`, which it becomes, does not. So respelling twice was not respelling once | It asks about the new spelling, as new input does |
| New input was judged with its spaces, dots and brackets. A stored phone has lost them: `nannan`, `ka`, `vide` | `Names.links` refuses a phone with no digit whose letters can be cut into words for none |
| Found by looking for the same mistake: `NaT` counts only in that letter case, and identifiers are stored in lower case | As an identifier it counts in any letter case, as `blank` did |

Input and upgrade share `Names.links`. If only the upgrade knew these forms, a restore would remove what this release had accepted.

**Not taken.** Refusing every phone with no digit is simpler. But a bank may send tokens for phones, and one base64 token of 22 characters in 42 has no digit.

**Tests.** `OldNamesTest`. Two seeded properties, of 30,000 identifiers each, say that respelling twice changes nothing, and that a stored identifier links just if its input is still accepted. Both failed before.
On real nodes, none of the tester's 12 phones links any more.

**Cost.** The identifier `Nat`, and phones such as `Tom` or `nana`, are refused and removed too. Once stored, they cannot be told from `NaT`, `(TOM)` and `NA NA`.
