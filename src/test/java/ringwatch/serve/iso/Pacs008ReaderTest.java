package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.serve.iso.Stored.asJson;
import static ringwatch.serve.iso.Stored.inFormat3;
import static ringwatch.serve.iso.Stored.stored;
import static ringwatch.serve.iso.Stored.withNoKey;

import java.io.ByteArrayInputStream;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.NumberingParser;
import ringwatch.base.input.Times;
import ringwatch.base.model.Match;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Transfer;

class Pacs008ReaderTest {
    static final EventParser PARSER = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);
    private static final String MESSAGE = document("M", transaction("T1", "12.50"));

    static List<Transfer> read(String xml) {
        return Messages.transfers(xml);
    }

    private static List<Transfer> readValid(String xml) {
        return transactions(xml).stream()
                .flatMap(row ->
                        PARSER
                                .transferWithAnyNames(row, "")
                                .map(it -> ((Transaction) row).identify(it, PARSER, ""))
                                .stream())
                .toList();
    }

    static List<Item> transactions(String xml) {
        var all = new ArrayList<Item>();
        Pacs008Reader.read(new ByteArrayInputStream(xml.getBytes(UTF_8)), PARSER, all::add);
        return all;
    }

    private static void assertRefused(String xml, String cause) {
        assertThatThrownBy(() -> read(xml)).isInstanceOf(BadInput.class).hasMessageContaining(cause);
    }

    @Test
    void everySpellingGivesTheSameTransfer() {
        var expected = new Transfer(
                Name.of("T1"),
                Name.of("DE89370400440532013000"),
                Name.of("BNPAFRPP:4711"),
                1250,
                Times.parse("2027-01-05T10:00:00Z", ZoneOffset.UTC),
                false,
                "FR");
        assertThat(read(MESSAGE))
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("fingerprint", "reading")
                .containsExactly(expected);
        assertThat(Messages.spellings(MESSAGE))
                .allSatisfy(xml -> assertThat(read(xml)).isEqualTo(read(MESSAGE)));
    }

    @Test
    void theIdIsTheUetrElseTheTransactionIdElseItsPlaceInTheMessage() {
        var withUetr = transaction("T1", "1").replace("</PmtId>", "<UETR>u-1</UETR></PmtId>");
        assertThat(read(document("M", withUetr, transaction("T2", "1"), transaction("", "1"))))
                .extracting(transfer -> transfer.id().toString())
                .containsExactly("u-1", "T2", "M:3");
    }

    @Test
    void aMarkForNoneIsNoBicNoIdAndNoAccount() {
        var noBic = MESSAGE.replace("BNPAFRPP", "NOTPROVIDED");
        var inIran = noBic.replace("</BICFI>", "</BICFI><PstlAdr><Ctry>IR</Ctry></PstlAdr><Othr><Id>77</Id></Othr>");

        assertThat(read(noBic.replace("4711", "DE29100000000000000088"))
                        .getFirst()
                        .payeeCountry())
                .isNull();
        assertThat(read(inIran).getFirst().payeeCountry()).isEqualTo("IR");
        assertThat(read(MESSAGE.replace("BNPAFRPP", "BANKOFIRAN")).getFirst().payeeCountry())
                .isNull();
        assertThat(read(MESSAGE.replace(">T1<", ">NOTPROVIDED<")).getFirst().id())
                .hasToString("M:1");
        assertRefused(noBic, "CdtrAgt");
        assertRefused(MESSAGE.replace("4711", "NOTPROVIDED"), "CdtrAcct");
    }

    @Test
    void aPayeeIsInTheCountryOfItsBranch() {
        var atBranch = MESSAGE.replace("</CdtrAgt>", "<BrnchId><PstlAdr><Ctry>MM</Ctry></PstlAdr></BrnchId></CdtrAgt>");
        var withNoBic = atBranch.replace("<BICFI>BNPAFRPP</BICFI>", "<ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId>");

        assertThat(List.of(atBranch, withNoBic))
                .map(xml -> read(xml).getFirst().payeeCountry())
                .containsOnly("MM");
        assertRefused(atBranch.replace(">MM<", ">#REF!<"), "payee_country");
    }

    @Test
    void noOtherTimeStandsInForABrokenOne() {
        assertRefused(MESSAGE.replace("<DbtrAcct>", "<AccptncDtTm>#VALUE!</AccptncDtTm><DbtrAcct>"), "time");
        assertRefused(MESSAGE.replace("2027-01-05T10:00:00Z", "[object Object]"), "time");
    }

    @Test
    void anAccountIsItsIbanWhereverThatStandsElseItsNumberAtItsAgent() {
        assertThat(List.of(
                        MESSAGE.replace("4711", "DE29100000000000000088"),
                        MESSAGE.replace("<Othr><Id>4711</Id></Othr>", "<IBAN>DE29-1000-0000-0000-0000-88</IBAN>"),
                        MESSAGE.replace("BNPAFRPP", "BNPAFRPPXXX"),
                        MESSAGE.replace("<BICFI>BNPAFRPP</BICFI>", "<Othr><Id>MOBILE7</Id></Othr>")))
                .map(xml -> read(xml).getFirst().payee().toString())
                .containsExactly("DE29100000000000000088", "DE29100000000000000088", "BNPAFRPP:4711", "MOBILE7:4711");
    }

    @Test
    void transactionsWithNoTimeOfTheirOwnFollowOneAnother() {
        long created = Times.parse("2027-01-05T10:00:00Z", ZoneOffset.UTC);
        var transfers = read(document("M", transaction("A", "1000"), transaction("B", "950"), transaction("C", "900")));
        var last = transfers.getLast();

        assertThat(transfers).map(Transfer::timeMicros).containsExactly(created, created + 1, created + 2);
        assertThat(withNoKey(new Transfer(last.id(), last.payer(), last.payee(), 90_000, created, false, "FR"))
                        .answers(last))
                .as("as 0.1.0 stored it")
                .isTrue();
    }

    @Test
    void onlyAResendWithAUetrAndNoTimeOfItsOwnMayComeInALaterMessage() {
        var withUetr = MESSAGE.replace("</PmtId>", "<UETR>u-1</UETR></PmtId>");
        var accepted = withUetr.replace("<DbtrAcct>", "<AccptncDtTm>2027-01-05T10:00:00Z</AccptncDtTm><DbtrAcct>");

        assertThat(List.of(withUetr, MESSAGE, accepted))
                .map(xml -> read(xml.replace("10:00:00", "10:00:30"))
                        .getFirst()
                        .repeats(read(xml).getFirst()))
                .containsExactly(true, false, false);
        assertThat(read(withUetr.replace("12.50", "13"))
                        .getFirst()
                        .repeats(read(withUetr).getFirst()))
                .isFalse();
    }

    @Test
    void theTimeOfAcceptanceComesBeforeThatOfTheMessage() {
        var accepted = MESSAGE.replace("<DbtrAcct>", "<AccptncDtTm>2027-01-04T09:00:00+01:00</AccptncDtTm><DbtrAcct>");
        assertThat(Times.format(read(accepted).getFirst().timeMicros())).startsWith("2027-01-04T08:00:00");
    }

    @Test
    void theEndOfADayIsTheStartOfTheNext() {
        var atMidnight = MESSAGE.replace("2027-01-05T10:00:00Z", "2026-12-31T24:00:00.000+01:00");
        assertThat(Times.format(read(atMidnight).getFirst().timeMicros())).isEqualTo("2026-12-31T23:00:00.000000Z");
        assertRefused(MESSAGE.replace("T10:00:00Z", "T24:00:00.001Z"), "time: ");
        assertRefused(MESSAGE.replace("01-05T10:00:00Z", "02-30T24:00:00Z"), "time: ");
    }

    @Test
    void whatIsMissingOrDoubtfulIsNamed() {
        assertRefused(MESSAGE.replace("DbtrAcct", "DbtrAgtAcct"), "payer: missing, expected DbtrAcct");
        assertRefused(MESSAGE.replace("CdtrAgt", "InstdAgt"), "payee: missing, expected CdtrAgt");
        assertRefused(MESSAGE.replace(" Ccy=\"EUR\"", ""), "currency: missing");
        assertRefused(MESSAGE.replace("<DbtrAcct>", "<IntrBkSttlmAmt>1</IntrBkSttlmAmt><DbtrAcct>"), "came twice");
        assertRefused(MESSAGE.replace("FIToFICstmrCdtTrf", "FICdtTrf"), "expected a pacs.008");
    }

    @Test
    void brokenDeepOrEntityLadenDocumentsAreRefused() {
        assertRefused("", "XML: ");
        assertRefused(MESSAGE.substring(0, MESSAGE.length() - 3), "XML: ");
        assertRefused("<a>".repeat(100_000), "Depth");
        assertRefused("<!DOCTYPE d [<!ENTITY e 'x'>]>" + MESSAGE.replace("T1", "&e;"), "DOCTYPE");
        assertRefused(MESSAGE.replace("T1", "T&e;"), "entity");
    }

    @Test
    void equalPaymentsUnderOneIdInAMessageAreNoResendsOfEachOther() {
        var plain = transaction("SHOP", "900");
        var accepted = plain.replace("<DbtrAcct>", "<AccptncDtTm>2027-01-05T10:00:00Z</AccptncDtTm><DbtrAcct>");
        var withUetr = plain.replace("</PmtId>", "<UETR>u-1</UETR></PmtId>");

        assertThat(List.of(
                        document("M", plain, plain),
                        document("M", accepted, accepted),
                        document("M", plain, plain).replace("CreDtTm", "Unread"),
                        document("M", withUetr, withUetr.replace("NOTPROVIDED", "INVOICE-2")),
                        document("M", withUetr, withUetr)))
                .map(Pacs008ReaderTest::read)
                .map(both -> both.getLast().repeats(both.getFirst()))
                .containsExactly(false, false, false, false, true);
    }

    @Test
    void equalPaymentsUnderOneIdInTwoMessagesAreNoResendsOfEachOther() {
        var payment = transaction("SHOP", "900");
        var first = read(document("M1", payment.replace("NOTPROVIDED", "INVOICE-1")));
        var second = read(document("M2", payment.replace("NOTPROVIDED", "INVOICE-2")));

        assertThat(second.getFirst().repeats(first.getFirst())).isFalse();
    }

    @Test
    void theStoredFirstTellsAResendByItsEndToEndId() {
        var invoice = read(MESSAGE.replace("NOTPROVIDED", "INVOICE-1")).getFirst();

        for (var first : List.of(stored(invoice), inFormat3(invoice, "INVOICE-1"))) {
            assertThat(first.transfer().payeeCountry()).isEqualTo("FR");
            assertThat(first.answers(invoice)).isTrue();
            assertThat(first.match(read(MESSAGE).getFirst())).isEqualTo(Match.OTHER);
            assertThat(first.answers(asJson(invoice).transfer())).isTrue();
        }
    }

    @Test
    void aTransferThatWasSavedWithNoKeyIsOnlyOnePaymentOfAMessage() {
        var plain = transaction("SHOP", "900");
        var accepted = plain.replace("<DbtrAcct>", "<AccptncDtTm>2027-01-05T10:00:00Z</AccptncDtTm><DbtrAcct>");
        var withUetr = plain.replace("</PmtId>", "<UETR>u-1</UETR></PmtId>");

        assertThat(List.of(
                        document("M", plain, plain),
                        document("M", accepted, accepted),
                        document("M", plain, plain).replace("CreDtTm", "Unread"),
                        document("M", plain, plain).replace("SHOP", "1.2E+15"),
                        document("M", plain, plain.replace("NOTPROVIDED", "INVOICE-2")),
                        document("M", withUetr, withUetr.replace("NOTPROVIDED", "INVOICE-2"))))
                .map(Pacs008ReaderTest::readValid)
                .allSatisfy(both -> assertThat(both)
                        .map(again -> withNoKey(both.getFirst()).answers(again))
                        .containsExactly(true, false));
        var repeated = read(document("M", withUetr, withUetr));
        assertThat(repeated).allMatch(again -> withNoKey(repeated.getFirst()).answers(again));
    }

    @Test
    void aPaymentThatWasSavedWithItsKeyIsAResendBehindItsLike() {
        var second = transaction("SHOP", "900").replace("NOTPROVIDED", "INVOICE-2");
        var saved = stored(read(document("M", second)).getFirst());

        assertThat(read(document("M", transaction("SHOP", "900"), second)))
                .map(again -> saved.answers(again))
                .containsExactly(false, true);
    }

    @Test
    void aTransferThatWasSavedWithNoKeyIsNotAnotherMessagesPayment() {
        var first = read(MESSAGE.replace("NOTPROVIDED", "INVOICE-1")).getFirst();
        var second = read(MESSAGE.replace("NOTPROVIDED", "INVOICE-2")).getFirst();

        assertThat(List.of(asJson(first), withNoKey(first))).allSatisfy(saved -> {
            assertThat(second.repeats(saved.transfer())).isFalse();
            assertThat(saved.match(second).unlessDoubtful(second, saved.transfer()))
                    .isEqualTo(Match.UNSURE);
        });
    }

    @Test
    void equalPaymentsThatDifferOnlyInTheirMessagesIdAreNotTakenForOne() {
        var onADate = MESSAGE.replace("<DbtrAcct>", "<AccptncDtTm>2027-01-05T00:00:00+01:00</AccptncDtTm><DbtrAcct>");

        assertThat(List.of(MESSAGE, MESSAGE.replace("NOTPROVIDED", "INVOICE-1"), onADate))
                .map(xml -> stored(read(xml).getFirst())
                        .match(read(xml.replace(">M<", ">M2<")).getFirst()))
                .containsOnly(Match.UNSURE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"09:59:59.999Z", "10:00:00.001Z"})
    void aMessageThatWasMadeAMillisecondApartHoldsAnotherPayment(String created) {
        var all = IntStream.range(0, 1001)
                .mapToObj(i -> transaction("T" + i, "5"))
                .toArray(String[]::new);
        var other = read(document("M", all[1000]).replace("10:00:00Z", created)).getFirst();

        assertThat(stored(read(document("M", all)).getLast()).match(other)).isEqualTo(Match.OTHER);
    }

    @Test
    void whatFormat3SavedIsInDoubtAtTheSamePlaceOfAMessageAMillisecondEarlier() {
        var saved = inFormat3(read(MESSAGE).getFirst(), "NOTPROVIDED");

        assertThat(saved.match(
                        read(MESSAGE.replace("10:00:00Z", "09:59:59.999Z")).getFirst()))
                .isEqualTo(Match.UNSURE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NONREF",
                "nonref",
                "/NONREF/",
                "NO REF",
                "NOT PROVIDED",
                "***",
                "NA",
                "0000000000",
                "XXXX",
                "00000000-0000-0000-0000-000000000000",
                "00000000-0000-4000-8000-000000000000",
                "ffffffff-ffff-ffff-ffff-ffffffffffff"
            })
    void aFillerIsNoId(String filler) {
        var withUetr = transaction("T2", "2").replace("</PmtId>", "<UETR>" + filler + "</UETR></PmtId>");

        assertThat(read(document("M", transaction(filler, "1"), withUetr, transaction("0", "3"))))
                .map(it -> it.id().toString())
                .containsExactly("M:1", "T2", "0");
    }

    @Test
    void whatFormat3SavedIsInDoubtAtAnyPlaceOfAMessageThatWasMadeJustBefore() {
        var saved = inFormat3(
                read(document("M", transaction("T0", "1"), transaction("T1", "5")))
                        .getLast(),
                "NOTPROVIDED");
        var alone = document("M", transaction("T1", "5"));

        assertThat(List.of("10:00:00Z", "09:59:59.999Z", "09:59:59.9995Z", "09:59:59.995123Z"))
                .map(created ->
                        saved.match(read(alone.replace("10:00:00Z", created)).getFirst()))
                .containsExactly(Match.PRESUMED, Match.UNSURE, Match.UNSURE, Match.UNSURE);
    }

    @Test
    void aUetrWhoseFirstHasNoKeyIsOnlyPresumedToBeThatPayment() {
        var again = read(MESSAGE.replace("</PmtId>", "<UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>"))
                .getFirst();

        assertThat(List.of(asJson(again), withNoKey(again)))
                .map(first -> first.match(again))
                .containsOnly(Match.PRESUMED);
    }

    @Test
    void aUetrHasNoLetterCase() {
        var small = MESSAGE.replace("</PmtId>", "<UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>");

        assertThat(stored(read(small).getFirst())
                        .match(read(small.replace("8a562c67", "8A562C67")).getFirst()))
                .isEqualTo(Match.SAME);
    }

    @Test
    void aTransactionThatSubmitRelaysIsReadAlike() {
        var odd = transaction("SHOP", "1").replace("4711</Id>", "4711</Id><Issr>Nörth</Issr>");
        var items = transactions(document("M", odd, odd, transaction("NONREF", "2"), odd.replace("4711", "<b/>")));
        var relayed = items.stream()
                .map(it -> (Item) Relayed.orItself(Relayed.fieldsOf(it)::get))
                .toList();

        assertThat(relayed.subList(0, 3))
                .map(Messages::transfer)
                .isEqualTo(items.stream().limit(3).map(Messages::transfer).toList());
        assertThatThrownBy(() -> Messages.transfer(relayed.getLast())).hasMessageContaining("got an element");
        assertThatThrownBy(() -> Relayed.orItself(_ -> "AAAA")).isInstanceOf(BadInput.class);
    }

    @Test
    void aSecondPaymentUnderOneUetrIsNoResendInAMessageOfItsOwnEither() {
        var first = MESSAGE.replace("</PmtId>", "<UETR>u-1</UETR></PmtId>").replace("NOTPROVIDED", "E1");
        var saved = stored(read(first).getFirst());

        assertThat(List.of(first.replace(">E1<", ">E2<"), first.replace(">M<", ">M2<")))
                .map(xml -> saved.answers(read(xml).getFirst()))
                .containsExactly(false, true);
    }

    @Test
    void anInvalidTransactionLeavesItsIdToTheNext() {
        var xml = document("M", transaction("SHOP", "0"), transaction("SHOP", "900"), transaction("SHOP", "900.00"));
        var saved = stored(readValid(xml).getFirst());

        assertThat(readValid(xml)).map(again -> saved.answers(again)).containsExactly(true, false);
        assertThat(saved.answers(read(document("M", transaction("SHOP", "900"))).getFirst()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"E1", "NOTPROVIDED"})
    void aSavedPaymentIsStillAResendOnceAnEarlierOneWithItsIdIsCorrected(String endToEnd) {
        var invalid = transaction("SHOP", "10.001").replace("NOTPROVIDED", endToEnd);
        var xml = document("M", invalid, transaction("SHOP", "20"));
        var saved = stored(readValid(xml).getFirst());

        assertThat(read(xml.replace("10.001", "10")))
                .map(again -> saved.answers(again))
                .containsExactly(false, true);
    }

    @Test
    void aSavedPaymentIsStillAResendBehindOneThatDiffersOnlyInItsOwnTime() {
        var timed = transaction("SHOP", "900")
                .replace("<DbtrAcct>", "<AccptncDtTm>2027-01-05T%s:00:00Z</AccptncDtTm><DbtrAcct>");
        var saved = stored(read(document("M", timed.formatted("11"))).getFirst());

        assertThat(read(document("M", timed.formatted("09"), timed.formatted("11"), timed.formatted("11"))))
                .map(again -> saved.answers(again))
                .containsExactly(false, true, false);
    }

    @Test
    void whicheverOfEqualPaymentsWasSavedOnlyItsOwnCopyIsAResend() {
        var payment = transaction("SHOP", "900");
        var all = read(document("M", payment, payment, payment));

        assertThat(all)
                .allSatisfy(saved -> assertThat(all)
                        .filteredOn(again -> stored(saved).answers(again))
                        .containsExactly(saved));
    }

    @Test
    void aTransactionMayBeSentAgainAtAnyPlaceButNotUnderALaterHeader() {
        var all = IntStream.range(0, 10_000)
                .mapToObj(i -> transaction("T" + i, "5"))
                .toArray(String[]::new);
        var firsts = read(document("M", all));
        var swapped = document("M", all[9999], all[0]);

        assertThat(read(swapped).getFirst().repeats(firsts.getLast())).isTrue();
        assertThat(read(swapped).getLast().repeats(firsts.getFirst())).isTrue();
        assertThat(read(swapped.replace("00:00Z", "00:00.000001Z")).getLast().repeats(firsts.getFirst()))
                .isFalse();
        assertThat(read(swapped.replace("10:00:00Z", "09:59:59.99Z")).getLast().repeats(firsts.getFirst()))
                .isFalse();
    }

    @Test
    void textOfAnyLengthThatIsNotReadDoesNoHarm() {
        var text = "x".repeat(3 << 20);
        var attached =
                "<SplmtryData><A>" + text + "</A><B><![CDATA[" + text + "]]></B><!--" + text + "--></SplmtryData>";

        assertThat(read("<Env><AppHdr><Sgntr>" + attached + "</Sgntr></AppHdr>"
                        + MESSAGE.replace("</CdtTrfTxInf>", attached + "</CdtTrfTxInf>") + "</Env>"))
                .isEqualTo(read(MESSAGE));
        assertThat(read(MESSAGE.replace("4711", " ".repeat(9000) + "4&#55;<!-- -->1<![CDATA[1]]>" + " ".repeat(9000))))
                .isEqualTo(read(MESSAGE));
    }

    @Test
    void aPartThatIsNoValueIsRefusedUnparsedAndSpoilsNoOtherTransaction() {
        var xml = document("M", transaction("T1", "1").replace("4711", "<b>4711</b>"), transaction("T2", "1"));

        assertThat(transactions(xml)).map(row -> row.get("id")).containsExactly("T1", "T2");
        assertRefused(xml, "CdtrAcct/Id/Othr/Id: got an element");
        assertRefused(MESSAGE.replace("00Z", "00." + "0".repeat(1000) + "Z"), "CreDtTm: got an element or over 256");
        assertRefused(
                IntStream.range(0, 3000).mapToObj(i -> "<n" + i + "/>").collect(Collectors.joining("", "<a>", "</a>")),
                "different names");
    }

    @Test
    void neitherAMarkForNoBicNorAClearingSystemWithoutACountryGivesOne() {
        var member = "<ClrSysMmbId><ClrSysId><Cd>TGT</Cd></ClrSysId><MmbId>7</MmbId></ClrSysMmbId>";
        var inIran =
                MESSAGE.replace("BNPAFRPP</BICFI>", "NOTAVAIL</BICFI>" + member + "<PstlAdr><Ctry>IR</Ctry></PstlAdr>");

        assertThat(read(inIran).getFirst().payee()).hasToString("7:4711");
        assertThat(read(inIran).getFirst().payeeCountry()).isEqualTo("IR");
        assertThat(read(MESSAGE.replace("<BICFI>BNPAFRPP</BICFI>", member))
                        .getFirst()
                        .payeeCountry())
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<MmbId>7</MmbId>|<ClrSysId><Cd>GBDSC</Cd></ClrSysId>|<ClrSysId><Cd>AUBSB</Cd></ClrSysId>",
                "<MmbId>7</MmbId>|<ClrSysId><Cd>GBDSC</Cd></ClrSysId>|<ClrSysId><Prtry>OURS</Prtry></ClrSysId>",
                "<Id>7</Id>|<Issr>North</Issr>|<Issr>South</Issr>",
                "<Id>7</Id>|<SchmeNm><Prtry>A</Prtry></SchmeNm>|<SchmeNm><Prtry>B</Prtry></SchmeNm>",
                "<Id>4711</Id>|<Issr>North</Issr>|<Issr>South</Issr>",
                "<Id>4711</Id>|<SchmeNm><Cd>BBAN</Cd></SchmeNm>|<SchmeNm><Cd>CUID</Cd></SchmeNm>"
            })
    void accountsThatDifferOnlyInWhoNumberedThemContradictEachOther(String placeAndBoth) {
        var words = placeAndBoth.split("\\|", -1);
        var agent = words[0].equals("<Id>7</Id>")
                ? "<Othr><Id>7</Id></Othr>"
                : "<ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId>";
        var xml = MESSAGE.replace("<BICFI>BNPAFRPP</BICFI>", agent);
        var first = numbering(xml.replace(words[0], words[0] + words[1]));

        assertThat(first.account()).hasToString("7:4711");
        assertThat(new NameHolder(List.of(first)).excludes(numbering(xml.replace(words[0], words[0] + words[2]))))
                .isTrue();
        assertThat(numbering(xml.replace(words[0], words[0] + words[1].replace("North", " NORTH"))))
                .isEqualTo(first);
    }

    @Test
    void anAdminsRowNamesAllOfATransactionsQualifiersOrABankAlone() {
        var agent = "<Othr><Id>7</Id><SchmeNm><Cd>BSB</Cd></SchmeNm><Issr>RBA</Issr></Othr>";
        var row = new HashMap<>(Map.of("account", "7:4711", "agent_issuer", "rba", "clearing_system", "BSB"));

        assertThat(NumberingParser.row(row::get).numbering())
                .isEqualTo(numbering(MESSAGE.replace("<BICFI>BNPAFRPP</BICFI>", agent)));
        row.put("bank", "7");
        assertThatThrownBy(() -> NumberingParser.row(row::get)).hasMessageContaining("bank alone");
    }

    @Test
    void anIbanNeedsNoQualifier() {
        var issued = MESSAGE.replace("4711</Id>", "DE29100000000000000088</Id><Issr>North</Issr>")
                .replace("</FinInstnId>", "</FinInstnId><BrnchId><Id>7</Id></BrnchId>");

        assertThat(read(issued).getFirst().asRead().numberings()).isEmpty();
    }

    private static Numbering numbering(String xml) {
        return read(xml).getFirst().asRead().numberings().getFirst();
    }
}
