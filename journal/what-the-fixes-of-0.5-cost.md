# What the first fixes of 0.5.0 cost

## The main job

`bench/one-machine 77123 0.002 --banks --rate 30000 --warm-up 5 --seconds 15` ran on 32 idle cores, three times each and in turns. The seed was new.

| | p50, ms | p99, ms | Timeouts, % | Processor time of the whole run, s |
| --- | --- | --- | --- | --- |
| 0.4.0, `d34630c7` | 23.8, 22.3, 22.1 | 106, 43, 42 | 0.254, 0, 0 | 1,797; 1,556; 1,556 |
| `f0af742b` | 22.1, 22.7, 22.2 | 42, 44, 42 | 0, 0, 0 | 1,634; 1,573; 1,568 |

No run refused anything or had a wrong answer. The ranges overlap, so this shows no cost. These runs had five nodes, and next to no timeouts, twins or casework, so they say nothing of those paths. [The bridge](a-lane-for-each-bank.md#cost) did get slower.

The main code grew by about 5,000 lines, though serving in format 5 is gone. We had meant it to shrink.

## What testers found in the fixes

Independent testers (models) read each change and tried it on real nodes. Four of their finds were caused by a fix:

| The fix | Broke |
| --- | --- |
| A bound in bytes on requests that have ended | One approval ended every node, at every start |
| Charging queries to the heap | A bank's feed was refused for good behind many other banks' alerts |
| The country of a payee's branch | The resend of a payment that 0.4.0 had approved got 409 |
| No bank for a statement's credits | Two banks' statements clash in their ids. This one is open |

Two of the four came from a new bound that met an old loop. Our own tests found two more regressions, both in the placement of seats and shards. Neither author had run the whole simulator, since the machine had a load of 200.
