# A proxy's 503 hid a change that was saved

**Found by** an independent tester (a model) of clients and connectors, on real nodes. A proxy passed `retention --records P30D` on and then answered 503.
The command said only "answered 503", which the manual defined as not saved, and the retention was in force.

**Cause.** `Lane` noted that an attempt may have saved the call, but told so only of transfers, and of a change whose last answer was 429.
A change that may be sent again also lost its doubt when its last attempt got a node's 503 or 412, or no answer.

**Fix.** One rule serves transfers and changes: a call in doubt never ends with a status that says "not saved". A change then ends with `CallFailed` and "may or may not be saved".
The tester suggested 504. But by that a node promises that the change cannot land later, and a proxy may still deliver it, as after a broken connection.
A read that is refused in the end now reports its 429, where it claimed that it may have been saved.

**Test.** `DoubtTest.aProxysErrorMayHideASavedChange`, `aChangeThatIsSentAgainStaysInDoubtHoweverItsLastAttemptFails` and `thereIsNoDoubtOfAReadOrOfAChangeThatANodeTurnedAway`. The tester's script now shows the doubt.

**Cost.** A Java program gets an exception where it got a reply with a proxy's status.
