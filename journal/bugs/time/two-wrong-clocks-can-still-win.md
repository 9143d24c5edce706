# Two wrong clocks could still decide the stamps

Both cases have since been [cured and given tests](../../stamps-need-three-clocks.md).

**Found by** an independent tester (a model) of [the fix for moving seats](seats-moved-past-wrong-clocks.md), on real nodes under libfaketime. In both cases none of ten real rings alerted, and ten that were no rings did.

| Case | Runs that showed it | Cause, read from the code |
| --- | --- | --- |
| Two members and a spare are an hour ahead. One of those members and a sound one leave together, and the other spare is slow to answer. Only two members are wrong before, and two after | 3 of 4 | Readings change seat by seat, so the wrong spare votes beside the wrong member that has left |
| A member is dead, the other four are restarted one by one, and then two clocks go an hour back | 2 of 2 | The leader has never heard the dead one. Of four readings it takes the earlier middle one, so stamps stand still |

The first may come from that fix: the code before it passed, but in only one run. We had seen the mix of readings, and took three wrong machines to be outside the promise. The promise counts members, though.
The fix stays, since the bug that it mended takes only one or two wrong machines. By the code, the second case is older.

**No fix was tried then.** For the first, the old five readings could stand until every moved seat is heard. In the second, two clocks stand against two, which the readings alone cannot settle.
