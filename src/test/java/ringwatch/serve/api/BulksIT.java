package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;

/** What a clearing house says of whole messages and of returns, on real nodes. */
class BulksIT {
    private static final String COUNT = "<OrgnlNbOfTxs>%d</OrgnlNbOfTxs>";

    private static LocalCluster cluster;
    private static Caller admin;
    private static Caller north;
    private static Caller south;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = LocalCluster.up(scratch, 5);
        admin = Caller.adminAt(cluster, 0);
        north = admin.as("bank", "north");
        south = admin.as("bank", "south");
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void aRejectedBulkLeavesNoLegThoughItListsOnlyItsFaultyPayment() {
        pay(north, document("B1", transaction("faulty", "5"), between("sound", "RA", "RB")));
        var report = report(group("B1", "RJCT", COUNT.formatted(2)), listed("faulty", "RJCT", ""));

        assertThat(told(send(north, report))).containsExactly("faulty rejected", "sound rejected");
        assertThat(send(north, report).body()).isEqualTo(send(north, report).body());

        pay(north, document("B2", between("second", "RB", "RC")).replace("10:00:00", "11:00:00"));
        assertThat(pay(north, document("B3", between("third", "RC", "RA")).replace("10:00:00", "12:00:00")))
                .containsExactly("approve");
    }

    @Test
    void aGroupsStatusHoldsForAllThatHaveNoneOfTheirOwn() {
        pay(north, bulk("L", 1200));
        var lines = told(send(north, report(group("L", "ACSC", ""), listed("L-7", "RJCT", ""))));

        assertThat(lines).hasSize(1200).startsWith("L-7 rejected", "L-0 settled");
        assertThat(lines).filteredOn(line -> line.endsWith(" settled")).hasSize(1199);
        assertThat(send(north, report(group("L", "ACCP", ""))).statuses())
                .hasSize(1200)
                .containsOnly(200);
    }

    @Test
    void whatTheGroupCannotReachGetsALine() {
        pay(north, bulk("G", 2));
        pay(north, document("G0", withUetr("early", 1)));
        pay(north, document("G2", withUetr("early", 1), transaction("late", "5")));

        assertThat(told(send(north, report(group("G", "RJCT", COUNT.formatted(3))))))
                .containsExactly("G-0 rejected", "G-1 rejected", "404");
        assertThat(told(send(north, report(group("G2", "RJCT", ""))))).containsExactly("late rejected", "409");
        north.submit(Caller.transfer("plain")).ok();
        assertThat(told(send(north, report(group("JSON", "RJCT", COUNT.formatted(2)), listed("plain", "RJCT", "")))))
                .containsExactly("plain rejected", "404");
        var detailed = "<NbOfTxsPerSts><DtldNbOfTxs>2</DtldNbOfTxs><DtldSts>RJCT</DtldSts></NbOfTxsPerSts>";
        assertThat(told(send(north, report(group("G", "PART", detailed), listed("G-0", "RJCT", "")))))
                .containsExactly("G-0 rejected", "404");
    }

    @Test
    void aRejectedGroupOfUnknownPaymentsNeedsACountToPassForComplete() {
        List.of("j1", "j2", "j3")
                .forEach(id -> north.submit(Caller.transfer(id)).ok());

        var uncounted = send(north, report(group("J", "RJCT", ""), listed("j1", "RJCT", "")));
        assertThat(told(uncounted)).containsExactly("j1 rejected", "404");
        assertThat(uncounted.body()).contains("OrgnlNbOfTxs", "still stands");
        assertThat(told(send(north, report(group("J2", "RJCT", COUNT.formatted(1)), listed("j2", "RJCT", "")))))
                .containsExactly("j2 rejected");
        assertThat(told(send(north, report(group("J3", "ACSC", ""), listed("j3", "ACSC", "")))))
                .containsExactly("j3 settled");
    }

    @Test
    void itsFirstMessageBearsOutAPaymentWithATimeOfItsOwn() {
        var accepted = "<AccptncDtTm>2027-01-05T09:30:00Z</AccptncDtTm><IntrBkSttlmAmt";
        pay(north, document("A1", transaction("timed", "5").replace("<IntrBkSttlmAmt", accepted)));

        assertThat(Stream.of("A2", "A1")
                        .map(message -> "<OrgnlGrpInf><OrgnlMsgId>" + message + "</OrgnlMsgId></OrgnlGrpInf>")
                        .flatMap(original -> told(send(admin, report(listed("timed", "RJCT", original)))).stream()))
                .containsExactly("404", "north:timed rejected");
    }

    @Test
    void noPaymentTakesAStatusThatMayNotBeItsOwn() {
        pay(north, bulk("D", 2));
        var copy = "<StsRsnInf><Rsn><Cd>DU01</Cd></Rsn></StsRsnInf>";

        assertThat(Stream.of(
                                report(group("D", "RJCT", copy)),
                                report(group("D", "RJCT", ""), listed("D-0", "RJCT", copy)),
                                report(group("D", "RJCT", COUNT.formatted(1))),
                                report(group("D", "RJCT", COUNT.formatted(2) + "<OrgnlCtrlSum>11</OrgnlCtrlSum>")),
                                report(group("D", "RJCT", created("06"))),
                                report(group("D", "ACSC", ""), listed("misspelt", "RJCT", "")),
                                report(group("D", "RJCT", "").replace("pacs.008", "pacs.009")))
                        .map(report -> String.join(" ", told(send(north, report)))))
                .containsExactly("409 409", "409 409", "409", "409", "404", "404 409", "404");
        assertThat(told(send(south, report(group("D", "RJCT", ""))))).containsExactly("404");
        assertThat(north.get("/v1/transfers/D-1").ok().has("outcome")).isFalse();
    }

    @Test
    void aMessagesIdThatWasUsedTwiceNeedsItsTime() {
        pay(north, document("1", transaction("monday", "5")));
        pay(north, document("1", transaction("tuesday", "5")).replace("01-05", "01-06"));
        pay(south, document("1", transaction("other", "5")).replace("01-05", "01-07"));
        pay(south, document("2", transaction("lone", "5")));

        assertThat(told(send(north, report(group("1", "RJCT", ""))))).containsExactly("409");
        assertThat(told(send(north, report(group("1", "RJCT", created("06")))))).containsExactly("tuesday rejected");
        assertThat(told(send(admin, report(group("1", "ACSC", created("07")))))).containsExactly("south:other settled");
        assertThat(told(send(admin, report(group("2", "ACSC", ""))))).containsExactly("404");
    }

    @Test
    void anInstructionAndAnEndToEndIdFindAPaymentTogether() {
        var first = transaction("i1", "5").replace("NOTPROVIDED</EndToEndId>", "RENT</EndToEndId><InstrId>A</InstrId>");
        var second = first.replace("i1", "i2").replace(">A<", ">B<");
        pay(north, document("I", first, second, second.replace("i2", "i3")));

        assertThat(told(send(
                        admin,
                        report(
                                byInstruction("A", "RENT", "ACSC"),
                                byInstruction("B", "RENT", "RJCT"),
                                byInstruction("C", "RENT", "RJCT"),
                                byInstruction("", "RENT", "RJCT")))))
                .containsExactly("north:i1 settled", "409", "404", "404");
        assertThat(told(send(south, report(byInstruction("A", "RENT", "ACSC")))))
                .containsExactly("404");
    }

    @Test
    void aPixPaymentIsSettledReturnedAndKeptByItsEndToEndId() {
        var id = "E12345678202701051000aB3dE5gH7jK";
        var ofReturn = "D87654321202701051100aB3dE5gH7jK";
        pay(north, document("P", transaction("", "5").replace("NOTPROVIDED", id)));

        assertThat(Stream.of(
                                report(byInstruction(id, id, "ACSC")),
                                returned("PR", ofReturn, "<OrgnlEndToEndId>" + id + "</OrgnlEndToEndId>", "5"),
                                report(byInstruction(ofReturn.replace("jK", "jL"), id, "RJCT")),
                                report(byInstruction(ofReturn, id, "RJCT")))
                        .flatMap(message -> told(send(admin, message)).stream()))
                .containsExactly("north:P:1 settled", "north:P:1 returned", "404", "north:P:1 return_rejected");
    }

    @Test
    void aReturnsRejectionTakesItBackUntilItIsSentAnew() {
        pay(north, document("R", transaction("kept", "5")));
        var first = returned("R1", "back", "<OrgnlTxId>kept</OrgnlTxId>", "5");
        var rejection = report(listed("back", "RJCT", ofReturn("R1")));
        send(north, first).statuses();

        assertThat(told(send(south, rejection))).containsExactly("404");
        assertThat(told(send(
                        north,
                        rejection.replace("</TxSts>", "</TxSts><StsRsnInf><Rsn><Cd>AM05</Cd></Rsn></StsRsnInf>"))))
                .containsExactly("409");
        assertThat(money("kept")).isEqualTo("undone returned");
        assertThat(told(send(admin, rejection))).containsExactly("north:kept return_rejected");
        assertThat(told(send(north, first))).containsExactly("kept returned");
        assertThat(money("kept")).isEqualTo("paid return_rejected");

        send(north, first.replace("R1", "R2")).statuses();
        assertThat(told(send(north, rejection))).containsExactly("kept return_rejected");
        assertThat(money("kept")).isEqualTo("undone returned");
    }

    @Test
    void aRejectionByThePaymentsIdTakesBackOnlyTheReturnOfItsMessage() {
        pay(north, document("U", withUetr("parts", 2)));
        var ofPayment = "<OrgnlUETR>" + uetr(2) + "</OrgnlUETR>";
        send(north, returned("U1", "a", ofPayment, "2") + returned("U2", "b", ofPayment, "3"))
                .statuses();

        assertThat(told(send(
                        north,
                        report(
                                listed("parts", "RJCT", ofPayment + ofReturn("U3")),
                                listed("parts", "RJCT", ofPayment + ofReturn("U1"))))))
                .containsExactly("404", uetr(2) + " return_rejected");
        var path = "/v1/transfers/" + uetr(2);
        assertThat(north.get(path).ok().get("returned").asString()).isEqualTo("3.00");
        north.post(path + "/outcome", "{'outcome':'return_rejected','id':'c'}").isProblem(404, "no such return");
        north.post(path + "/outcome", "{'outcome':'return_rejected','id':'b'}").ok();
        assertThat(money(uetr(2))).isEqualTo("paid return_rejected");
    }

    @Test
    void aSchemesOwnCodeForACopyUndoesNothingOnceItIsListed() {
        pay(north, bulk("C", 2));
        admin.overwrite("/v1/rules", "{'duplicate_codes':[7]}").isProblem(400, "duplicate_codes");
        admin.overwrite("/v1/rules", "{'duplicate_codes':['E004']}").ok();
        var reason = "<StsRsnInf><Rsn><Prtry>%s</Prtry></Rsn></StsRsnInf>";

        assertThat(told(send(
                        north,
                        report(
                                listed("C-0", "RJCT", reason.formatted("e004")),
                                listed("C-1", "RJCT", reason.formatted("E0041"))))))
                .containsExactly("409", "C-1 rejected");
        north.post("/v1/transfers/C-0/outcome", "{'outcome':'rejected','reason':'E004'}")
                .isProblem(409, "copy");
    }

    @Test
    void aBanksPatternsTellItsMasksFromItsNumbers(@TempDir Path scratch) throws Exception {
        var masked = Caller.transfer("m1", "A", "COBADEFF:X4417", "5");
        var row = north.submit(masked).ok();
        admin.overwrite("/v1/rules", "{'account_patterns':{'COBADEFF':'#'}}").isProblem(400, "account_patterns");
        admin.overwrite("/v1/rules", "{'account_patterns':{'cobadeffxxx':['########','K@?']}}")
                .ok();

        assertThat(north.submit(masked).ok()).isEqualTo(row);
        north.submit(masked.replace("m1", "m2")).isProblem(400, "account_patterns");
        assertThat(Stream.of("COBADEFF:12344417", "cobadeff:ka1", "COBADEFF:K11", "DEUTDEFF:X4417", "X4417")
                        .map(payer -> north.submit(Caller.transfer(payer, payer, "B", "5"))
                                .status()))
                .containsExactly(200, 200, 400, 200, 200);
        Files.writeString(
                scratch.resolve("history.csv"),
                "id,payer,payee,amount,time\nh,A,COBADEFF:X4417,5,2027-01-01T00:00:00Z\n");
        var result = cluster.run("import", scratch);
        assertThat(result.status()).isEqualTo(1);
        assertThat(result.err()).contains("COBADEFF:X4417", "account_patterns");
    }

    @Test
    void totalsThatDoNotHoldAreToldWithEachAnswer(@TempDir Path scratch) throws Exception {
        var cut = bulk("S", 1).replace("<NbOfTxs>1", "<NbOfTxs>3");
        var cutReturns =
                returned("SR", "r", "<OrgnlTxId>north:S-0</OrgnlTxId>", "1").replace("<NbOfTxs>1", "<NbOfTxs>2");

        assertThat(north.submitXml(cut, Reply.NDJSON).header("Ringwatch-Totals"))
                .startsWith("short;");
        assertThat(north.submitXml(cut, Reply.XML).body()).contains("<Cd>AM18</Cd>", "ACCP");
        assertThat(send(admin, cutReturns).header("Ringwatch-Totals")).startsWith("short;");
        for (var result : List.of(
                cluster.run("submit", Files.writeString(scratch.resolve("cut.xml"), cut)),
                cluster.run("outcomes", Files.writeString(scratch.resolve("returns.xml"), cutReturns)))) {
            assertThat(result.status()).isEqualTo(1);
            assertThat(result.err()).contains("NbOfTxs", "may lack transactions");
            assertThat(result.jsonLines())
                    .map(line -> line.get("status").asInt())
                    .containsExactly(200);
        }
    }

    @Test
    void filesOfSeveralDocumentsAreReadByTheirContent(@TempDir Path scratch) throws Exception {
        var start = "\ufeff<?xml version='1.0' encoding='UTF-8'?>\n";
        var payments = Files.writeString(scratch.resolve("day"), start + bulk("F1", 1) + start + bulk("F2", 1));
        var reports = scratch.resolve("reports.xml.gz");
        try (var out = new GZIPOutputStream(Files.newOutputStream(reports))) {
            out.write((start + report(group("F1", "ACSC", "")) + start + report(group("F2", "RJCT", "")))
                    .getBytes(UTF_8));
        }

        assertThat(cluster.run("submit", payments).succeeded().jsonLines()).hasSize(2);
        assertThat(cluster.run("outcomes", reports).succeeded().jsonLines())
                .map(line -> line.get("outcome").asString())
                .containsExactly("settled", "rejected");
    }

    private static List<String> pay(Caller bank, String message) {
        return bank.submitXml(message, Reply.NDJSON).lines().stream()
                .map(line -> line.required("decision").asString())
                .toList();
    }

    private static Caller.Got send(Caller sender, String xml) {
        return sender.post("/v1/outcomes", Reply.XML, xml);
    }

    private static List<String> told(Caller.Got reply) {
        return reply.lines().stream()
                .map(line -> line.has("outcome")
                        ? line.get("transfer").asString() + " "
                                + line.get("outcome").asString()
                        : line.get("status").asString())
                .toList();
    }

    private static String money(String id) {
        var shown = north.get("/v1/transfers/" + id).ok();
        return shown.get("money").asString() + " " + shown.get("outcome").asString();
    }

    private static String bulk(String id, int size) {
        return document(
                id,
                IntStream.range(0, size)
                        .mapToObj(i -> transaction(id + "-" + i, "5"))
                        .toArray(String[]::new));
    }

    private static String between(String id, String payer, String payee) {
        return transaction(id, "100")
                .replace("DE89370400440532013000", "BNPAFRPP:" + payer)
                .replace("4711", payee);
    }

    private static String uetr(int number) {
        return "%08d-ca16-48ba-b074-65581be6f011".formatted(number);
    }

    private static String withUetr(String txId, int number) {
        return transaction(txId, "5").replace("</TxId>", "</TxId><UETR>" + uetr(number) + "</UETR>");
    }

    private static String report(String... parts) {
        return "<FIToFIPmtStsRpt>" + String.join("", parts) + "</FIToFIPmtStsRpt>";
    }

    private static String group(String message, String status, String more) {
        return "<OrgnlGrpInfAndSts><OrgnlMsgId>%s</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId><GrpSts>%s</GrpSts>%s</OrgnlGrpInfAndSts>"
                .formatted(message, status, more);
    }

    private static String created(String day) {
        return "<OrgnlCreDtTm>2027-01-" + day + "T11:00:00.000+01:00</OrgnlCreDtTm>";
    }

    private static String listed(String txId, String status, String more) {
        return "<TxInfAndSts><OrgnlTxId>%s</OrgnlTxId><TxSts>%s</TxSts>%s</TxInfAndSts>".formatted(txId, status, more);
    }

    private static String byInstruction(String instruction, String endToEnd, String status) {
        return listed(
                "",
                status,
                "<OrgnlInstrId>%s</OrgnlInstrId><OrgnlEndToEndId>%s</OrgnlEndToEndId>"
                        .formatted(instruction, endToEnd));
    }

    private static String ofReturn(String message) {
        return "<OrgnlGrpInf><OrgnlMsgId>" + message
                + "</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>";
    }

    private static String returned(String message, String id, String original, String amount) {
        return """
                <PmtRtr><GrpHdr><MsgId>%s</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
                <TxInf><RtrId>%s</RtrId>%s<RtrdIntrBkSttlmAmt Ccy="EUR">%s</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>""".formatted(message, id, original, amount);
    }
}
