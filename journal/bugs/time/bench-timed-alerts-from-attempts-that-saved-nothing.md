# `bench` timed alerts from attempts that had saved nothing

**Found by** a flood at full size. Its sender reported alerts after 57 to 80 s. Each was made within 0.18 s of its row, and the calm clients read theirs within 2.9 s.

**Cause,** by reading the code. Only a refused transfer's delay began at a later attempt. One that had waited in its own client, or was sent again after a 504 or a lost connection, counted from when it was due.
The bound that positions give also took the others' due times for their sending. And the feed was read through the flood's own client, behind its backlog.

**Fix.** The delay runs from when the first attempt left that may have saved the transfer. If there were several, it runs from when its position shows that it was saved at the earliest, if that is later. Neither lies after the saving, so no late alert passes.
The feed and the other reads have a client of their own. Latency still counts from the scheduled send.

**Tests.** `AnswersTest` has the bound. No test fails without this fix, and I ran no flood on it.

**Cost.** Two more bytes for each transfer of a run, and one more connection to each node.
