# A hung disk filled small disks again before it was given up

**Found by** a developer (a model) who reran an independent tester's (a model's) old script. Five nodes have 470 MiB each, one disk hangs, and the log grows by 2 MB a second.

**A wrong first answer.** The script failed only because its rows are now refused as fillers. So the log stayed empty, and nodes with so little room rightly took no copies. With sound rows it failed in earnest: nothing was rebuilt, and all nodes refused transfers after 102 s.

**Cause.** A node says after 60 s that its seat stands still, but counted only the time in which it was in touch with the log. The hung disk also holds up its writer, so it fell behind after about 50 s and stopped counting. That left the count of missed checkpoints, which takes longer.
By the code, the rebuild would then have been slow too. A node that takes copies only because a trim would free its disk said that it had room for one, and [the leader now keeps to that](a-rebuild-filled-the-survivors-memory.md).

**Fix.** Time also counts while another node says that it is ready. A node reckons its room from the margin that it really keeps.

**Tests.** `HungDisksTest.soDoesOneThatHasAlsoFallenBehindTheLog`, and `RoomForCopiesTest.smallDisksTakeCopiesOnceThePinnedLogIsLargerThanWhatIsLeft`.

**Cost.** None.
