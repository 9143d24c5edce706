package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/** Whether money moved, on seven real nodes. */
class MovementIT {
    private static final int NODES = 7;

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Caller admin;

    /** What can happen to a held payment of 100. */
    private enum Step {
        RELEASE,
        REJECT,
        SETTLED,
        REJECTED,
        PART_RETURNED,
        RETURNED
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = LocalCluster.up(scratch, NODES);
        admin = Caller.adminAt(cluster, 0);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void afterAnyTwoStepsTheChecksTheTraceAndTheStatusAgreeWithTheOracle() {
        var steps = Step.values();

        IntStream.range(0, steps.length * steps.length)
                .parallel()
                .forEach(i -> new Story("S" + i, Caller.adminAt(cluster, i % NODES))
                        .play(steps[i / steps.length], steps[i % steps.length]));
    }

    @Test
    void anAdminsSettlementWaitsWhereItsReleaseWouldAndABanksDoesNot() {
        var second = admin.as("admin", "second");
        var north = admin.as("bank", "north");
        admin.post("/v1/flags", "{'subject':'MULE','flag':'mule'}").ok();
        north.submitLines(
                        transfer("large", "V1", "MULE", "5000"),
                        transfer("own", "V2", "MULE", "5000"),
                        transfer("small", "V3", "MULE", "10"),
                        transfer("approved", "V4", "SHOP", "5000"))
                .lines();
        admin.overwrite("/v1/rules", "{'second_approval_from':'1000'}").ok();
        var settled = "{'outcome':'settled'}";

        var asked = second.once().post("/v1/transfers/north:large/outcome", settled);
        north.post("/v1/transfers/own/outcome", settled).ok();
        second.post("/v1/transfers/north:small/outcome", settled).ok();
        second.post("/v1/transfers/north:approved/outcome", settled).ok();

        assertThat(asked.status()).isEqualTo(202);
        assertThat(moneyOf(north, "large")).isEqualTo("waiting");
        approve(admin, asked);
        assertThat(moneyOf(north, "large")).isEqualTo("paid");
        assertThat(north.get("/v1/resolutions").ok().get("items")).isEmpty();
        approve(second, admin.overwrite("/v1/rules", "{'second_approval_from':null}"));
    }

    private static void approve(Caller by, Caller.Got request) {
        var path = "/v1/approvals/" + request.json().get("id").asString();
        by.post(path, "{'approve':true,'seen':%s}".formatted(by.get(path).ok().get("seen")))
                .ok();
    }

    private static String moneyOf(Caller caller, String id) {
        return caller.get("/v1/transfers/" + id).ok().get("money").asString();
    }

    /** A pays B, who is a mule and pays C. After the steps, C closes the ring. */
    private static final class Story {
        private final Oracle oracle = new Oracle(Rules.ofNewCluster(Currency.getInstance("EUR")));
        private final String tag;
        private final Caller caller;
        private final String held;
        private long position;
        private boolean waits = true;

        Story(String tag, Caller caller) {
            this.tag = tag;
            this.caller = caller;
            held = tag + "AB";
        }

        void play(Step... steps) {
            caller.post("/v1/flags", "{'subject':'%sB','flag':'mule'}".formatted(tag))
                    .ok();
            assertThat(pay("A", "B").get("decision").asString()).isEqualTo("hold");
            pay("B", "C");
            for (var step : steps) {
                take(step);
            }

            var reasons = new ArrayList<String>();
            pay("C", "A").get("reasons").forEach(reason -> reasons.add(reason.asString()));

            boolean isPaid = oracle.isStrong(position, Reason.RING);
            var trace = caller.get("/v1/transfers/" + held + "/trace?hops=1").ok();
            var restsWith = trace.get("resting").findValuesAsString("account");
            assertThat(List.of(
                            reasons.contains("ring"),
                            moneyOf(caller, held).equals("paid"),
                            !restsWith.equals(List.of(tag + "A"))))
                    .as("held as a ring, shown as paid, and traced onward after %s", List.of(steps))
                    .containsOnly(isPaid);
        }

        private JsonNode pay(String payer, String payee) {
            var id = tag + payer + payee;
            position++;
            oracle.add(new Saved(
                    position,
                    new Event.Live(new Transfer(
                            Name.of(id), Name.of(tag + payer), Name.of(tag + payee), 100_00, position, false, null))));
            return caller.submit(transfer(id, tag + payer, tag + payee, "100")).ok();
        }

        private void take(Step step) {
            switch (step) {
                case RELEASE -> resolve(Action.Verb.RELEASE);
                case REJECT -> resolve(Action.Verb.REJECT);
                case SETTLED -> tell("'settled'", Kind.SETTLED, 0);
                case REJECTED -> tell("'rejected'", Kind.REJECTED, 0);
                case PART_RETURNED ->
                    tell("'returned','id':'R%d','amount':50".formatted(position), Kind.RETURNED, 50_00);
                case RETURNED -> tell("'returned','id':'R%d'".formatted(position), Kind.RETURNED, 100_00);
            }
            waits = false;
        }

        private void resolve(Action.Verb verb) {
            var path = "/v1/transfers/" + held;
            var body = "{'action':'%s','why':'step %d','seen':%s"
                    .formatted(
                            verb.label(),
                            position,
                            caller.get(path + "/file").ok().get("seen"));
            var got = caller.post(path + "/actions", body + "}");
            if (got.status() == 409 && got.json().has("despite")) {
                got = caller.post(
                        path + "/actions", body + ",'despite':" + got.json().get("despite") + "}");
            }
            assertThat(got.status()).as(got.body()).isEqualTo(waits ? 200 : 409);
            if (waits) {
                var action = new Action(Action.Target.TRANSFER, Name.of(held), verb, "admin", 0, "", 0, 1);
                oracle.add(new Saved(++position, new Event.Acted(action)));
            }
        }

        /** One that contradicts an earlier outcome is not saved. */
        private void tell(String fields, Kind kind, long returnedMinor) {
            int status = caller.post("/v1/transfers/" + held + "/outcome", "{'outcome':" + fields + "}")
                    .status();
            assertThat(status).isIn(waits ? List.of(200) : List.of(200, 409));
            if (status == 200) {
                var outcome =
                        new PaymentOutcome(Name.of(held), 1, kind, "", returnedMinor, "", false, "admin", 0, 0, 0, 0);
                oracle.add(new Saved(++position, new Event.OutcomeTold(outcome)));
            }
        }
    }
}
