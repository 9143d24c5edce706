# A flag that a spreadsheet had rewritten landed on another account

**Found by** an independent tester (a model) of files. Flags on `="0012345"`, `'0012345` and `92397884.0` were saved with exit status 0, and the mules were approved.

**Cause.** Each is a valid id, and so another account.

**Fix.** `NameCells` refuses these forms in the name columns of a CSV file, with the cause. It does not mend them, since `92397884.0` may have lost leading zeros too.
The patterns are narrow, so that `O'BRIEN` and `4711.01` pass. A removal is exempt, so that a flag which went astray can be taken away.

**Test.** `NameCellsTest.aNameThatItsWriterChangedIsRefusedButCanBeTakenAway`.

**Cost.** An account that is really called `4711.0` can be named only in JSON.

**The fix refused ordinary ids.** An independent tester (a model) of these fixes found that `X-2026-06-13T10:15:19.000` and the device `ios:17.0:ABC` were refused, since every part between colons was tested.
Now a transfer's id and an identifier's value are tested whole, other names on both sides of their first colon, and a join by its cells. Test: `NameCellsTest.aTimeOrAVersionAfterAColonIsNoChangedNumber`.

**That let `BANK:001:92397884.0` pass**, as the next such tester found. An account or a customer is now tested in all its parts, and only an identifier keeps the rest whole. The first test has the case.
