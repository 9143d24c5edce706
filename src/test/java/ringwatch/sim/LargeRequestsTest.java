package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** Requests of over a hundred lines, which wait their turn. */
class LargeRequestsTest {
    private final SimulatedCluster cluster = Bottleneck.CHECKS.cluster(5);
    private final Host node = cluster.followers().getFirst();

    @Test
    void oneIsRefusedAtOnceIfTheLinesAheadWouldTakeOverTwoSecondsButAnotherBanksIsNot() {
        cluster.onFlood(ofSeconds(8));
        send("north", lines(10_000));
        cluster.runFor(ofSeconds(1));
        var second = lines(200);
        var others = lines(200);

        send("north", second);
        send("south", others);
        cluster.runFor(ofMillis(10));

        assertThat(lastOutcomes(second)).hasSize(200).allMatch(Outcome.Refused.class::isInstance);
        cluster.runFor(ofMillis(500));
        assertThat(lastOutcomes(others)).hasSize(200).allMatch(Outcome.Decided.class::isInstance);
        cluster.runUntil("the first is answered", cluster.clients::areIdle);
        cluster.healAndCheck();
        assertThat(cluster.rows()).hasSize(10_200).noneMatch(Row::timedOut);
    }

    @Test
    void theLinesThatStillWaitAreRefusedOnceTheirSendersTokenIsRevoked() {
        cluster.onFlood(ofSeconds(8));
        cluster.clients.save(node, null, List.of(new Event.TokenGranted(new Grant("hash", "north", Grant.Role.BANK))));
        cluster.runUntil("it is granted", cluster.clients::areIdle);
        var revoked = lines(3000);
        var others = lines(500);
        send("north", revoked);
        send("south", others);

        cluster.clients.save(cluster.leader(), null, List.of(new Event.TokenRevoked("hash")));
        cluster.runUntil("all are answered", cluster.clients::areIdle);
        var later = lines(200);
        send("north", later);
        cluster.runUntil("it is answered", cluster.clients::areIdle);

        assertThat(lastOutcomes(revoked.subList(500, 3000))).allMatch(Outcome.Refused.class::isInstance);
        assertThat(lastOutcomes(others)).allMatch(Outcome.Decided.class::isInstance);
        assertThat(lastOutcomes(later)).allMatch(Outcome.Decided.class::isInstance);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(ints = {4900, 5100, 5300, 5600, 6000, 6400})
    void noLineIsSavedBehindOneThatWasGivenUpInACut(int cutMillis) {
        cluster.onFlood(ofSeconds(15));
        var lines = lines(3000);
        send("north", lines);
        cluster.runFor(ofMillis(100));

        var mend = cluster.faults.cutOff(List.of(node), cluster.hosts, Faults.Way.BOTH);
        cluster.runFor(ofMillis(cutMillis));
        mend.run();
        cluster.runUntil("it is answered", cluster.clients::areIdle);
        cluster.healAndCheck();

        var saved = cluster.rows().stream().map(Row::id).toList();
        assertThat(saved)
                .hasSameElementsAs(
                        lines.stream().limit(saved.size()).map(Transfer::id).toList());
    }

    @Test
    void linesThatAreDecidedAlreadyDoNotWaitTheirTurn() {
        cluster.onFlood(ofSeconds(8));
        var decided = lines(1000);
        send("north", decided);
        cluster.runUntil("it is answered", cluster.clients::areIdle);
        var rows = lastOutcomes(decided);
        send("north", lines(2500));
        long sentNanos = cluster.scheduler.now();

        var answered = send("north", decided);
        cluster.runUntil("it is answered again", () -> !answered.isEmpty());

        assertThat(cluster.scheduler.now() - sentNanos).isLessThan(Nanos.millis(500));
        assertThat(lastOutcomes(decided))
                .isEqualTo(rows.stream()
                        .map(first -> new Outcome.Decided(((Outcome.Decided) first).row(), true))
                        .toList());
        cluster.healAndCheck();
    }

    @Test
    void aResendWithNewAndChangedLinesAmongTheDecidedOnesGetsTheRightAnswerForEach() {
        cluster.onFlood(ofSeconds(4));
        var request = new ArrayList<>(lines(600));
        send("north", List.copyOf(request));
        cluster.runUntil("it is answered", cluster.clients::areIdle);
        request.set(250, cluster.world.rivalOf(request.get(250)));
        request.set(400, cluster.world.harmless());

        send("north", request);

        cluster.healAndCheck();
        var outcomes = new ArrayList<>(lastOutcomes(request));
        assertThat(outcomes.remove(250)).isEqualTo(new Outcome.Conflict(false));
        assertThat(outcomes).allMatch(Outcome.Decided.class::isInstance);
        assertThat(cluster.rows()).hasSize(601);
    }

    private List<Transfer> lines(int count) {
        return Stream.generate(cluster.world::harmless).limit(count).toList();
    }

    /** Gives a list that is empty until the answer comes. */
    private List<List<Transfer>> send(String bank, List<Transfer> request) {
        var answered = new ArrayList<List<Transfer>>();
        cluster.clients.submitOnce(bank, node, request, 0, answered::add);
        return answered;
    }

    private List<Outcome> lastOutcomes(List<Transfer> request) {
        return request.stream()
                .flatMap(transfer -> cluster.clients.outcomes(transfer.id()).reversed().stream()
                        .limit(1))
                .toList();
    }
}
