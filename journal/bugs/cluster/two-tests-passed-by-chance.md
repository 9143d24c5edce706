# Two tests had passed by chance

**Found by** the full run of the tests, after changes that moved the timing of the log.

**How it showed.** `LateReleasesTest.oneThatIsFoundTwiceIsReleasedOnceItsObjectionHasEnded` waited in vain for an answer. One case of `OldDisksTest` ended with `NoSuchFileException` as it copied a member's folder.

**Cause.** The story froze a node, and then sent a change to a node that the seed picks. That was now the frozen one, and the simulator's staff wait for ever.
The copy was of a running member. The first entry of a new term renames its open segment, and came between the listing and the copy.

**Fix.** The story sends that change through a node that runs, as it already did with the next. The copy begins again if an open segment was renamed under it. Neither changes what is asserted, a limit or a seed. The story still fails when the fix that it guards is taken out.

**Cost.** None to the product.
