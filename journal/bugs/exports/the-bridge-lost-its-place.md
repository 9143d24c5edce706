# The bridge left records unanswered, or answered them twice

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A topic was deleted and made anew while its records waited: 924 of the next 2,000 got no check and no reply, and nothing was logged. After an unclean election all 500 kept records got a second reply. Records that expired before a bank's first reply went unreported.

**Cause.** A position belonged to a topic's name. Every invalid offset led to the partition's beginning, and only one kind of them was logged.

**Fix.** Offsets carry [the topic's id](../../a-lane-for-each-bank.md#a-topics-id). A truncated partition goes on where its logs diverge. A partition with no offset begins at 0, so that what is gone is reported like any other gap.

**Test.** Three stories of `BrokenTopicsIT`.

**Cost.** One description of two topics for each batch, until [a later change](../../the-bridges-turn.md).
