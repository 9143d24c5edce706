# Saving the mule filter could fill the disk

**Found by** an independent reviewer (a model) of the design, by reading. It was never shown on real nodes.

**Cause.** A renewed filter, 436 MiB at full size, was written beside the old one whatever room the disk had. A failed write stops the node before its checkpoint.

**Fix.** If the new files would reach into the disk's reserve, all old ones go first, orphans too. If that is not enough, the filter is not stored, and the log says so.

**Test.** `FilterFilesTest.aFilterIsNotStoredInTheDisksReserve`, on a disk in memory.

**Cost.** A node that restarts with a nearly full disk copies or builds its filter.
