# Real email addresses were taken for a mask and a filler

**Found by** an independent reviewer (a model) of the code, by reading.

**How it showed.** `alexxxx@gmail.com` and `noone@tcd.ie` were refused, so they linked their owners to nobody.

**Cause.** Four `x` after up to three letters were a mask, though Alex and Max end in one. And Noone is a surname.

**Fix.** Such a mask leaves two letters at most, and `noone` is no filler. An upgrade from before 0.2.0 still drops both, since copies must agree whichever release has upgraded each.

**Test.** `LabelsAndMasksTest.soDoesOneThatAnUpgradeDropsAlikeInEveryRelease`, which failed before.

**Cost.** Strangers whose addresses a bank masks or fills in just this way are now linked.

**Not found.** An import was said to have refused 5 of 63,067 generated identifiers. The rules refused none of the 740,994 that `generate --scale 0.005` made.

**Still open.** `+965 2222 2222` is refused, since it has the form of the filler `+91 99999 99999`. A test of it is expected to fail.
