package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What returns and their rejections do to {@code money}: at once from a bank, and after a second approval from the hub. */
class ReturnsIT extends CaseworkStory {
    private static Caller hub;
    private static Caller north;
    private static Caller south;

    @BeforeAll
    static void askForTwoNames() {
        hub = admin.as("admin", "hub");
        north = admin.as("bank", "north");
        south = admin.as("bank", "south");
        admin.post("/v1/flags", "{'subject':'MULE','flag':'mule'}").ok();
        admin.post("/v1/rules", "{'second_approval_from':1000}").ok();
    }

    @Test
    void aReturnThatWasTheRestWhenItWasAskedForIsAPartOnceAnotherIsTakenBack() {
        pay("rest", "rA", "rB", "900");
        tell(hub, "rest", "'returned','id':'R1','amount':890").ok();
        var asked = tell(hub, "rest", "'returned','id':'R2','amount':10");
        tell(hub, "rest", "'return_rejected','id':'R1'").ok();

        approve(asked).ok();

        assertThat(state("rest")).isEqualTo("paid 10.00");
        assertThat(closeRing("r")).isEqualTo("hold");
    }

    @Test
    void twoPartsThatBothWaitedMakeAWhole() {
        pay("halves", "hA", "MULE", "20000");
        var asked = List.of(
                tell(hub, "halves", "'returned','id':'R1','amount':8000"),
                tell(hub, "halves", "'returned','id':'R2','amount':12000"));

        asked.forEach(each -> approve(each).ok());

        assertThat(state("halves")).isEqualTo("undone 20000.00");
    }

    @Test
    void aReturnThatWaitsIsTakenBackAndCanNoLongerBeApproved() {
        var uetr = "0000000e-ca16-48ba-b074-65581be6f011";
        pay(uetr, "eA", "eB", "900");
        var asked = send(hub, returned("ME", "<OrgnlUETR>" + uetr + "</OrgnlUETR>", back("E1", "900", "")));
        var id = asked.getFirst().get("id").asString();

        assertThat(statuses(send(hub, rejection("ME", "E1", "")))).containsExactly(200);

        assertThat(admin.get("/v1/approvals/" + id).ok().get("approval").asString())
                .isEqualTo("overtaken");
        assertThat(admin.post("/v1/approvals/" + id, "{'approve':true}").status())
                .isEqualTo(409);
        assertThat(state(uetr)).isEqualTo("paid");
        assertThat(closeRing("e")).isEqualTo("hold");
    }

    @Test
    void aRejectedPaymentStaysSoWhenItsReturnIsTakenBack() {
        pay("stopped", "sA", "MULE", "50000");
        resolve("stopped", "reject").ok();
        approve(tell(hub, "stopped", "'returned','id':'R1'")).ok();

        tell(hub, "stopped", "'return_rejected','id':'R1'").ok();

        assertThat(state("stopped")).isEqualTo("undone");
        assertThat(north.get("/v1/transfers/stopped?format=xml").body()).contains("<TxSts>RJCT");
    }

    @Test
    void oneAdminPaysNoHoldByASettlementBehindAReturn() {
        pay("behind", "bA", "MULE", "50000");
        tell(north, "behind", "'returned','id':'R1'").ok();
        tell(hub, "behind", "'settled'").ok();

        assertThat(tell(hub, "behind", "'return_rejected','id':'R1'").status()).isEqualTo(202);
        assertThat(state("behind")).isEqualTo("undone 50000.00");
    }

    @Test
    void aHoldWaitsAgainInEveryListWhenItsReturnIsTakenBack() throws InterruptedException {
        admin.post("/v1/flags", "{'subject':'MULE2','flag':'mule'}").ok();
        pay("again", "aA", "MULE2", "500");
        var caseId = caseOf(cluster, ana, "north:again");
        confirm(ana, "/v1/cases/" + caseId);
        tell(north, "again", "'returned','id':'R1'").ok();
        assertThat(ids(north.get("/v1/waiting"))).doesNotContain("again");
        assertThat(ana.get("/v1/queue?view=unresolved").ok().toString()).doesNotContain(caseId);

        tell(north, "again", "'return_rejected','id':'R1'").ok();

        assertThat(state("again")).isEqualTo("waiting");
        assertThat(ids(north.get("/v1/waiting"))).contains("again");
        assertThat(ana.get("/v1/queue?view=unresolved").ok().toString()).contains(caseId);
        resolve("again", "reject").ok();
        tell(north, "again", "'rejected'").ok();
    }

    @Test
    void partsAndTheirChargesAddUpInAnyOrder() {
        var charge = "<ChrgsInf><Amt Ccy=\"EUR\">10</Amt></ChrgsInf>";
        pay("last", "lA", "lB", "900");
        pay("first", "fA", "fB", "900");

        send(north, returned("ML", "<OrgnlTxId>last</OrgnlTxId>", back("1", "300", ""), back("2", "590", charge)));
        send(north, returned("MF", "<OrgnlTxId>first</OrgnlTxId>", back("1", "290", charge), back("2", "600", "")));

        assertThat(List.of(state("last"), state("first"))).containsOnly("undone 900.00");
        assertThat(closeRing("l")).isEqualTo("approve");
        tell(north, "last", "'returned','id':'3','amount':10").isProblem(409, "exceed");
        tell(north, "first", "'return_rejected','id':'1'").ok();
        assertThat(state("first")).isEqualTo("paid 600.00");
    }

    @Test
    void twoReturnsInOneMessageAreTwoAndItsResendAddsNone() {
        pay("twins", "tA", "tB", "900");
        var message = returned(
                "MT",
                "<OrgnlTxId>twins</OrgnlTxId>",
                back("1", "50", ""),
                back("1", "50", ""),
                back("", "7", ""),
                back("", "7", ""));

        assertThat(statuses(send(north, message + message))).hasSize(8).containsOnly(200);
        assertThat(statuses(send(north, message))).containsOnly(200);

        assertThat(state("twins")).isEqualTo("paid 114.00");
        assertThat(statuses(send(north, rejection("MT", "1", "")))).containsExactly(409);
        tell(north, "twins", "'return_rejected','id':'1#2'").ok();
        assertThat(state("twins")).isEqualTo("paid 64.00");
    }

    @Test
    void aPaymentGoesBackInHundredsOfParts() {
        pay("many", "mA", "mB", "900");

        for (int from : new int[] {0, 300, 0, 600}) {
            var lines = IntStream.range(from, from + 300)
                    .mapToObj("{'transfer':'many','outcome':'returned','id':'R%d','amount':1}"::formatted)
                    .collect(Collectors.joining("\n"));
            assertThat(north.post("/v1/outcomes", Reply.NDJSON, Caller.quoted(lines))
                            .statuses())
                    .containsOnly(200);
        }

        assertThat(state("many")).isEqualTo("undone 900.00");
        assertThat(north.get("/v1/transfers/many").ok().get("outcomes")).hasSize(900);
        assertThat(ana.get("/v1/transfers/north:many/file").body()).contains("\"money\":\"undone\"");
        tell(north, "many", "'return_rejected','id':'R0'").ok();
        assertThat(closeRing("m")).isEqualTo("hold");
    }

    @Test
    void aRejectionThatNamesAnotherPaymentTakesBackNoReturnWithTheSameIds() {
        north.submitXml(document("N", transaction("own", "500").replace("NOTPROVIDED", "RENT")), Reply.NDJSON)
                .lines();
        south.submitXml(document("S", transaction("other", "70").replace("NOTPROVIDED", "FEE")), Reply.NDJSON)
                .lines();
        send(north, returned("MN", "<OrgnlTxId>own</OrgnlTxId>", back("1", "500", "")));

        for (var ofOther : List.of(
                "<OrgnlEndToEndId>FEE</OrgnlEndToEndId>",
                "<OrgnlTxRef><IntrBkSttlmAmt Ccy=\"EUR\">70</IntrBkSttlmAmt></OrgnlTxRef>",
                "<OrgnlTxRef><DbtrAcct><Id><IBAN>BE68539007547034</IBAN></Id></DbtrAcct></OrgnlTxRef>")) {
            assertThat(statuses(send(hub, rejection("MN", "1", ofOther))))
                    .as(ofOther)
                    .containsExactly(404);
        }

        assertThat(state("own")).isEqualTo("undone 500.00");
        assertThat(statuses(send(hub, rejection("MN", "1", "<OrgnlEndToEndId>RENT</OrgnlEndToEndId>"))))
                .containsExactly(200);
    }

    @Test
    void aSchemesBareCodeUndoesNothingUntilItsCodesForADuplicateAreKnown() {
        pay("coded", "cA", "cB", "900");
        var status = """
                <FIToFIPmtStsRpt><TxInfAndSts><OrgnlTxId>coded</OrgnlTxId><TxSts>RJCT</TxSts>
                <StsRsnInf><Rsn><Prtry>E004</Prtry></Rsn></StsRsnInf></TxInfAndSts></FIToFIPmtStsRpt>""";

        assertThat(send(north, status).getFirst().path("detail").asString("")).contains("duplicate_codes");
        assertThat(state("coded")).isEqualTo("paid");

        approve(hub.overwrite("/v1/rules", "{'duplicate_codes':[]}")).ok();
        assertThat(statuses(send(north, status))).containsExactly(200);
    }

    private static void pay(String id, String payer, String payee, String amount) {
        north.submit(Caller.transfer(id, payer, payee, amount)).ok();
    }

    /** After A has paid B 900. */
    private static String closeRing(String tag) {
        pay(tag + "2", tag + "B", tag + "C", "880");
        return north.submit(Caller.transfer(tag + "3", tag + "C", tag + "A", "870"))
                .ok()
                .get("decision")
                .asString();
    }

    private static Caller.Got tell(Caller sender, String id, String outcome) {
        return sender.post(
                "/v1/transfers/" + (sender.equals(hub) ? "north:" : "") + id + "/outcome",
                "{'outcome':" + outcome + "}");
    }

    private static Caller.Got resolve(String id, String verb) {
        var path = "/v1/transfers/north:" + id;
        return ana.post(
                path + "/actions", action(verb, ana.get(path + "/file").ok().get("seen")));
    }

    private static Caller.Got approve(Caller.Got asked) {
        assertThat(asked.status()).as(asked.body()).isEqualTo(202);
        var path = "/v1/approvals/" + asked.json().get("id").asString();
        return admin.post(
                path,
                "{'approve':true,'seen':%s}".formatted(admin.get(path).ok().get("seen")));
    }

    private static String state(String id) {
        var shown = north.get("/v1/transfers/" + id).ok();
        return (shown.get("money").asString() + " " + shown.path("returned").asString("")).strip();
    }

    private static List<JsonNode> send(Caller sender, String xml) {
        return sender.post("/v1/outcomes", Reply.XML, "<Messages>" + xml + "</Messages>")
                .lines();
    }

    private static List<Integer> statuses(List<JsonNode> lines) {
        return lines.stream().map(line -> line.get("status").asInt()).toList();
    }

    private static String back(String id, String amount, String more) {
        return "<RtrId>%s</RtrId><RtrdIntrBkSttlmAmt Ccy=\"EUR\">%s</RtrdIntrBkSttlmAmt>%s".formatted(id, amount, more);
    }

    private static String returned(String message, String payment, String... returns) {
        return "<PmtRtr><GrpHdr><MsgId>" + message + "</MsgId></GrpHdr><TxInf>" + payment
                + String.join("</TxInf><TxInf>" + payment, returns) + "</TxInf></PmtRtr>";
    }

    private static String rejection(String message, String id, String more) {
        return """
                <FIToFIPmtStsRpt><TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>%s</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>
                <OrgnlTxId>%s</OrgnlTxId><TxSts>RJCT</TxSts>%s</TxInfAndSts></FIToFIPmtStsRpt>""".formatted(message, id, more);
    }
}
