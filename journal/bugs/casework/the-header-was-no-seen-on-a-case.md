# On a case, the header did not stand in for `seen`

**Found by** an independent tester (a model) of the controls on casework. Ben read a case that Ana had taken, and confirmed it with that position as `Ringwatch-Position`. He got 409.

**Cause.** The route used the header for its own check, but built the action with `seen` 0. A case's history judges by the action.

**Fix.** One function gives the view, and the action stores it.

**Test.** `StaleViewsIT.theHeaderStandsInForSeenOnACase`.
