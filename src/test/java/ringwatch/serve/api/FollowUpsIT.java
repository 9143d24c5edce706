package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Fingerprint;
import ringwatch.serve.iso.Messages;

/** What banks tell of their payments afterwards, on real nodes of which one is dead. */
class FollowUpsIT extends ConsoleStory {
    private static final String UETR = "8a562c67-ca16-48ba-b074-65581be6f011";

    private static Caller north;
    private static Caller south;

    @BeforeAll
    static void loseANode() throws InterruptedException {
        north = admin.as("bank", "north");
        south = admin.as("bank", "south");
        cluster.kill(4);
        north.submit(transfer("first")).ok();
    }

    @Test
    void returnsAddUpToTheAmountAndEachCountsOnce() {
        north.submit(transfer("j1", "A", "B", "100")).ok();
        var path = "/v1/transfers/j1/outcome";
        var part = "{'outcome':'returned','id':'R1','amount':30,'reason':'AC04'}";

        north.post(path, "{'outcome':'settled'}").ok();
        north.post(path, "{'outcome':'rejected'}").isProblem(409, "settled");
        assertThat(north.post(path, part).ok()).isEqualTo(north.post(path, part).ok());
        north.post(path, part.replace("30", "31")).isProblem(409, "another amount");
        north.post(path, "{'outcome':'returned','id':'R2','amount':'70.01'}").isProblem(409, "exceed");
        for (var odd : List.of(
                "'amount':1,'ccy':'JPY'",
                "'amount':1,'unit':'cents'",
                "'amount':1,'status':'cancelled'",
                "'Amount':1",
                "'returned_amount':1")) {
            assertThat(north.post(path, "{'outcome':'returned','id':'R3'," + odd + "}")
                            .status())
                    .as(odd)
                    .isEqualTo(400);
        }
        north.post(path, "{'outcome':'returned'}").isProblem(400, "id");
        south.post(path, "{'outcome':'returned','id':'R2'}").isProblem(404, "none matches");
        south.post("/v1/transfers/north:j1/outcome", "{'outcome':'returned','id':'R2'}")
                .isProblem(404, "none matches");
        ana.post("/v1/transfers/north:j1/outcome", "{'outcome':'settled'}").isProblem(403, "analyst");
        admin.post("/v1/transfers/north:j1/outcome", "{'outcome':'returned','id':'R2','amount':70}")
                .ok();

        var shown = north.get("/v1/transfers/j1").ok();
        assertThat(shown.get("outcome").asString() + " " + shown.get("returned").asString())
                .isEqualTo("returned 100.00");
        assertThat(shown.toString()).doesNotContain("admin");
        assertThat(north.get("/v1/transfers/j1?format=xml").body()).contains("<TxSts>ACSC</TxSts>", "returned");
        browser.enter("[type=search]", "north:j1");
        browser.sees("Returned 30.00 (AC04), said north");
    }

    @Test
    void aFileIsAnsweredByLine(@TempDir Path scratch) throws Exception {
        north.submitLines(transfer("n1"), transfer("n2")).lines();
        var file = Files.writeString(scratch.resolve("outcomes.ndjson"), Caller.quoted("""
                {'transfer':'north:n1','outcome':'rejected'}
                {'transfer':'north:n1','outcome':'settled'}
                {'transfer':'n2','outcome':'settled'}
                {'transfer':'north:n2','outcome':'paid'}
                {'transfer':'north:n1','outcome':'rejected'}"""));

        var result = cluster.run("outcomes", file);

        assertThat(result.status()).isEqualTo(1);
        assertThat(result.jsonLines()).map(line -> line.get("status").asInt()).containsExactly(200, 409, 404, 400, 200);
        assertThat(result.jsonLines().getLast()).isEqualTo(result.jsonLines().getFirst());
    }

    @Test
    void aByteThatIsNoUtf8CostsOnlyItsLine(@TempDir Path scratch) throws Exception {
        north.submitLines(transfer("b1"), transfer("b2")).lines();
        var file = Files.writeString(scratch.resolve("latin.ndjson"), Caller.quoted("""
                {'transfer':'north:b1','outcome':'rejected','reason':'gel\u00f6scht'}
                {'transfer':'north:b2','outcome':'settled'}"""), ISO_8859_1);

        assertThat(cluster.run("outcomes", file).jsonLines())
                .map(line -> line.get("status").asInt())
                .containsExactly(400, 200);
    }

    @Test
    void anOutcomeThatIsYetToHappenIsNotBooked() {
        north.submit(transfer("soon")).ok();
        var path = "/v1/transfers/soon/outcome";

        for (var outcome : List.of("'settled'", "'rejected'", "'returned','id':'R','amount':1")) {
            for (var state : List.of("'status':'pending'", "'our_status':'requested'", "'is_pending':true")) {
                north.post(path, "{'outcome':" + outcome + "," + state + "}").isProblem(400, state.split("'", -1)[1]);
            }
        }
        north.post(path, "{'outcome':'returned','id':'R','amount':1,'is_settled':false}")
                .isProblem(400, "is_settled");
        north.post(path, "{'outcome':'rejected','reason':'declined','metadata':{'vop_status':'failed'}}")
                .ok();
    }

    @Test
    void theHubGuessesNoMatch() {
        north.submitLines(
                        transfer("x1", "A", "B", "10"), transfer("x2", "A", "B", "10"), transfer(UETR, "A", "B", "10"))
                .lines();
        south.submit(transfer("x1", "C", "D", "20")).ok();
        var amount = "<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>%s</IntrBkSttlmAmt></OrgnlTxRef>";
        var payer = "</IntrBkSttlmAmt><DbtrAcct><Id><Othr><Id>c</Id></Othr></Id></DbtrAcct>";
        var otherUetr = "<OrgnlUETR>" + UETR.replace('8', '9') + "</OrgnlUETR>";

        var lines = send(
                admin,
                report(
                        status("x1", "RJCT", ""),
                        status("x1", "RJCT", amount.formatted(30)),
                        status("x2", "RJCT", otherUetr),
                        status("x2", "RJCT", "<OrgnlUETR>" + UETR + "</OrgnlUETR>"),
                        status(
                                "x2",
                                "RJCT",
                                "<OrgnlGrpInf><OrgnlMsgId>R</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>"),
                        status("x2", "RJCT", amount.formatted("ten")),
                        status("north:x2", "ACSP", ""),
                        status("north:x2", "", ""),
                        status("x1", "RJCT", amount.formatted(20).replace("</IntrBkSttlmAmt>", payer)),
                        status("", "ACSC", "<OrgnlUETR>" + UETR.toUpperCase(Locale.ROOT) + "</OrgnlUETR>")));

        assertThat(lines.statuses()).containsExactly(409, 404, 404, 409, 404, 400, 200, 200, 200, 200);
        assertThat(Stream.of("north:x1", "north:x2", "south:x1", "north:" + UETR)
                        .map(id -> ana.get("/v1/transfers/" + id)
                                .ok()
                                .path("outcome")
                                .asString("")))
                .containsExactly("", "", "rejected", "settled");
    }

    @Test
    void anotherPaymentWithTheSameTxIdIsNotTakenForTheOneThatIsMeant() {
        south.submitXml(Messages.document("MS", Messages.transaction("0001", "900")), Reply.XML);
        var inMessage = "<OrgnlGrpInf><OrgnlMsgId>%s</OrgnlMsgId></OrgnlGrpInf>";
        var equalAmount = "<OrgnlUETR>" + UETR.replace('8', '7')
                + "</OrgnlUETR><OrgnlIntrBkSttlmAmt Ccy='EUR'>900</OrgnlIntrBkSttlmAmt>";

        var lines = send(
                admin,
                report(
                        status("0001", "RJCT", ""),
                        status("0001", "RJCT", inMessage.formatted("MN")),
                        status("0001", "RJCT", inMessage.formatted("MS") + "<OrgnlEndToEndId>other</OrgnlEndToEndId>"),
                        status("0001", "ACSC", inMessage.formatted("MS"))));

        assertThat(lines.statuses()).containsExactly(404, 404, 404, 200);
        assertThat(send(admin, "<FIToFIPmtStsRpt>" + status("0001", "ACSC", equalAmount) + "</FIToFIPmtStsRpt>")
                        .statuses())
                .containsExactly(404);
    }

    @Test
    void theHubNeedsMoreThanATxIdWhereNoMessagesIdIsKept() {
        south.submit(transfer("0002", "C", "D", "50")).ok();
        var accepted = "<AccptncDtTm>2027-01-05T09:59:00Z</AccptncDtTm><DbtrAcct>";
        south.submitXml(
                Messages.document(
                        "MT",
                        Messages.transaction("0003", "50")
                                .replace("<DbtrAcct>", accepted)
                                .replace("NOTPROVIDED", "0003"),
                        Messages.transaction("0004", "50")
                                .replace("<DbtrAcct>", accepted)
                                .replace("NOTPROVIDED", "INV-4")),
                Reply.XML);
        var amount = "<OrgnlIntrBkSttlmAmt Ccy='EUR'>50</OrgnlIntrBkSttlmAmt>";
        var payer = "<OrgnlTxRef><DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct></OrgnlTxRef>";

        var lines = send(
                admin,
                report(
                        status("0002", "RJCT", ""),
                        status("0002", "RJCT", amount),
                        status("0002", "RJCT", amount + payer.formatted("DE89370400440532013000")),
                        status("0003", "RJCT", ""),
                        status("0003", "RJCT", amount + "<OrgnlEndToEndId>0003</OrgnlEndToEndId>"),
                        status("0003", "ACSC", amount + payer.formatted("DE89370400440532013000")),
                        status("0004", "ACSC", "<OrgnlEndToEndId>INV-4</OrgnlEndToEndId>")));

        assertThat(lines.statuses()).containsExactly(404, 404, 404, 404, 404, 200, 200);
        assertThat(send(south, report(status("0002", "ACSC", ""))).statuses()).containsExactly(200);
    }

    @Test
    void aTxIdThatItsBankUsedTwiceIsNotGuessedAt() {
        south.submitXml(Messages.document("MU", underUetr(1, "twice", "60"), underUetr(2, "once", "60")), Reply.XML);
        south.submitLines(transfer("twice", "C", "D", "70"), transfer("often", "C", "D", "70"))
                .lines();
        var many = IntStream.range(10, 30).mapToObj(i -> underUetr(i, "often", i < 29 ? "60" : "70"));
        south.submitXml(Messages.document("MV", many.toArray(String[]::new)), Reply.XML);
        var amount = "<OrgnlIntrBkSttlmAmt Ccy='EUR'>%s</OrgnlIntrBkSttlmAmt>";

        var lines = send(
                south,
                report(
                        status("twice", "RJCT", ""),
                        status("often", "RJCT", amount.formatted(70)),
                        status("twice", "RJCT", amount.formatted(60)),
                        status("twice", "ACSC", amount.formatted(70)),
                        status("once", "ACSC", "")));

        assertThat(lines.statuses()).containsExactly(409, 409, 200, 200, 200);
        assertThat(Stream.of(uetr(1), "twice", uetr(2), "often")
                        .map(id -> south.get("/v1/transfers/" + id)
                                .ok()
                                .path("outcome")
                                .asString("")))
                .containsExactly("rejected", "settled", "settled", "");
    }

    @Test
    void rejectingARefusedPaymentByItsTxIdSparesTheOneThatHasItsUetr() {
        south.submitXml(Messages.document("MW", underUetr(40, "saved", "60")), Reply.XML);
        assertThat(south.submitXml(Messages.document("MX", underUetr(40, "refused", "61")), Reply.NDJSON)
                        .statuses())
                .containsExactly(409);
        south.submitXml(Messages.document("MY", underUetr(40, "resent", "60")), Reply.XML);
        var evidence = """
                <OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>60</IntrBkSttlmAmt>
                <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct></OrgnlTxRef>""";

        assertThat(send(south, report(status("refused", "RJCT", ""), status("resent", "ACSC", evidence)))
                        .statuses())
                .containsExactly(404, 200);
    }

    @Test
    void aTxIdFindsNoPaymentOfAnotherBankThatHasTheSameDigest() {
        assertThat(Fingerprint.digest("north:N16276032")).isEqualTo(Fingerprint.digest("south:S633412"));
        var rejection = report(status("S633412", "RJCT", ""));

        north.submitXml(Messages.document("MD", underUetr(41, "N16276032", "60")), Reply.XML);
        assertThat(send(south, rejection).statuses()).containsExactly(404);

        south.submitXml(Messages.document("MD", underUetr(42, "S633412", "60")), Reply.XML);
        assertThat(send(south, rejection).statuses()).containsExactly(200);
        assertThat(north.get("/v1/transfers/" + uetr(41)).ok().has("outcome")).isFalse();
    }

    @Test
    void aTxIdFindsNoPaymentOfItsOwnBankThatHasTheSameShortDigest() {
        assertThat(Fingerprint.digest("south:S10785009")).isEqualTo(Fingerprint.digest("south:S17664479"));
        south.submitXml(Messages.document("ME", underUetr(43, "S10785009", "60")), Reply.XML);

        assertThat(send(south, report(status("S17664479", "RJCT", ""), status("S10785009", "ACSC", "")))
                        .statuses())
                .containsExactly(404, 200);
    }

    @Test
    void aUetrFindsATransferThatJsonSavedInMixedCaseAndATxIdDoesNot() {
        var mixed = "AbCdEfAb" + UETR.substring(8);
        north.submit(transfer(mixed)).ok();
        var message = report(
                status(mixed.toUpperCase(Locale.ROOT), "RJCT", ""),
                status("", "ACSC", "<OrgnlUETR>" + mixed.toLowerCase(Locale.ROOT) + "</OrgnlUETR>"));

        assertThat(send(north, message).statuses()).containsExactly(404, 200);
        assertThat(send(admin, message).statuses()).containsExactly(404, 200);
        assertThat(north.get("/v1/transfers/" + mixed).ok().get("outcome").asString())
                .isEqualTo("settled");
    }

    @Test
    void aNodesOwnRefusalCancelsNothingAndChargesMakeAReturnWhole() {
        north.submitXml(Messages.document("M1", Messages.transaction("p1", "100")), Reply.XML);
        var conflict = north.submitXml(Messages.document("M1", Messages.transaction("p1", "7")), Reply.XML)
                .body();
        var afterRecall = """
                <PmtRtr><GrpHdr><MsgId>R</MsgId></GrpHdr><TxInf><OrgnlTxId>p1</OrgnlTxId>
                <RtrdIntrBkSttlmAmt Ccy='EUR'>95</RtrdIntrBkSttlmAmt><ChrgsInf><Amt Ccy='EUR'>3</Amt></ChrgsInf>
                <ChrgsInf><Amt Ccy='EUR'>2</Amt></ChrgsInf></TxInf></PmtRtr>""";

        assertThat(conflict).contains("RJCT");
        assertThat(send(north, conflict).lines().getFirst().has("ignored")).isTrue();
        assertThat(send(north, afterRecall.replaceFirst("EUR", "USD")).statuses())
                .containsExactly(400);
        assertThat(send(north, afterRecall).lines())
                .isEqualTo(send(north, afterRecall).lines());
        assertThat(north.get("/v1/transfers/p1").ok().get("returned").asString())
                .isEqualTo("100.00");
        send(north, Messages.document("M1", Messages.transaction("p1", "100"))).isProblem(400, "pacs.004");
    }

    @Test
    void anyStatedFactThatDiffersRulesAMatchOut() {
        north.submitXml(
                Messages.document("M", underUetr(50, "sent", "5"), Messages.transaction("stall", "5")), Reply.XML);
        var payer = "<OrgnlTxRef><DbtrAcct><Id>%s</Id></DbtrAcct></OrgnlTxRef>";
        var payee = """
                <OrgnlTxRef><CdtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></CdtrAgt>
                <CdtrAcct><Id><Othr><Id>%s</Id></Othr></Id></CdtrAcct></OrgnlTxRef>""";

        var wrong = send(
                north,
                report(
                        status("stall", "RJCT", payer.formatted("<IBAN>GB82WEST12345698765432</IBAN>")),
                        status("stall", "RJCT", payer.formatted("<Othr><Id>815</Id></Othr>")),
                        status("stall", "RJCT", payee.formatted("BNPAFRPP", "4712")),
                        status("stall", "RJCT", payee.formatted("DEUTDEFF", "4711")),
                        status("sent", "RJCT", ofUetr(50) + payer.formatted("<IBAN>GB82WEST12345698765432</IBAN>")),
                        status("second", "RJCT", ofUetr(50))));
        var right = send(
                north,
                report(
                        status("stall", "RJCT", payee.formatted("BNPAFRPPXXX", "47 11")),
                        status(
                                "sent",
                                "RJCT",
                                ofUetr(50) + payer.formatted("<IBAN>de89 3704 0044 0532 0130 00</IBAN>"))));

        assertThat(wrong.statuses()).containsExactly(404, 404, 404, 404, 404, 404);
        assertThat(wrong.body()).contains("another payer", "another payee", "another TxId");
        assertThat(right.statuses()).containsExactly(200, 200);
        north.post("/v1/transfers/stall/outcome", "{'outcome':'rejected','payer':'BOB'}")
                .isProblem(404, "another payer");
    }

    @Test
    void aRejectionThatMayBeOfACopyUndoesNothing() {
        north.submitXml(Messages.document("M", underUetr(51, "copied", "5")), Reply.XML);
        var path = "/v1/transfers/" + uetr(51) + "/outcome";

        assertThat(send(
                                north,
                                report(
                                        status("copied", "RJCT", because("Cd", "AM05")),
                                        status("copied", "RJCT", because("Cd", "NARR") + because("Cd", "DUPL"))))
                        .statuses())
                .containsExactly(409, 409);
        north.post(path, "{'outcome':'rejected','reason':'AM05'}").isProblem(409, "only a copy");
        north.post(path, "{'outcome':'rejected'}").ok();
    }

    @Test
    void norDoesAReturnOfOneOrAReasonInOtherWords() {
        north.submit(transfer("twice", "A", "B", "5")).ok();
        var path = "/v1/transfers/twice/outcome";

        assertThat(send(north, """
                <PmtRtr><TxInf><RtrId>R</RtrId><OrgnlTxId>twice</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy='EUR'>5</RtrdIntrBkSttlmAmt>
                <RtrRsnInf><Rsn><Cd>NARR</Cd></Rsn></RtrRsnInf><RtrRsnInf><Rsn><Cd>AM05</Cd></Rsn></RtrRsnInf>
                </TxInf></PmtRtr>""").statuses()).containsExactly(409);
        for (var reason : List.of("possible_duplicate", "AM05 sent twice", "conflict")) {
            north.post(path, "{'outcome':'rejected','reason':'" + reason + "'}").isProblem(409, "only a copy");
        }
    }

    @Test
    void whatLeavesNoDoubtIsTaken() {
        north.submit(transfer("plain", "PSP:17:4711", "B", "5")).ok();
        var payer = "<OrgnlGrpInf><OrgnlMsgId>INNER</OrgnlMsgId></OrgnlGrpInf>"
                + "<OrgnlTxRef><DbtrAcct><Id><Othr><Id>4711</Id></Othr></Id></DbtrAcct></OrgnlTxRef>";

        assertThat(send(north, report(status("plain", "ACSC", payer)).replace("<GrpSts>PART</GrpSts>", ""))
                        .statuses())
                .containsExactly(200);
        north.post("/v1/transfers/plain/outcome", "{'outcome':'returned','id':'R','currency':'EUR','amount':null}")
                .ok();
    }

    @Test
    void aRejectionThatMayBeOfAReturnUndoesNothing() {
        north.submitXml(Messages.document("M", underUetr(52, "kept", "5")), Reply.XML);
        var ofKind =
                ofUetr(52) + "<OrgnlGrpInf><OrgnlMsgId>R</OrgnlMsgId><OrgnlMsgNmId>%s</OrgnlMsgNmId></OrgnlGrpInf>";

        assertThat(send(
                                north,
                                report(
                                        status("kept", "RJCT", ofKind.formatted("UNKNOWN")),
                                        status("kept", "RJCT", ofKind.formatted("MT103 RETN")),
                                        status("kept", "RJCT", ofKind.formatted("MT103"))))
                        .statuses())
                .as("the last line is that of the report's own group, to which none belongs")
                .containsExactly(404, 404, 200, 404);
    }

    @Test
    void anotherSystemsRejectionIsNotTakenForANodesOwnRefusal() {
        north.submit(transfer("foreign")).ok();

        assertThat(send(north, report(status("foreign", "RJCT", because("Prtry", "invalid"))))
                        .statuses())
                .containsExactly(400);
    }

    @Test
    void aReturnWithNoIdCountsOnceInWhateverMessage() {
        north.submit(transfer("half", "A", "B", "100")).ok();
        var half = """
                <PmtRtr><GrpHdr><MsgId>%s</MsgId></GrpHdr><TxInf><OrgnlTxId>half</OrgnlTxId>
                <RtrdIntrBkSttlmAmt Ccy='EUR'>%d</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>""";

        assertThat(Stream.of(
                                half.formatted("R1", 50),
                                half.formatted("R1", 50),
                                half.formatted("R2", 50),
                                half.formatted("R3", 7))
                        .flatMap(xml -> send(north, xml).statuses().stream()))
                .containsExactly(200, 200, 409, 200);
        assertThat(north.get("/v1/transfers/half").ok().get("returned").asString())
                .isEqualTo("57.00");
    }

    @Test
    void aPartUnderAnyOtherNameIsNotBookedAsTheWhole() {
        north.submit(transfer("part", "A", "B", "100")).ok();
        var path = "/v1/transfers/part/outcome";

        for (var odd : List.of("'betrag':'30.00'", "'return':{'amount':30}", "'partial':true")) {
            north.post(path, "{'outcome':'returned','id':'R'," + odd + "}").isProblem(400, "unknown field");
        }
        for (var part : List.of("'30,00 EUR'", "{'value':30}", "[30]", "3000")) {
            north.post(path, "{'outcome':'returned','id':'R','amount':100,'refund':" + part + "}")
                    .isProblem(400, "refund: unknown field");
        }
        north.post(path, "{'outcome':'returned','id':'R','amount':30,'metadata':'call of 2027-01-05'}")
                .ok();
    }

    @Test
    void metadataRefusesNoReturn() {
        var extras = "'metadata':{'reference':'INV2027','fee':1,'original':{'amount':100},'exponent':2}";
        var returns = List.of("'amount':'30.00'," + extras, "'amount':'100.00'," + extras, extras);

        for (int i = 0; i < returns.size(); i++) {
            north.submit(transfer("sound" + i, "A", "B", "100")).ok();
            north.post("/v1/transfers/sound" + i + "/outcome", "{'outcome':'returned','id':'R'," + returns.get(i) + "}")
                    .ok();
        }
    }

    @Test
    void aSchemesOwnCodeMayBeExplainedAsADuplicate() {
        admin.overwrite("/v1/rules", "{'duplicate_codes':[]}").ok();
        north.submit(transfer("coded")).ok();
        var reason = "<StsRsnInf><Rsn><Prtry>E004</Prtry></Rsn><AddtlInf>%s</AddtlInf></StsRsnInf>";

        var lines = send(
                north,
                report(
                        status("coded", "RJCT", reason.formatted("Duplicate message")),
                        status("coded", "RJCT", reason.formatted("Account closed. ".repeat(20)))));

        assertThat(lines.statuses()).containsExactly(409, 200);
    }

    @Test
    void anExplanationMeansADuplicateOnlyByAWordOfItsOwn() {
        north.submit(transfer("worded")).ok();
        var reason = "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>%s</AddtlInf></StsRsnInf>";
        var message = report(status("worded", "RJCT", reason));

        for (var text : List.of("/AM05/", "Dupl. payment", "see DU03", "Zahlungsduplikat", "ordre duplique")) {
            assertThat(send(north, message.formatted(text)).statuses()).as(text).containsExactly(409);
        }
        var names = "Mme Duplessis, branch ROTTERDAM05, our ref EDU0317 or RF0123";
        assertThat(send(north, message.formatted(names)).statuses()).containsExactly(200);
    }

    @Test
    void anAcknowledgedUetrIsFoundThoughJsonSavedItInAnotherLetterCase() {
        var stored = List.of(uetr(71).toUpperCase(Locale.ROOT), uetr(72).replace('c', 'C'), uetr(73));
        var written = List.of(uetr(71), uetr(72), uetr(73).toUpperCase(Locale.ROOT));

        for (int i = 0; i < stored.size(); i++) {
            sendAsJsonAndThenUnderUetr(stored.get(i), written.get(i));
            var path = "/v1/transfers/" + written.get(i);

            north.get(path).ok();
            north.post(path + "/outcome", "{'outcome':'rejected'}").ok();
            south.get(path).isProblem(404, "no transfer");
            north.post("/v1/transfers/" + stored.get(i) + "/outcome", "{'outcome':'settled'}")
                    .isProblem(409, "rejected");
        }
    }

    @Test
    void aUuidThatNeverCameAsAUetrIsInDoubtInAnotherLetterCase() {
        var stored = uetr(74).toUpperCase(Locale.ROOT);
        north.submit(transfer(stored)).ok();
        var path = "/v1/transfers/" + uetr(74);

        north.get(path).isProblem(409, stored);
        north.post(path + "/outcome", "{'outcome':'rejected'}").isProblem(409, stored);
        north.post(path + "/report", "{'why':'a scam'}").isProblem(409, stored);
        admin.get("/v1/transfers/north:" + uetr(74) + "/file").isProblem(409, stored);
    }

    @Test
    void aPaymentWithNoIdOfItsOwnIsFoundByItsMessageItsEndToEndIdAndItsAmount() {
        var payments = Stream.of("rent", "twice", "twice")
                .map(it -> Messages.transaction("", "5").replace("NOTPROVIDED", it))
                .toArray(String[]::new);
        var rejection = report(
                        status(
                                "",
                                "RJCT",
                                "<OrgnlEndToEndId>%s</OrgnlEndToEndId><OrgnlIntrBkSttlmAmt Ccy=\"EUR\">%s</OrgnlIntrBkSttlmAmt>"))
                .replace(">M<", ">%s<");
        north.submitXml(Messages.document("N1", payments), Reply.XML);
        north.submitXml(Messages.document("N2", payments), Reply.XML);
        admin.submitXml(Messages.document("H", payments), Reply.XML);

        assertThat(send(north, rejection.formatted("N1", "rent", 6)).statuses()).containsExactly(404);
        assertThat(send(north, rejection.formatted("N3", "rent", 5)).statuses()).containsExactly(404);
        assertThat(send(south, rejection.formatted("N1", "rent", 5)).statuses()).containsExactly(404);
        assertThat(send(north, rejection.formatted("N1", "twice", 5)).statuses())
                .containsExactly(409);
        assertThat(send(north, rejection.formatted("N1", "rent", 5)).statuses()).containsExactly(200);
        assertThat(send(admin, rejection.formatted("N2", "rent", 5)).statuses()).containsExactly(200);
        assertThat(send(admin, rejection.formatted("H", "rent", 5)).statuses()).containsExactly(200);
        for (var id : List.of("north:N1:1", "north:N2:1", "H:1")) {
            assertThat(admin.get("/v1/transfers/" + id).body()).contains("rejected");
        }
    }

    @Test
    void aLineThatWaitsForAnUndoingHoldsUpNoOtherTransfersLine() {
        var lines = new ArrayList<String>();
        for (var id : List.of("pair1", "pair2", "pair3")) {
            north.submit(transfer(id)).ok();
            lines.add("{'transfer':'%s','outcome':'returned','id':'R'}".formatted(id));
            lines.add("{'transfer':'%s','outcome':'settled'}".formatted(id));
        }

        var got = north.post("/v1/outcomes", Reply.NDJSON, Caller.quoted(String.join("\n", lines)))
                .lines();

        assertThat(got)
                .map(it -> it.required("transfer").asString())
                .containsExactly("pair1", "pair1", "pair2", "pair2", "pair3", "pair3");
        assertThat(Stream.of(0, 2, 4, 1, 3, 5)
                        .map(line -> got.get(line).required("position").asLong()))
                .isSorted();
    }

    @Test
    void aListOfFraudGoesOnPastAUuidInAnotherLetterCase(@TempDir Path scratch) throws Exception {
        north.submit(transfer(uetr(76))).ok();
        var file = Files.write(
                scratch.resolve("fraud.csv"),
                List.of("id", "north:" + uetr(76), "north:" + uetr(76).toUpperCase(Locale.ROOT)));

        assertThat(cluster.run("backtest", "--policy", "strict", "--fraud", file)
                        .err())
                .contains("fraud.csv:3: no saved transfer");
    }

    @Test
    void everyPathOfATransferTakesItsUetrInCapitals() {
        north.submitXml(Messages.document("M", underUetr(75, "paths", "5")), Reply.XML);
        var path = "/v1/transfers/north:" + uetr(75).toUpperCase(Locale.ROOT);

        for (var page : List.of("/file", "/trace", "/alerts")) {
            admin.get(path + page).ok();
        }
        admin.post(path + "/actions", "{'action':'note','why':'called the payer'}")
                .ok();
        admin.post(path + "/case", "{'kind':'ring','why':'a hunch'}").isProblem(404, "no alert");
    }

    private static void sendAsJsonAndThenUnderUetr(String id, String uetr) {
        var json =
                "{'id':'%s','payer':'DE89370400440532013000','payee':'BNPAFRPP:4711','amount':5,'payee_country':'FR','time':'2027-01-05T10:00:00Z'}"
                        .formatted(id);
        north.post("/v1/transfers", json).ok();
        var again = Messages.transaction("again", "5").replace("</TxId>", "</TxId><UETR>" + uetr + "</UETR>");
        assertThat(north.post("/v1/transfers", Reply.XML, Messages.document("M", again))
                        .statuses())
                .containsExactly(200);
    }

    @Test
    void aMessageOfUnknownKindIsTakenWhereItsKindCannotMatter() {
        north.submitXml(
                Messages.document("M", Messages.transaction("vague1", "5"), underUetr(53, "vague2", "5")), Reply.XML);

        var report = report(status("vague1", "RJCT", ""), status("vague2", "ACSC", ofUetr(53)));

        assertThat(send(north, report.replace("pacs.008.001.08", "UNKNOWN")).statuses())
                .containsExactly(200, 200);
    }

    @Test
    void eachGroupAndEachOtherMessageGetsALine() {
        north.submit(transfer("listed")).ok();
        var group =
                "<OrgnlGrpInfAndSts><OrgnlMsgId>%s</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId><GrpSts>%s</GrpSts></OrgnlGrpInfAndSts>";
        var mixed = "<FIToFIPmtStsRpt>" + group.formatted("M1", "ACSC") + group.formatted("M2", "RJCT")
                + "%s</FIToFIPmtStsRpt>";
        var ofFirst = status("listed", "", "<OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId></OrgnlGrpInf>");
        var ofEither = status("listed", "", "");
        var others = "<pacs.004.001.01><GrpHdr/><TxInf/></pacs.004.001.01><CstmrPmtStsRpt><GrpHdr/></CstmrPmtStsRpt>";

        assertThat(send(north, mixed.formatted(ofFirst)).statuses()).containsExactly(200, 404);
        assertThat(send(north, mixed.formatted(ofEither)).statuses()).containsExactly(400, 404);
        assertThat(send(north, mixed.formatted(ofEither).replace("ACSC", "RJCT"))
                        .statuses())
                .containsExactly(409, 404, 404);
        assertThat(send(north, "<File>" + report(status("listed", "ACSC", "")) + others + "</File>")
                        .statuses())
                .containsExactly(200, 400, 400);
    }

    @Test
    void aReportOpensOneCaseThatShowsWhereTheMoneyWent() throws Exception {
        north.submitLines(
                        transfer("scam", "VICTIM", "FIRST", "9000"),
                        transfer("s1", "FIRST", "LEFT", "5000"),
                        transfer("s2", "FIRST", "RIGHT", "3500"),
                        transfer("s3", "LEFT", "POOL", "4000"),
                        transfer("s4", "RIGHT", "POOL", "7000"),
                        transfer("s5", "POOL", "CASH", "6000"),
                        transfer("recalled"))
                .lines();
        var recall =
                "<FIToFIPmtCxlReq><Undrlyg><TxInf><OrgnlTxId>%s</OrgnlTxId><CxlRsnInf><Rsn><Prtry>%s</Prtry></Rsn></CxlRsnInf></TxInf></Undrlyg></FIToFIPmtCxlReq>";

        var id = north.post("/v1/transfers/scam/report", "{'why':'an investment scam'}")
                .ok()
                .get("case")
                .asString();

        south.post("/v1/transfers/scam/report", "{'why':'not ours'}").isProblem(404, "none matches");
        assertThat(send(north, recall.formatted("scam", "FRAD"))
                        .lines()
                        .getFirst()
                        .get("case")
                        .asString())
                .isEqualTo(id);
        assertThat(send(north, recall.formatted("recalled", "DUPL"))
                        .lines()
                        .getFirst()
                        .has("ignored"))
                .isTrue();
        assertThat(CaseworkStory.ids(ana.get("/v1/cases")))
                .filteredOn(each -> each.startsWith("report-"))
                .containsExactly(id);
        assertThat(ana.get("/v1/transfers/north:scam/trace").ok().get("resting"))
                .isEqualTo(
                        Caller.tree(
                                "[{'account':'CASH','amount':'6000.00'},{'account':'POOL','amount':'1500.00'},{'account':'LEFT','amount':'1000.00'},{'account':'FIRST','amount':'500.00'}]"));
        assertThat(ana.get("/v1/transfers/north:scam/trace?hops=2")
                        .ok()
                        .get("complete")
                        .asBoolean())
                .isFalse();
        ana.get("/v1/transfers/north:scam/trace?hops=9").isProblem(400, "hops");
        north.get("/v1/transfers/scam/trace").isProblem(403, "bank");
        assertThat(cluster.run("audit").out()).doesNotContain("report");
        browser.press("Cases");
        browser.press("Reported payment to FIRST");
        browser.sees("an investment scam", "6,000.00");
        browser.seesInGraph("VICTIM", "3,500.00");
        picture("caseOfAReport");
        browser.act("Confirm fraud", "frozen");
        browser.sees("Closed: fraud");
        browser.press("All payments, more hops or a longer time");
        browser.sees("Where 9,000.00 EUR went", "north:s5");
    }

    @Test
    void aBankIsToldOfARingThroughItsAccountAndOfNothingElse() throws Exception {
        admin.post(
                        "/v1/accounts",
                        Reply.NDJSON,
                        Caller.quoted("{'account':'RA','bank':'north'}\n{'account':'RB','bank':'south'}"))
                .lines();
        north.submitLines(
                        CaseworkStory.timed("r1", "RA", "RB", "100", "10:00"),
                        CaseworkStory.timed("r2", "RB", "RC", "95", "10:01"),
                        CaseworkStory.timed("r3", "RC", "RA", "90", "10:02"))
                .lines();
        caseOf("north:r3");
        admin.overwrite("/v1/accounts", "{'account':'RC','bank':'south'}").ok();

        var page = south.get("/v1/account-alerts").ok();

        var id = page.at("/items/0/id").asString();
        assertThat(page.get("items")).isEqualTo(Caller.tree("""
[{'id':'%s','kind':'ring','accounts':['RB'],'legs':[
 {'account':'RB','direction':'in','amount':'100.00','time':'2027-01-04T10:00:00.000000Z'},
 {'account':'RB','direction':'out','amount':'95.00','time':'2027-01-04T10:01:00.000000Z'}]}]""".formatted(id)));
        assertThat(south.get("/v1/account-alerts?after=" + page.get("next").asString())
                        .ok()
                        .get("items"))
                .isEmpty();
        assertThat(north.get("/v1/account-alerts").body()).contains("RA").doesNotContain(id, "RB", "RC", "95.00");
        assertThat(admin.as("bank", "west").get("/v1/account-alerts").ok().get("items"))
                .isEmpty();
    }

    private static String uetr(int number) {
        return "%08d".formatted(number) + UETR.substring(8);
    }

    private static String ofUetr(int number) {
        return "<OrgnlUETR>" + uetr(number) + "</OrgnlUETR>";
    }

    private static String because(String kind, String reason) {
        return "<StsRsnInf><Rsn><%s>%s</%s></Rsn></StsRsnInf>".formatted(kind, reason, kind);
    }

    private static String underUetr(int number, String txId, String amount) {
        return Messages.transaction(txId, amount).replace("</TxId>", "</TxId><UETR>" + uetr(number) + "</UETR>");
    }

    private static Caller.Got send(Caller sender, String xml) {
        return sender.post("/v1/outcomes", Reply.XML, xml);
    }

    private static String report(String... transactions) {
        return "<FIToFIPmtStsRpt><OrgnlGrpInfAndSts><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId><GrpSts>PART</GrpSts></OrgnlGrpInfAndSts>"
                + String.join("", transactions) + "</FIToFIPmtStsRpt>";
    }

    private static String status(String txId, String status, String more) {
        return "<TxInfAndSts><OrgnlTxId>%s</OrgnlTxId><TxSts>%s</TxSts>%s</TxInfAndSts>".formatted(txId, status, more);
    }
}
