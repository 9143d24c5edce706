# Marks for none still linked strangers

**Found by** an independent tester (a model) of files. Strangers got `near_mule` through `customer:BANK:\N` from a `--column` join, `N/A` padded to 35 characters, a no-break space,
the phones `(blank)` and `000-000-0000`, and German Excel's `#NV`. The BIC `NOTAVAIL` gave the country `VA`, and the clearing system `TGT` gave `TG`.

**Cause.** Marks were looked for too late, after the join or after a phone had lost its brackets, and only in 20 characters with plain spaces.

**Fix.** Each cell of a join is tested, and each side of a customer's colon. Padding of any kind goes first. A phone is tested before and after its punctuation goes.
A spreadsheet's error is known by its shape. Words such as `missing` or `unbekannt` count only for customers, banks and identifiers, since a stored account may have such an id.
Any `#` with letters was weighed as an error, and dropped for the same reason.

**Test.** `NamesTest`, `NameCellsTest`, and `Pacs008ReaderTest.neitherAMarkForNoBicNorAClearingSystemWithoutACountryGivesOne`.

**Cost.** Links that are stored stay until they are removed, so a removal now takes any identifier. A pacs.008 that was saved with the country `VA` or `TG` conflicts with its resend.

**The fix dropped two people.** An independent tester (a model) of these fixes found that the customers `Nat` and `Blank` were taken for none, and that a restore erased their links.
The list had pandas' `NaT` and the word `blank` in any letter case. They now count only as written. Test: `NameCellsTest.aPersonsNameIsNoMarkForNone`.
