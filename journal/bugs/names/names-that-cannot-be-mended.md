# Names that are wrongly one, and why they stay

The conclusion of this entry was wrong. See [fingerprints](../../fingerprints.md) and [who has a name](../../who-has-a-name.md).

**Found by** an independent tester (a model) of files, and in the manual. We first argued that none of the three had a cure, and built nothing. A second look mended part of two.
For each rest there are two histories with the same bytes and different right answers, and a test that is expected to fail. [Three others](unicode-forms-trunk-zeros-and-padded-customers.md) are mended.

## Accounts that differ only in clearing system, `Issr` or `SchmeNm`

The API promises that such an account is its agent, a colon and its `Othr/Id`. Files, JSON and flags name it so. Test: `Pacs008ReaderTest.accountsThatDifferOnlyInWhoNumberedThemAreTwo`.

**Tried.** With the qualifiers in the name, as in `111111111/USABA:44444444444`, that test passed. But 4 of the 22 sample messages no longer gave their documented accounts, so no flag or row from a file would meet them. The code was taken out.

**Two histories.** On a new cluster, `7:4711` is flagged as a mule. One payment to it comes with the `Issr` North, and then one with South. In the first history the mule banks at North, in the second at South.
The cluster sees the same bytes, so a rule that keeps the two apart approves a payment to the mule in one of them. That also holds if the first qualifier keeps the short name.
Only holding both is safe in both, and that is what one name does.

Refusing the second qualifier is no way out. `Issr` is free text, so in a third history with these bytes the two are one account, whose valid payments would be refused for good.
Any bank could bring that about for another's account, by naming it first.

## Equal payments in two messages with one `TxId` and one `CreDtTm`

The second was taken for a resend, and got `ACCP` unchecked, because `EndToEndId` was not stored.

**Fix.** A transaction whose id is a `TxId` is stored with six bytes of its `EndToEndId`'s digest. Where both have one and they differ, the second gets 409. `submit` sends it as `resend_key`.
Our wrong guess was that this needs a field in every stored transfer. It rides in the text of the payee's country, so no other transfer's bytes change.

**Test.** `Pacs008ReaderTest`: `equalPaymentsUnderOneIdInTwoMessagesAreNoResendsOfEachOther` and `theStoredFirstTellsAResendByItsEndToEndIdUnlessItCameWithNone`.

**Cost.** One SHA-256 and nine bytes for each such transfer. An earlier release that restored a newer backup would show the digest in `payee_country`.

**Two histories.** A bank sends a payment again under a new `MsgId`. Or it sends a second one, with the same `TxId`, `EndToEndId`, time, accounts and amount. The bytes are equal.
The first must get its row, as every resend whose fields agree. A 409 would report a saved payment as rejected, and advise another id, under which it would be saved twice. Test: `equalPaymentsThatDifferOnlyInTheirMessagesIdAreTwo`.

## A local number that was stored without its bank

`AAAAINBB:SB4709748453205` and `BBBBINBB:SB4709748453205` were both stored as the bare number, in the log, the facts and backups alike.

**Fix, for all that this release stores.** The look-up of [former names](../../../docs/earlier-releases.md#data-from-before-020) also joined such an id to a bare number that came after the upgrade, or in a restored cluster that never ran an earlier release.
The ledger now keeps the last position that an earlier release saved (`OldNamesEnd`), backups carry it, and the bare number is looked up as of there.
Once a retention has forgotten anything on an upgraded cluster, the look-up is as before: the account's newer transfers may be all that is left of it.

**Test.** `LedgerTest.itKnowsWhereAnEarlierReleaseLeftOff`, and `OldNamesIT.aBareNumberThatCameAfterTheUpgradeIsNoBanksAccount` on real nodes.

**Two histories.** One cluster was sent only the first id before its upgrade, and another only the second. They hold the same bytes, so any rule treats them alike.
For the account to keep its history and flags in both, both ids must lead to the bare number. Giving it to the first bank that comes, or refusing both, takes them from the true owner in one of the two.
Test: `FormerNamesTest.anotherBanksAccountIsNotTheOneThatWasStoredWithoutItsBank`.
