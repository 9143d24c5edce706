package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Event;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.OutcomeRequest.Fate;
import ringwatch.serve.casework.Duplicates.Sign;
import ringwatch.serve.casework.OutcomeRules.Wish;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.query.Results;

/** Banks contradict and repeat each other through different nodes, while nodes and disks fail. The oracle judges every later decision. */
class OutcomesUnderFaultsTest {
    private static final List<Wish> WISHES = List.of(
            Wish.of(Kind.SETTLED),
            Wish.of(Kind.REJECTED),
            new Wish(Kind.RETURNED, "all", 0, "", Sign.NONE),
            new Wish(Kind.RETURNED, "a", 50_000, "", Sign.NONE),
            new Wish(Kind.RETURNED, "b", 50_000, "", Sign.NONE),
            new Wish(Kind.RETURNED, "b", 1, "", Sign.NONE),
            new Wish(Kind.RETURNED, "c", 50_000, "", Sign.NONE),
            new Wish(Kind.RETURN_REJECTED, "all", 0, "", Sign.NONE),
            new Wish(Kind.RETURN_REJECTED, "a", 0, "", Sign.NONE));

    /** A longer search sets {@code -Dseeds}. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachCountsOnceAndNoneContradictsAnother(long seed) {
        var cluster = new SimulatedCluster(seed, Shape::draw);
        var staff = new Staff(cluster);
        var rings = Stream.generate(() -> cluster.openRing(3)).limit(8).toList();
        var acknowledged = new ArrayList<Saved>();

        Seeds.play(seed, cluster, mischief -> {
            for (var ring : rings) {
                long at = cluster.scheduler.between(0, Nanos.seconds(1));
                for (int i = 0; i < 4; i++) {
                    var wishes = List.of(cluster.scheduler.pick(WISHES), cluster.scheduler.pick(WISHES));
                    cluster.scheduler.after(at, () -> tell(staff, ring.legs().getFirst(), wishes, acknowledged::add));
                }
                cluster.scheduler.after(
                        at + Nanos.millis(20),
                        () -> cluster.clients.submit(cluster.leader(), List.of(ring.closingLeg())));
            }
            mischief.play();
            cluster.runFor(ofSeconds(2));
            cluster.faults.healAll();
            cluster.runUntil("all are answered", staff::isIdle);
        });

        assertThat(cluster.witness.saved).containsAll(acknowledged);
        for (var ring : rings) {
            var outcomes = outcomesOf(cluster, ring.legs().getFirst());
            assertThat(outcomes)
                    .isNotEmpty()
                    .extracting(PaymentOutcome::kind, PaymentOutcome::returnId)
                    .doesNotHaveDuplicates();
            long returned = 0;
            for (var outcome : outcomes) {
                returned += outcome.kind() == Kind.RETURN_REJECTED ? -outcome.amountMinor() : outcome.amountMinor();
                assertThat(returned).isBetween(0L, 100_000L);
            }
            if (outcomes.stream().anyMatch(it -> it.kind() == Kind.REJECTED)) {
                assertThat(outcomes.getLast().kind()).isEqualTo(Kind.REJECTED);
                assertThat(outcomes).noneMatch(it -> it.kind() == Kind.SETTLED);
                assertThat(returned).isZero();
            }
        }
    }

    @Test
    void aRingIsWeakOnceALegIsRejectedOrReturnedInFullAndNotBefore() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);

        var decisions = Stream.of(List.of(0), List.of(1), List.of(2), List.of(3), List.of(0, 3, 4))
                .map(chosen -> {
                    var ring = cluster.openRing(3);
                    tell(
                            staff,
                            ring.legs().getFirst(),
                            chosen.stream().map(WISHES::get).toList(),
                            _ -> {});
                    cluster.runUntil("it is answered", staff::isIdle);
                    return cluster.decide(cluster.leader(), ring.closingLeg()).decision();
                });

        assertThat(decisions)
                .containsExactly(Decision.HOLD, Decision.APPROVE, Decision.APPROVE, Decision.HOLD, Decision.APPROVE);
        cluster.healAndCheck();
    }

    @Test
    void itIsStrongAgainWhileAReturnThatMadeItWholeIsTakenBack() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);

        var decisions = Stream.of(List.of(2, 7), List.of(3, 4, 8), List.of(3, 4, 8, 6), List.of(2, 8))
                .map(chosen -> {
                    var ring = cluster.openRing(3);
                    tell(
                            staff,
                            ring.legs().getFirst(),
                            chosen.stream().map(WISHES::get).toList(),
                            _ -> {});
                    cluster.runUntil("it is answered", staff::isIdle);
                    return cluster.decide(cluster.leader(), ring.closingLeg()).decision();
                });

        assertThat(decisions).containsExactly(Decision.HOLD, Decision.HOLD, Decision.APPROVE, Decision.APPROVE);
        cluster.healAndCheck();
    }

    @Test
    void anOutcomeIsForgottenWithItsTransferAndDoesNotPassToTheNextWithThatId() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var transfer = cluster.world.harmless();
        cluster.decide(cluster.leader(), transfer);
        tell(staff, transfer, List.of(Wish.of(Kind.REJECTED)), _ -> {});
        cluster.runUntil("it is answered", staff::isIdle);
        cluster.retain(new Retention(1_000_000, 1_000_000));
        cluster.runFor(ofSeconds(3));

        cluster.decide(cluster.leader(), transfer);
        tell(staff, transfer, List.of(Wish.of(Kind.SETTLED)), _ -> {});
        cluster.runUntil("it is answered", staff::isIdle);

        assertThat(outcomesOf(cluster, transfer))
                .extracting(PaymentOutcome::kind)
                .containsExactly(Kind.REJECTED, Kind.SETTLED);
        cluster.healAndCheck();
    }

    @Test
    void theFeedOfOutcomesTellsOnlyAReaderWhoHasMissedOneThatItIsForgotten() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        LongFunction<Results.Page<OutcomeSink.Told>> after =
                cursor -> staff.read(node -> node.casework().outcomes(cursor, 100));
        Runnable settleOne = () -> {
            var transfer = cluster.world.harmless();
            cluster.decide(cluster.leader(), transfer);
            tell(staff, transfer, List.of(Wish.of(Kind.SETTLED)), _ -> {});
            cluster.runUntil("it is answered", staff::isIdle);
        };
        Collections.nCopies(30, settleOne).forEach(Runnable::run);
        var old = after.apply(0).items();
        cluster.retain(new Retention(5_000_000, 5_000_000));
        cluster.runFor(ofSeconds(15));
        settleOne.run();

        assertThat(old).hasSize(30).map(OutcomeSink.Told::position).isSorted();
        assertThat(after.apply(old.get(28).position()).missed()).isTrue();
        assertThat(after.apply(Results.BEFORE_FIRST).missed()).isTrue();
        assertThat(after.apply(old.get(29).position()).items())
                .hasSize(1)
                .isEqualTo(after.apply(0).items());
        cluster.healAndCheck();
    }

    private static void tell(Staff staff, Transfer transfer, List<Wish> wishes, Consumer<Saved> onAcknowledged) {
        var lines = wishes.stream()
                .map(wish -> new OutcomeRequest.Line(new Sought.ById(transfer.id()), wish, null))
                .toList();
        staff.<List<Fate>>keepTrying(
                (host, node) -> Staff.tell(host, node, lines),
                fates -> fates.stream().noneMatch(Fate.Failed.class::isInstance),
                fates -> fates.forEach(fate -> {
                    if (fate instanceof Fate.Saved(var told)) {
                        onAcknowledged.accept(new Saved(told.position(), new Event.OutcomeTold(told.outcome())));
                    }
                }));
    }

    private static List<PaymentOutcome> outcomesOf(SimulatedCluster cluster, Transfer transfer) {
        return cluster.witness.saved.stream()
                .flatMap(saved ->
                        saved.event() instanceof Event.OutcomeTold(var outcome) ? Stream.of(outcome) : Stream.empty())
                .filter(outcome -> outcome.transfer().equals(transfer.id()))
                .toList();
    }
}
