# A node's pause of a tenth of a second stopped an upgrade

**Found by** reading, in the search for [another failure](a-test-took-a-resends-answer-for-its-row.md) of `RollingUpgradeIT`. We then asked `/v1/upgrade` up to ten times a second, on three busy clusters.
On one, it three times gave no release for a node that had just returned, between answers that did.

**How it showed.** By the code, `upgrade` then prints "no answer" for a sound node, and `upgrade --finish` is refused with "node 0 does not answer". That loses nothing, and a second try works. It would have failed that test now and then.

**Cause.** The answer rested on `Presence`, which calls a node silent once a ping is 100 ms late. That is meant for steering work, where a wrong guess costs only time.

**Fix.** The node that is asked looks again until each silent node has answered, or has said nothing for 2 s. That time grows with the deadline, like every other limit.
We could instead have counted each node that was heard in the last 2 s. But the format could then rise just after a node was stopped to go back.

**Test.** `FinishingAnUpgradeTest.aNodeThatPausesForASecondDoesNotStopIt` fails without the fix. The case after it shows that a node which has just died still stops it.

**Cost.** In the first 2 s after a node has stopped, `upgrade` waits for the rest of them.
