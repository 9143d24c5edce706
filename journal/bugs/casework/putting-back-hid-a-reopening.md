# Putting a case back hid its reopening from a release with no `seen`

**Found by** an independent tester (a model) of the fixes to casework and feeds.

**How it showed.** One analyst reopened a case, and another took it and put it back. A release with no `seen` then paid.

**Cause.** Only the colleagues' last change was weighed, and putting back speaks against nothing. It hid a false alarm from a rejection too.

**Fix.** Their last closing or reopening is weighed as well. That takes no further query.

**Test.** `ResolutionRulesTest.puttingACaseBackHidesNeitherItsClosingNorItsReopening`.
