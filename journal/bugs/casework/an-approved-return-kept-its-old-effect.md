# An approved return kept the effect that it had when it was asked for

**Found by** an independent tester (a model) of a hub's controls.

**How it showed.** Of 900, the last 10 were returned and waited. The first 890 were taken back, the 10 were approved, and the payment was `undone`, so its ring passed. A whole return in two parts that both waited stayed `paid`.

**Cause.** The request stored whether the return made the whole, and `Movement` believed that.

**Fix.** [`money` is a sum](../../money-is-a-sum.md).

**Tests.** `ReturnsIT.aReturnThatWasTheRestWhenItWasAskedForIsAPartOnceAnotherIsTakenBack` and `twoPartsThatBothWaitedMakeAWhole`. `MovementTest.whatAnOutcomeSaysOfItsOwnEffectCountsForNothing` has what 0.4.0 stored.

**Cost.** Before `upgrade --finish`, such an approval gets 409, and the outcome must be sent again.
