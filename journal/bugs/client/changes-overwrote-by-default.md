# The Java client's changes overwrote what their caller had never seen

**Found by** a reviewer (a model), by reading the manual against its own promise.

**Cause.** With no position of the caller's, the client asked for the log's end and sent that. This guards against a late copy, but it vouches for all that colleagues did before the call.

**Fix.** It sends none, so a node answers 428 to whatever would replace or remove. `settings.overwriting()` gives the old behaviour to a program that owns its data. The commands keep it, since an operator's words say what is to hold. So does flagging a mule, which only tightens.

**Test.** `ChangePositionsTest.byDefaultAChangeVouchesForNothingThatItsCallerHasNotSeen`.

**Cost.** A program that relied on it needs that one call.
