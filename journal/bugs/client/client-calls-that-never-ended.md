# Calls of the Java client that never ended, or not as documented

**Found by** an independent tester (a model) of clients and connectors, on real nodes or by reading. The two marked * were found while fixing the others.
Each was shown by its test before it was fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A token as read from its file hung the call, and was logged whole | Vert.x threw on the line end, where nothing caught it | Space around a token is dropped. Any other control character fails the call before it is sent, unquoted |
| A call with a path of 20,000 characters stayed open | It is more than a node takes in headers, and was retried as if the node had failed | It fails before it is sent |
| All of 2,000 calls stayed open after `close()` | Only the lanes' threads and timers could end them | `OpenCalls` ends them first |
| * An answer with a malformed position left its call open | The attempt was over before the answer was read | `CallFailed` |
| A transfer that may have been saved ended in `CallFailed`, not 504 | Only lines were given a 504 | 504 after a last 429, 503 or broken connection |
| `submitLines` went on after `cancel` | Its future was the end of a chain, which does not cancel backwards. Only a cancel in the first round worked | One future, which cancels the round |
| * A cancelled call that waited for its connection was still sent | Only a new attempt looked | It is looked at again before it is written |
| Refused lines went again after 20 ms | An answer of lines has no `Retry-After` | They wait as a refused request does |
| With `withRetryFor(ZERO)`, a new client's first change got 412 | It knows no position, and had no time to send again | Four prompt 412s need no time. Sending no position would have lost its guard |

**Tests.** `EndingTest`, `DoubtTest.aSingleTransferThatAnAttemptMayHaveSavedEndsWith504` and `aClientThatRetriesNothingStillLearnsThePositionForItsChange`, against fake nodes.
The token, the path, `close()` and the 412 were also run on five real nodes, before and after.

**What failed.** Ending the calls after the lanes had closed let them try again on a closed HTTP client, which logged 3 MB for 2,000 calls.

**Cost.** Each call enters and leaves a concurrent set, and its path and token are scanned. `submit` and `bench` now pause for one to three seconds after a refused line. Neither was measured.
