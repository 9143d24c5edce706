# A hub's older sketch replaced a newer one, and `near_mule` was missed

**Found by** an independent tester (a model) of the mule check. It came with [reading a mule's neighbours ahead](a-flagged-hub-stops-every-check.md), and was in no release.

**How it showed.** Five nodes still read for a hub's imported flag. The flag is removed, new accounts pay the hub, and it is flagged again.
Payments to those accounts were then approved on some nodes, 90 of 700, and again 10 s later.

**Cause.** The last fetch of a sketch to end replaced whichever the hub had. A preparation has stages of its own, so its fetch could overtake that of the first flag.
The older sketch lacks the payments between the two flags, and nothing had followed those.

**Fix.** A hub knows through which position its sketch is whole, and never takes one that is whole through less (`MuleLegs.put`).

**The same mistake elsewhere.** We found none. The sketch is the only thing that an answer replaces. All else is appended, in any order.

| | Why the order does not matter |
| --- | --- |
| Links and holders | A name follows events from its entry on. Its read spans all positions that the ordinary stage has not covered, and no check below those needs it |
| A name that a preparation entered | Whatever else comes to it has that level and all outer ones handed over, before the ordinary stage can cover the position |
| Transfers and hub edges | They are followed while an account is flagged or expected. Every gap ends in a new read |
| An expectation that lapses | The flag then reads anew |
| A replacement filter | It expects nothing that was prepared before it began, so the flag reads anew there |
| A stored filter | Unfinished reads of both kinds are made again. Expectations and sketches are not stored |

**Tests.** `OvertakenSketchTest` holds the first sketch back, and fails without the fix. `MuleOracleTest.agreesWhileReadsOvertakeEachOther` holds answers back while a few accounts are prepared, flagged and cleared.
Without the fix 3 of its 400 worlds fail, and with it none of 6,400. With the hand-over cut down to the flag's own, 1 of 800 fails, so `PreparationTest` remains the guard of that.
The tester's script gave 0 of 700 in both of two runs.

Our first three kinds of world passed without the fix. In the third, sketches did overtake each other, but the hub also dealt with other mules, so its payers were near one anyway. One account now deals only with strangers.

**Cost.** None. No format changes.
