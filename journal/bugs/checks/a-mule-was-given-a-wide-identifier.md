# A mule that was given a wide identifier timed out other banks

**Found by** a developer (a model), as what [reading ahead for a flag](a-flagged-hub-stops-every-check.md) left open. The second cause showed in the first real run of the fix, and the third on reading the code.

**How it showed.** A mule's customer is given a device that has 100,000 holders. Every check then waits until its node has read them.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| Only flags were read ahead | So is a row that gives a mule a customer, and an identifier for a mule's customer. The link enters the filter early, which is like one that held and was removed. Checks confirm every link, so no verdict can change | `FlaggedHubsTest.norDoesALinkThatAMuleGainsAfterItsFlag`: 61 and 62 timeouts, now none |
| Once any flag has been removed, a filter that grows much is built anew. The reading ahead was such growth, and the new filter lacked it. **This undid the reading for flags too** | Growth for a change that is not saved yet does not count toward a new filter (`Expected`) | `PreparationTest.whatWasReadIsNotLostToANewFilter` |
| An import's chunk waits for that reading only beside live traffic. If the traffic ended meanwhile, the next chunk overtook it. **A flag and its removal were then saved in the wrong order** | No chunk follows one that is not sent yet | `FlaggedHubsTest.noChunkOvertakesOneThatWaitsForItsReading` |

`MuleOracleTest.agreesWhileLinksArePrepared` agreed in 3,000 worlds, with links that come before, during or after their reading, or never.

**On five real nodes,** on six cores of a machine whose load was over 100 on 32, once each. Another bank sent 200 transfers a second, and a flag had been removed before. The later two builds also had [an allowance](middling-searches-are-charged-to-nobody.md), under which no search turned hard here.

| | Its transfers | Timed out | Refused | The request took |
| --- | ---: | ---: | ---: | ---: |
| Before | 2,401 | 1,048, and all of them for 4 s | 241 | 0.1 s |
| With the first fix alone | 2,402 | 819, and all from the save on | 0 | 9.5 s |
| Now | 3,200 | 464, spread over the 16 s | 0 | 6.9 s |

We take the rest for a want of cores, as with a flag, and had no quiet machine to show that.

**Cost.** Such a row or identifier waits as a flag does: some tens of milliseconds, seconds for a wide identifier, and 15 s at most. The message between nodes carries events in place of names. No stored format changes.

**A repeated request hid a waiting change.** A reader of the code (a model) saw that `Expected` took the least end from the change that was asked for longest ago, which after a repeat is another.
Entries for a waiting change then counted as waste, so the filter could be replaced early. No answer depends on that. The two orders now have a map each. Test: `ExpectedTest`. It was not shown on real nodes.

## Still open

`neighboursThatAreReadLateTimeOutNobody` still fails, with 1,404 timeouts. There no node can read for 16 s, and the flag must be saved after 15. An exact check then needs either those reads or a search from the payee's side, which [failed twice](a-flagged-hub-stops-every-check.md#tried-before-searching-from-the-payees-side).

| Also not read ahead | Why |
| --- | --- |
| An identifier that ceases to be exempt | Shards list no holders for an exempt identifier, and filters follow none. Both would have to change. Not tried |
| A link that is sent to a node with no graph, or while the mule's own flag is on its way | The node does not know that it leads to a mule. Asking about every row would hold all reference data up behind any long reading |
