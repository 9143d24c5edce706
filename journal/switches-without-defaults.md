# An omission does not compile

**Problem.** 36 switches on events had a `default`, so a new kind compiled although no part handled it. And 27 files named `high_risk_flow`, many in comparisons such as `kind == RING ? a : b`, which are defaults too.

## Events

| Option | Against |
| --- | --- |
| List all 27 kinds in each switch | About 800 lines that nobody reads, so a new kind is pasted into all of them |
| Nest the kinds under groups | A kind's stored number is its place among the leaves, so the bytes would change |
| **Each kind implements `Event` and one group, and the groups are declared last** | A new kind is silently passed over where its whole group is |

The last cost is the purpose: a new kind of token event stops the compiler where tokens are handled, and not in the mule filter.
`Forgot` first lay among the housekeeping, which made three more switches list nine kinds. It is a setting to all who read it.

Error Prone has no check for this, and the byte code does not show a `default`. `SwitchesTest` parses the sources, in about a second.

## Reasons

One descriptor for all would have made the model depend on casework. So there is one for each layer: `Reason` for what is stored, `Explanation` for sentences and premises, and `reasons.js`.
A new check then touches those three, `Checks`, `openapi.json`, `types.d.ts`, the oracle and `audit`'s `EvidenceCheck`, besides its own code and settings. That is counted from the code, and no check has been added this way yet.
The oracle, the generator and the promise check keep their own definitions, since they must not share the product's.
