# A bank of large requests lost its share (open for a bank near its share)

**Found by** a developer (a model) who gave a known issue a story: one bank floods, and another sends a quarter of the capacity in requests of 100.

**How it showed.** It was worse than the manual said. The second bank had 8,795 refusals, and about 210 a second decided in time, of its 500.

**Cause.** A bank had to fit its share over 0.4 s, with two requests to spare. Chance broke that, and its resends then kept it over.

**Fix.** A bank that has kept within its share over 4 s may pass it by a fifth and three requests, while another wants twice as much, and over half of the total. It now has no refusal.

**Wrong turn.** At first the other's want was the estimate from hashed requests. Among forty equal banks one request passed for a flood, and `aLoadThatStaysAFifthAboveTheCapacity…` failed. We blamed another change for that, until we compared two traces.

**Cost.** Its requests pass the limit whole. On the story's small cluster 5 percent of its transfers time out, and 1 percent of the flood's, where none did. Nothing was run on real processes.

**Still open.** A bank at 94 percent of its share is refused from the flood's first seconds on, and its resends keep that going, though it gets its whole share decided. We suppose that the shares are too small at first, before the capacity is known.

**Tests.** `SharesAtTheirEdgesTest`. That of the bank near its share is expected to fail.
