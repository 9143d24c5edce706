package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.query.Read;

/** An unfinished check keeps all later transfers past their retention, but not their alerts. */
class ForgottenAlertsTest {
    private SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private Staff staff = new Staff(cluster);

    @Test
    void aTransferThatOutlivesTheCaseThatCitedItStillHasAnObjection() {
        assertThatTheObjectionOutlivesTheCase();
    }

    @Test
    void soHasOneInFormat4() {
        cluster = SimulatedCluster.inFormat(4, 1);
        staff = new Staff(cluster);

        assertThatTheObjectionOutlivesTheCase();
    }

    private void assertThatTheObjectionOutlivesTheCase() {
        var slow = transfer("slow", "X", "Y");
        var leg = transfer("leg", "A", "MULE");
        cluster.faults.plant(new BuggyCheck.Bug(slow.id(), BuggyCheck.Place.AT_THE_START, () -> {
            throw new IllegalStateException("planted");
        }));
        staff.save(null, new Event.Flagged(Name.of("MULE"), Flag.MULE, false));
        for (var each : List.of(slow, leg, transfer("on", "MULE", "B"), transfer("back", "B", "A"))) {
            cluster.save(List.of(each));
            cluster.runFor(ofSeconds(1));
        }
        assertThat(standingOf(leg).objections())
                .anyMatch(objection -> objection.text().contains("ring-"));

        staff.save(null, new Event.RetentionChanged(new Retention(10_000_000, 10_000_000)));
        cluster.runFor(ofSeconds(15));

        assertThat(standingOf(leg).objections()).isNotEmpty();
        var newer = transfer("newer", "C", "MULE");
        cluster.save(List.of(newer));
        cluster.runFor(ofSeconds(1));
        assertThat(standingOf(newer).objections()).isEmpty();
    }

    @Test
    void noCaseIsOpenedFromAnAlertThatOnlyItsTransferStillShows() {
        var slow = transfer("slow", "X", "Y");
        var back = transfer("back", "C", "A");
        cluster.faults.plant(new BuggyCheck.Bug(slow.id(), BuggyCheck.Place.AT_THE_START, () -> {
            throw new IllegalStateException("planted");
        }));
        staff.save(null, Staff.rule(Rules.Field.STRONG_MIN_AMOUNT, 1000));
        for (var each : List.of(slow, transfer("1", "A", "B"), transfer("2", "B", "C"), back)) {
            cluster.save(List.of(each));
            cluster.runFor(ofSeconds(1));
        }
        cluster.runFor(ofSeconds(12));
        var read = standingOf(back);
        var weak = read.file().weakAlerts().getFirst();
        assertThat(isForgotten(weak)).isFalse();

        staff.save(null, new Event.RetentionChanged(new Retention(10_000_000, 10_000_000)));
        cluster.runFor(ofSeconds(1));

        assertThat(standingOf(back).file().weakAlerts()).containsExactly(weak);
        assertThat(isForgotten(weak)).isTrue();
        List<Event> opening = List.of(new Event.Acted(Action.opening(weak, "ana", 1, "why")));
        assertThat(staff.<Receipt>await(then -> staff.keepTrying(
                        (host, node) ->
                                node.intake().save(new Amendment(opening, Staff.author(host, null), read.stillKept())),
                        _ -> true,
                        then)))
                .isInstanceOf(Receipt.Outdated.class);
    }

    private boolean isForgotten(Alert alert) {
        return cluster.ask(node -> CompletableFuture.completedFuture(
                new Read.Found<>(node.casework().isForgotten(alert))));
    }

    private static Transfer transfer(String id, String payer, String payee) {
        return new Transfer(Name.of(id), Name.of(payer), Name.of(payee), 100, 0, true, null);
    }

    private Standing standingOf(Transfer transfer) {
        Read<List<Standing>> read = staff.await(then -> staff.keepTrying(
                (_, node) -> node.casework().standings(List.of(transfer.id())), Read.Found.class::isInstance, then));
        return ((Read.Found<List<Standing>>) read).value().getFirst();
    }
}
