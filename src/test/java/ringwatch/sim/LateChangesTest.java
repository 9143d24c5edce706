package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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
import ringwatch.base.model.Retention;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Premise;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Receipt;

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

        assertThat(saved()).containsExactly(NEWER);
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

        assertThat(await(older)).isInstanceOf(Receipt.Refused.class);
        assertThat(saved()).containsExactly(NEWER);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100})
    void whenTheNetworkHeldItUpAndItHasABound(int seconds) {
        long bound = ((Receipt.Stored) await(send(other, NEWER))).firstPosition();
        await(send(other, NEWER));
        cluster.runFor(ofSeconds(seconds));

        assertThat(await(sendAfter(bound, OLDER))).isEqualTo(new Receipt.Overtaken());
        assertThat(saved()).doesNotContain(OLDER);
        assertThat(await(sendAfter(bound + 1, OLDER))).isInstanceOf(Receipt.Stored.class);
    }

    @Test
    void aBoundFromBeforeARestoreIsRefusedIfItLiesBeyondTheLog() {
        long last = ((Receipt.Stored) await(send(other, NEWER))).firstPosition();

        assertThat(await(sendAfter(last + 1, OLDER))).isEqualTo(new Receipt.Overtaken());
    }

    @Test
    void aBoundIsNotHeldAgainstOtherThingsOrTheSameWish() {
        await(send(other, new Event.HighRisk("KP", false)));
        await(send(other, OLDER));

        assertThat(await(sendAfter(0, OLDER))).isInstanceOf(Receipt.Stored.class);
    }

    @Test
    void aChangeThatFollowsItsOppositeIsSavedByANodeThatHadNotSeenThat() {
        cutOff(node);
        await(send(other, OLDER));
        var newer = sendUnbound(NEWER, () -> true);
        faults.healAll();

        assertThat(await(newer)).isInstanceOf(Receipt.Stored.class);
    }

    @Test
    void whenItsSenderGivesUpJustAfterASignOfLife() {
        cutOff(node);
        await(send(other, NEWER));
        int[] asked = {0};
        var older = sendUnbound(OLDER, () -> {
            if (asked[0]++ == 0) {
                cutOff(node);
            }
            return asked[0] == 1;
        });
        faults.healAll();
        cluster.runUntil("it is asked for a sign of life", () -> asked[0] > 0);
        await(send(other, NEWER));
        faults.healAll();
        await(older);

        assertThat(saved()).endsWith(NEWER);
    }

    /** An action reads its subject first, and a large request is saved in parts. */
    @Test
    void whenItsSenderGivesUpBeforeItIsHandedOver() {
        long whenLastThere = ((Receipt.Stored) await(send(other, NEWER))).firstPosition();
        await(send(node, NEWER));

        var older = sendGuarded(
                node, OLDER, new Author.Watch(whenLastThere, () -> CompletableFuture.completedFuture(false)));

        assertThat(await(older)).isInstanceOf(Receipt.Refused.class);
        assertThat(saved()).doesNotContain(OLDER);
    }

    /** HTTP/1 can be asked only a few times, and a delayed acknowledgement makes each take 40 ms. */
    @Test
    void manyWhoChangeOneThingAtOnceAreAllSavedWithFewSignsOfLife() {
        keepChanging(0);
        var asked = new int[30];
        var answers = IntStream.range(0, asked.length)
                .mapToObj(i -> sendGuarded(
                        cluster.hosts.get(i % cluster.hosts.size()), accountOf("C" + i), new Author.Watch(0, () -> {
                            asked[i]++;
                            var isThere = new CompletableFuture<Boolean>();
                            cluster.scheduler.after(Nanos.millis(40), () -> isThere.complete(true));
                            return isThere;
                        })))
                .toList();

        assertThat(answers.stream().map(this::await)).hasOnlyElementsOfType(Receipt.Stored.class);
        assertThat(IntStream.of(asked)).allMatch(times -> times <= 3);
    }

    @Test
    void thePlacesOfADeadNodeKeepNobodyFromChangingTheSameThing() {
        assertThat(await(send(other, accountOf("first")))).isInstanceOf(Receipt.Stored.class);
        for (int i = 0; i < 30; i++) {
            var change = guarded(node, accountOf("C" + i), new Author.Watch(0, CompletableFuture::new));
            node.call(service -> service.intake().save(change), _ -> {});
        }
        cluster.runFor(ofMillis(100));
        faults.kill(node);

        assertThat(await(send(other, accountOf("last")))).isInstanceOf(Receipt.Stored.class);
    }

    private void keepChanging(int round) {
        var _ = send(other, accountOf("R" + round)).thenRun(() -> keepChanging(round + 1));
    }

    private static Event accountOf(String customer) {
        return new Event.Account(Name.of("A"), Name.of(customer), null, null);
    }

    private CompletableFuture<Receipt> sendUnbound(Event event, BooleanSupplier isThere) {
        return sendGuarded(
                node,
                event,
                new Author.Watch(Long.MAX_VALUE, () -> CompletableFuture.completedFuture(isThere.getAsBoolean())));
    }

    private CompletableFuture<Receipt> sendAfter(long position, Event event) {
        return sendGuarded(node, event, new Author.Bound(position));
    }

    private static CompletableFuture<Receipt> sendGuarded(Host host, Event event, Author.Guard guard) {
        var change = guarded(host, event, guard);
        return call(host, intake -> intake.save(change));
    }

    private static Amendment guarded(Host host, Event event, Author.Guard guard) {
        var author = new Author(host.config.adminTokenHash(), host.machine().monotonicNanos(), () -> true, guard);
        return new Amendment(List.of(event), author);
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
        var premise = new Premise.RetentionIs(Retention.KEEP_ALL);
        return call(host, intake -> intake.save(new Amendment(change.events(), change.author(), premise)));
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
