# Four leads in casework and the client

**Found by** independent testers (models), by reading. Another showed the first two on real nodes, and the scripts of that one now pass. Each was shown by its test before it was fixed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A case was confirmed, got a new alert, and was closed as a false alarm. `reopen` then counted the confirmed alert as open too, and the queue ranked the case by its amount | Closings are a stack for releases, but for the queue any `reopen` undid them all | Both go by one stack. A plain stack would have closed stored cases that were closed twice and reopened once, so a closing that leaves no alert open is passed over | `CaseworkIT.reopeningBringsBackOnlyTheAlertsOfTheClosingThatItUndoes`, on real nodes |
| *Flag as mule* on the page of an unknown account undid a colleague's later clearing | That page has no `seen`, and sent none | It sends the position in the header of the answer that it shows | `ConsoleStalePagesIT.anUnknownAccountIsNotFlaggedFromAPageOlderThanAColleaguesClearing`, on real nodes |
| `submitLines` went on for up to twice `retryFor` | Each round was a call with a time of its own | All rounds count from the first | `DoubtTest.allRoundsOfLinesShareOneTimeForRetries`, against a fake node |
| A timeout whose check took longer than `records` left the queue, though its transfer was kept and still in review | The queue forgot by the row's number in the feed, which does not wait for checks | It forgets and erases by the transfer's position | `RetentionTest.aTimeoutWaitsInItsQueueForAsLongAsItsTransferIsKept`, in the simulator |

**Cost.** A query of timeouts passes once over those that are forgotten and not yet erased.
