# Two clones of an archive's volume shared an id (mended once both have run)

**Found by** the developer (a model) who made copies of an archive take an id of their own, as a limit of that fix. A clone of the volume has the same path and inodes, so the log was kept only for the faster of the two.

**Cause.** An archiver took a new id if the cluster had heard more under its id than its files held. But it compared only after its own report, and with files that it had just brought up to date. Two clones that both kept up never noticed each other.

**Fix.** It looks before each report, and compares with what its own label has vouched for.

**What no rule can tell.** A clone that has not run since the cloning sends nothing, so the other and the cluster see exactly what they would see without it. Keeping the log for every clone that might exist would never trim it.
Such a clone is refused with status 1 once it is outrun, and never passes for whole.

**Considered.** Adding the machine's id to the archive's place. A volume that moves between machines, as a container's does, would then leave a dead archive behind with each move, and each would hold the log.

**Test.** `SeveralArchivesTest.aCloneThatKeptStepWithItsOriginalIsNotOutrunOnceItStops`.

**Cost.** One more request a second from each archiver.
