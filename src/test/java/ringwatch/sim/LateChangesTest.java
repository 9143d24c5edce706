package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Saved;
import ringwatch.base.model.SenderView;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ChangeRequest.Fate;

/** A change whose sender was told no success never lands above one that is sent afterwards. */
class LateChangesTest {
    private static final Event OLDER = new Event.HighRisk("IR", true);
    private static final Event NEWER = new Event.HighRisk("IR", false);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Faults faults = cluster.faults;
    private final Host node = cluster.followers().getFirst();
    private final Host other = cluster.followers().getLast();

    /** From before a change is read until after it is committed. */
    static IntStream moments() {
        return IntStream.iterate(0, micros -> micros < 12_000, micros -> micros + 1500);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void whenItsNodeIsCutOff(int micros) {
        var older = send(node, OLDER);
        cluster.scheduler.runFor(Nanos.micros(micros));
        cutOff(node);

        assertNewerStandsAfter(older);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenItsNodeIsCutOffJustAsItIsOffered(boolean isLeader) {
        var host = isLeader ? cluster.leader() : node;
        var older = sendAndCutOffOnceOffered(host, host.amendment(List.of(OLDER)));

        assertThat(await(older)).isEqualTo(new Receipt.Unknown());
        assertNewerStandsAfter(older);
    }

    @Test
    void whenItIsAChunkOfAnImport() {
        cutOff(node);
        var older = call(node, intake -> intake.load(new Chunk("file", 0), node.amendment(List.of(OLDER))));

        assertThat(await(older)).isEqualTo(new Receipt.Unknown());
        assertNewerStandsAfter(older);
    }

    @Test
    void whenItIsAChunkOfAnImportThatWasStoppedForAnother() {
        cutOff(node);
        var older = call(node, intake -> intake.load(new Chunk("wrong", 0), node.amendment(List.of(OLDER))));
        await(call(other, intake -> intake.load(new Chunk("right", 0), other.amendment(List.of(NEWER)))));
        faults.healAll();
        await(older);

        assertThat(saved()).containsExactly(NEWER, new Event.FileImported("right", ""));
    }

    @Test
    void whenItLayInTheSocketOfAFrozenNode() {
        var wake = faults.freeze(node);
        cluster.runFor(ofSeconds(2));
        assertThat(await(send(other, NEWER))).isInstanceOf(Receipt.Stored.class);
        wake.run();
        // The thread that reads the socket may be the last to run again.
        cluster.runUntil("it is back in touch", node::isReady);
        cluster.runFor(ofMillis(50));
        var older = send(node, OLDER);

        assertThat(await(older)).isInstanceOf(Receipt.Refused.class);
        cluster.runFor(ofSeconds(2));
        assertThat(saved()).containsExactly(NEWER);
        assertThat(await(send(node, OLDER))).isInstanceOf(Receipt.Stored.class);
    }

    @Test
    void whenItsSenderHasHungUp() {
        var gone = new Author(node.config.adminTokenHash(), node.machine().monotonicNanos(), () -> false);

        assertThat(await(call(node, intake -> intake.save(new Amendment(List.of(OLDER), gone)))))
                .isInstanceOf(Receipt.Refused.class);
        assertThat(saved()).isEmpty();
    }

    @Test
    void whenItsSenderDoesNotWaitForTheAnswer() {
        var older = sendAndCutOffOnceOffered(node, node.amendment(List.of(OLDER)));
        await(send(other, NEWER));
        faults.healAll();
        await(older);

        assertThat(saved()).endsWith(NEWER);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2000})
    void whenItsNodeWasCutOffBeforeItCouldBeOffered(int millis) {
        cutOff(node);
        var older = send(node, OLDER);
        cluster.runFor(ofMillis(millis));
        await(send(other, NEWER));
        faults.healAll();

        assertThat(await(older)).isEqualTo(new Receipt.Outdated());
        assertThat(saved()).containsExactly(NEWER);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100})
    void whenTheNetworkHeldItUp(int seconds) {
        long seen = ((Receipt.Stored) await(send(other, NEWER))).firstPosition();
        await(send(other, NEWER));
        cluster.runFor(ofSeconds(seconds));

        assertThat(change(SenderView.at(seen), OLDER)).isInstanceOf(Fate.InConflict.class);
        assertThat(change(SenderView.NONE, OLDER)).isInstanceOf(Fate.InConflict.class);
        assertThat(saved()).doesNotContain(OLDER);
        assertThat(change(SenderView.at(seen + 1), OLDER)).isInstanceOf(Fate.Saved.class);
    }

    @Test
    void aViewOfAnyAgeIsNotHeldAgainstOtherThingsOrTheSameValue() {
        await(send(other, new Event.HighRisk("KP", false)));
        await(send(other, OLDER));
        cluster.runFor(ofSeconds(100));

        assertThat(change(SenderView.at(0), OLDER)).isInstanceOf(Fate.Saved.class);
    }

    @Test
    void ofManyWhoGiveANewThingDifferentValuesAtOnceOneIsSaved() {
        var fates = new ArrayList<Fate>();
        for (int i = 0; i < 30; i++) {
            var row = new Event.Account(Name.of("A"), Name.of("C" + i), null, null);
            cluster.clients.change(
                    cluster.hosts.get(i % 5), List.of(row), SenderView.NONE, result -> fates.addAll(result.fates()));
        }
        cluster.runUntil("all are answered", () -> fates.size() == 30);

        assertThat(saved()).hasSize(1);
        assertThat(fates).filteredOn(Fate.InConflict.class::isInstance).hasSize(29);
    }

    private Fate change(SenderView view, Event event) {
        var fates = new ArrayList<Fate>();
        cluster.clients.change(node, List.of(event), view, result -> fates.addAll(result.fates()));
        cluster.runUntil("it is answered", () -> !fates.isEmpty());
        return fates.getFirst();
    }

    @Test
    void anOfferThatLapsesUnderANewLeaderIsMadeAgainAndCountsOnce() {
        var older = sendAndCutOffOnceOffered(node, node.amendment(List.of(OLDER)));
        faults.kill(cluster.leader());
        cluster.runFor(ofSeconds(1));
        faults.healAll();

        assertThat(await(older)).isInstanceOf(Receipt.Stored.class);
        cluster.runFor(ofSeconds(2));
        assertThat(saved()).containsExactly(OLDER);
    }

    @Test
    void aChangeUnderWayIsNotSavedAboveItsTokensRevocation() {
        await(send(node, new Event.TokenGranted(new Grant("hash", "ana", Grant.Role.ADMIN))));
        var ana = new Author("hash", node.machine().monotonicNanos(), () -> true);
        var older = sendAndCutOffOnceOffered(node, new Amendment(List.of(OLDER), ana));
        await(send(other, new Event.TokenRevoked("hash")));
        faults.healAll();

        assertThat(await(older)).isEqualTo(new Receipt.Revoked());
        assertThat(saved()).doesNotContain(OLDER);
    }

    @Test
    void ofTwoChangesThatReplaceOneRetentionOnlyTheFirstCounts() {
        var answers = List.of(replaceKeepAll(node, 1_000_000_000), replaceKeepAll(other, 2_000_000_000));

        assertThat(answers.stream().map(this::await)).containsOnlyOnce(new Receipt.Outdated());
        assertThat(saved()).hasSize(1);
    }

    private CompletableFuture<Receipt> replaceKeepAll(Host host, long micros) {
        var change = host.amendment(List.of(new Event.RetentionChanged(new Retention(micros, micros))));
        return call(host, intake -> intake.save(new Amendment(change.events(), change.author(), Precondition.at(0))));
    }

    private void assertNewerStandsAfter(CompletableFuture<Receipt> older) {
        var receipt = await(older);
        assertThat(await(send(other, NEWER))).isInstanceOf(Receipt.Stored.class);
        faults.healAll();
        cluster.runUntilCalm();
        cluster.runFor(ofMillis(500));

        assertThat(saved()).endsWith(NEWER);
        if (receipt instanceof Receipt.Refused) {
            assertThat(saved()).doesNotContain(OLDER);
        }
    }

    /** The node asks whether the sender still waits just before it offers. */
    private CompletableFuture<Receipt> sendAndCutOffOnceOffered(Host host, Amendment change) {
        boolean[] isCutOff = {false};
        var author = new Author(change.author().tokenHash(), change.author().arrivedNanos(), () -> {
            if (!isCutOff[0]) {
                isCutOff[0] = true;
                cutOff(host);
            }
            return true;
        });
        var answer = call(host, intake -> intake.save(new Amendment(change.events(), author)));
        cluster.runUntil("it is offered", () -> isCutOff[0]);
        return answer;
    }

    private void cutOff(Host host) {
        faults.cutOff(List.of(host), cluster.hosts, Faults.Way.BOTH);
    }

    private CompletableFuture<Receipt> send(Host host, Event event) {
        return call(host, intake -> intake.save(host.amendment(List.of(event))));
    }

    private static CompletableFuture<Receipt> call(Host host, Function<Intake, CompletableFuture<Receipt>> request) {
        var receipt = new CompletableFuture<Receipt>();
        host.call(service -> request.apply(service.intake()), answer -> receipt.complete(answer.orElseThrow()));
        return receipt;
    }

    private Receipt await(CompletableFuture<Receipt> receipt) {
        cluster.runUntil("it is answered", receipt::isDone);
        return receipt.join();
    }

    private List<Event> saved() {
        return cluster.witness.saved.stream().map(Saved::event).toList();
    }
}
