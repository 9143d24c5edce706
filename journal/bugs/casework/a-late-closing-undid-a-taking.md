# A late copy of a closing undid its author's taking

**Found by** an independent tester (a model) of the latest fixes, on real nodes.

**How it showed.** Ana closed a case with no view. A new alert opened it, and she took it. A late copy of her closing then closed the new alert too.

**Cause.** [The fix for late actions](a-late-action-undid-its-authors-own.md) let every taking lead on to a closing.

**Fix.** One that follows the very same closing does not.

**Cost.** A program that takes a case again and closes it with the same `why` must send `seen`.

**Test.** `HistoryTest.aLateCopyOfAClosingWouldUndoATakingThatFollowedIt`.
