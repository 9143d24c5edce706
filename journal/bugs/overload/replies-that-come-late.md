# Three ways in which a reply comes late (open)

All were known issues with no test. A developer (a model) gave each a story in `LateRepliesTest`, which is expected to fail. No cure was built.

| How it shows | Cause | What stands in the way of a cure |
| --- | --- | --- |
| After a stall of a second at 70 percent of the capacity, the last of its transfers is answered 3.1 s later | New transfers go first | Oldest first would make the new ones late, and such a stall is promised to refuse nothing |
| With pauses of 200 ms once a second, 274 of 4,953 replies were neither in time, nor timeouts, nor refusals | A verdict that was in time can be held up on its way through the log, or to the bank | A row never changes, and a pause can fall after any look at the clock |
| Where a decision takes about 50 ms, a request of 200 lines takes 471 ms. Two of 100 take under 150 | Large requests start with 16 lines in flight, and their deadline begins only when they are let in | They are promised to cause no timeouts. A quicker start would help only the smallest |
