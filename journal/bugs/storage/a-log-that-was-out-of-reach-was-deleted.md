# A log that could not be read was deleted, and so was the copy of a damaged one

**Found by** a reviewer (a model), from the code. Nobody had run it.

**How it showed,** once tests were written:

- With the segments behind a link to a folder that was not mounted, the member deleted the link and its trim point, and went on with an empty log.
- A second tear or damage deleted `damaged/`, though the member had not caught up since the first.
- An old copy of the open segment beside its closed successor kept the member from starting.

**Cause.** `Files.isDirectory` and `Files.exists` are false after a failed look too. `damaged/` was a single slot. The check of the segments looked for gaps and not for overlaps.

**Fix.** Only "no such file" is an empty folder, and not if it is a link. Any other failure stops the node with nothing changed. Damaged logs go to
`damaged`, `damaged-2` and so on, and all but the last are deleted only when the member has committed all that its guard asked for. Segments that overlap are damage.

An empty mount point cannot be told from an empty disk. The member then fills it from the others, and deletes nothing.

**Tests.** In `LogFilesTest`: `aFolderThatCannotBeReadStopsTheMemberAndIsLeftAsItIs`, `aLogThatWasSetAsideIsKeptUntilItsReplacementIsWhole` and
`segmentsThatAreEmptyMissingOrOldAreMadeUpFor`. All three fail on the old code.

**Cost.** Room for several damaged logs, until the member has caught up.
