package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Transfer;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.casework.Trace;

class TraceTest {
    private static final long WEEK_MICROS = TimeUnit.DAYS.toMicros(7);

    /** Few accounts and few times, so that money splits, merges, comes back and ties. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void agreesWithAPlainWalkThroughAllTransfers(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var staff = new Staff(cluster);
        var random = new SplittableRandom(seed);
        var all = IntStream.range(0, 400)
                .mapToObj(i -> transfer(
                        "T" + i,
                        "A" + random.nextInt(12),
                        "A" + random.nextInt(12),
                        random.nextLong(1, i % 10 == 0 ? 3000 : 100),
                        random.nextInt(60)))
                .toList();
        load(cluster, all);
        var exempt = Name.of("A0");
        var undone = all.stream().filter(_ -> random.nextInt(10) == 0).toList();
        staff.save(null, new Event.Flagged(exempt, Flag.EXEMPT_ACCOUNT, false));
        undone.forEach(each ->
                staff.save(null, staff.resolution(new Grant("", "ana", Grant.Role.ANALYST), Action.Verb.REJECT, each)));
        cluster.faults.kill(cluster.followers().getFirst());
        var inOrder = all.stream()
                .filter(each -> !undone.contains(each))
                .sorted(Comparator.comparingLong(Transfer::timeMicros))
                .toList();

        for (int i = 0; i < inOrder.size(); i += 9) {
            var origin = inOrder.get(i);
            int hops = 1 + random.nextInt(8);
            long within = 1L + random.nextInt(60);
            var money = new HashMap<Name, long[]>();
            money.computeIfAbsent(origin.payee(), _ -> new long[hops + 1])[0] = origin.amountMinor();
            var expected = new ArrayList<String>();
            boolean isCutShort = false;
            for (var later : inOrder.subList(i + 1, inOrder.size())) {
                boolean counts = later.isLeg()
                        && !later.payer().equals(exempt)
                        && later.timeMicros() <= origin.timeMicros() + within;
                long traced = counts ? carry(money, later, hops) : 0;
                isCutShort |= counts && traced < later.amountMinor() && money.get(later.payer())[hops] > 0;
                if (traced > 0) {
                    expected.add(later.id() + " " + traced);
                }
            }

            var trace = trace(staff, origin, hops, within);

            assertThat(isCutShort && trace.complete()).isFalse();
            assertThat(trace.legs())
                    .map(leg -> leg.transfer().id() + " " + leg.tracedMinor())
                    .isEqualTo(expected);
            assertThat(trace.resting())
                    .allMatch(rest -> rest.amountMinor()
                            == Arrays.stream(money.get(rest.account())).sum());
            assertThat(trace.resting().stream()
                            .mapToLong(Trace.Rest::amountMinor)
                            .sum())
                    .isEqualTo(origin.amountMinor());
        }
    }

    @Test
    void isIncompleteIfAPaymentLeftBehindWhatCameByTheLastHop() {
        var cluster = SimulatedCluster.withSeed(1);
        var origin = transfer("in", "V", "A", 100, 1);
        load(
                cluster,
                List.of(
                        origin,
                        transfer("1", "A", "B", 50, 2),
                        transfer("2", "A", "C", 50, 3),
                        transfer("3", "C", "B", 50, 4),
                        transfer("4", "B", "D", 100, 5)));
        var staff = new Staff(cluster);

        var cut = trace(staff, origin, 2, WEEK_MICROS);

        assertThat(cut.complete()).isFalse();
        assertThat(cut.resting()).contains(new Trace.Rest(Name.of("B"), 50, Trace.End.HOPS));
        assertThat(trace(staff, origin, 3, WEEK_MICROS).complete()).isTrue();
    }

    @Test
    void isIncompleteAtAnExemptAccount() {
        var cluster = SimulatedCluster.withSeed(1);
        var origin = transfer("in", "V", "SHOP", 100, 1);
        load(cluster, List.of(origin, transfer("on", "SHOP", "B", 100, 2)));
        var staff = new Staff(cluster);
        staff.save(null, new Event.Flagged(Name.of("SHOP"), Flag.EXEMPT_ACCOUNT, false));

        assertThat(trace(staff, origin, 5, WEEK_MICROS))
                .isEqualTo(new Trace(
                        List.of(), List.of(), List.of(new Trace.Rest(Name.of("SHOP"), 100, Trace.End.EXEMPT)), false));
    }

    @Test
    void isIncompleteWhereARetentionMayHaveForgottenALaterPayment() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var old = transfer("old", "V", "A", 100, 1);
        load(cluster, List.of(old, transfer("1", "A", "B", 95, 3)));
        cluster.runFor(ofSeconds(12));
        cluster.retain(new Retention(10_000_000, Retention.FOREVER));
        cluster.runUntil("both have left the graph", () -> cluster.witness.cutoff.edges() >= 2);
        var late = transfer("late", "W", "A", 100, 2);
        var fresh = transfer("fresh", "X", "C", 100, cluster.leader().wallMicros());
        load(cluster, List.of(late, fresh));

        assertThat(List.of(old, late))
                .map(origin -> trace(staff, origin, 5, WEEK_MICROS))
                .containsOnly(new Trace(
                        List.of(), List.of(), List.of(new Trace.Rest(Name.of("A"), 100, Trace.End.FORGOTTEN)), false));
        assertThat(trace(staff, fresh, 5, WEEK_MICROS).complete()).isTrue();
    }

    @Test
    void isIncompleteIfTheForgottenPaymentWasDatedAhead() {
        assertThatAPaymentDatedAheadIsMissed(SimulatedCluster.withSeed(1));
    }

    @Test
    @KnownBug(
            value =
                    "In format 4, a trace does not notice that a retention has forgotten a payment that was dated ahead",
            failsWith = "whether the trace is complete")
    void soItIsIfFormat4SavedIt() {
        assertThatAPaymentDatedAheadIsMissed(SimulatedCluster.inFormat(4, 1));
    }

    @Test
    @KnownBug(value = "A trace follows the imported copy of a returned payment", failsWith = "the legs of the trace")
    void theImportedCopyOfAReturnedPaymentCarriesNothing() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var origin = transfer("in", "V", "A", 100, 1);
        var banks = transfer("north:T1", "A", "B", 100, 2);
        load(cluster, List.of(origin, transfer("T1", "A", "B", 100, 2), banks));
        returnPart(staff, banks, 60);

        assertThat(trace(staff, origin, 5, WEEK_MICROS).legs())
                .as("the legs of the trace")
                .singleElement()
                .matches(leg -> leg.transfer().id().equals(banks.id()));
    }

    private static void assertThatAPaymentDatedAheadIsMissed(SimulatedCluster cluster) {
        load(cluster, List.of(transfer("ahead", "A", "B", 95, cluster.leader().wallMicros() + 60_000_000)));
        cluster.runFor(ofSeconds(12));
        cluster.retain(new Retention(10_000_000, Retention.FOREVER));
        cluster.runUntil("it has left the graph", () -> cluster.witness.cutoff.edges() >= 1);
        var origin = transfer("in", "V", "A", 100, cluster.leader().wallMicros());
        load(cluster, List.of(origin));

        assertThat(trace(new Staff(cluster), origin, 5, WEEK_MICROS).complete())
                .as("whether the trace is complete")
                .isFalse();
    }

    @Test
    void aForgottenLivePaymentThatWasDatedAheadCastsDoubtOnlyWhereItCouldBelong() {
        var cluster = SimulatedCluster.withSeed(1);
        long now = cluster.leader().wallMicros();
        cluster.decide(cluster.leader(), transfer("ahead", "A", "B", 95, now + 60_000_000));
        cluster.decide(cluster.leader(), transfer("far", "C", "B", 95, now + 2 * WEEK_MICROS));
        cluster.runFor(ofSeconds(12));
        cluster.retain(new Retention(10_000_000, Retention.FOREVER));
        cluster.runUntil("both have left the graph", () -> cluster.witness.cutoff.edges() >= 2);
        now = cluster.leader().wallMicros();
        var reachesA = transfer("1", "V", "W", 100, now);
        var reachesC = transfer("2", "V", "C", 100, now);
        load(cluster, List.of(reachesA, transfer("3", "W", "A", 100, now + 1), reachesC));
        var staff = new Staff(cluster);

        assertThat(trace(staff, reachesA, 5, WEEK_MICROS).complete()).isFalse();
        assertThat(trace(staff, reachesC, 5, WEEK_MICROS).complete()).isTrue();
        assertThat(trace(staff, reachesC, 5, 3 * WEEK_MICROS).complete()).isFalse();
    }

    @Test
    void whatWasReturnedRestsWithItsPayer() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var origin = transfer("in", "V", "A", 100, 1);
        var onward = transfer("on", "A", "B", 80, 2);
        load(cluster, List.of(origin, onward));
        returnPart(staff, origin, 10);
        returnPart(staff, onward, 50);

        assertThat(trace(staff, origin, 5, WEEK_MICROS).resting())
                .map(rest -> rest.account() + " " + rest.amountMinor())
                .containsExactly("A 60", "B 30", "V 10");
    }

    @Test
    void followsTheMoneyPastHundredsOfPaymentsThatCameBack() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var origin = transfer("in", "V", "A", 100, 1);
        var tries = IntStream.range(0, 200)
                .mapToObj(i -> transfer("T" + i, "A", "B", 100, 2))
                .toList();
        load(cluster, List.of(origin, transfer("out", "A", "C", 100, 3)));
        load(cluster, tries);
        tries.forEach(each -> returnPart(staff, each, 100));

        assertThat(trace(staff, origin, 5, WEEK_MICROS).resting())
                .containsExactly(new Trace.Rest(Name.of("C"), 100, null));
    }

    @Test
    void endsAtTenThousandLegsOfAHubAndSaysSo() {
        var cluster = SimulatedCluster.withSeed(1);
        var origin = transfer("in", "VICTIM", "HUB", 20_000, 1);
        load(cluster, List.of(origin));
        IntStream.range(0, 10_050)
                .mapToObj(i -> transfer("T" + i, "HUB", "B" + i, 1, 2))
                .gather(Gatherers.windowFixed(2010))
                .forEach(part -> load(cluster, part));

        var trace = trace(new Staff(cluster), origin, 5, WEEK_MICROS);

        assertThat(trace.legs()).hasSize(10_000);
        assertThat(trace.complete()).isFalse();
        assertThat(trace.resting().getFirst()).isEqualTo(new Trace.Rest(Name.of("HUB"), 10_000, Trace.End.LIMIT));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void reportsThatRaceEachOtherUnderFaultsOpenOneCase(long seed) {
        var cluster = new SimulatedCluster(seed, Shape::draw);
        var staff = new Staff(cluster);
        var reported = Stream.generate(cluster.world::harmless).limit(5).toList();
        cluster.save(reported);
        var lines = reported.stream()
                .map(each -> new OutcomeRequest.Line(new Sought.ById(each.id()), null, "a scam"))
                .toList();

        Seeds.play(seed, cluster, mischief -> {
            for (var line : Stream.of(lines, lines, lines).flatMap(List::stream).toList()) {
                cluster.scheduler.after(
                        Nanos.millis(200) * lines.indexOf(line),
                        () -> staff.<List<OutcomeRequest.Fate>>keepTrying(
                                (host, node) -> Staff.tell(host, node, List.of(line)),
                                fates -> fates.getFirst() instanceof OutcomeRequest.Fate.Reported,
                                _ -> {}));
            }
            mischief.play();
            cluster.runFor(ofSeconds(1));
            cluster.faults.healAll();
            cluster.runUntil("all are answered", staff::isIdle);
        });

        assertThat(cluster.witness.alerts)
                .filteredOn(alert -> alert.evidence().kind() == Reason.REPORT)
                .map(Alert::transfer)
                .containsExactlyInAnyOrderElementsOf(
                        reported.stream().map(Transfer::id).toList());
    }

    private static long carry(Map<Name, long[]> money, Transfer transfer, int hops) {
        long[] from = money.computeIfAbsent(transfer.payer(), _ -> new long[hops + 1]);
        long[] to = money.computeIfAbsent(transfer.payee(), _ -> new long[hops + 1]);
        long traced = 0;
        for (int hop = 0; hop < hops; hop++) {
            for (; from[hop] > 0 && traced < transfer.amountMinor(); traced++) {
                from[hop]--;
                to[hop + 1]++;
            }
        }
        return traced;
    }

    private static Trace trace(Staff staff, Transfer origin, int hops, long withinMicros) {
        Casework.Files files = staff.read(node -> node.casework().files(List.of(origin.id())));
        return staff.read(node -> node.casework().trace(files.items().getFirst(), hops, withinMicros));
    }

    private static void returnPart(Staff staff, Transfer transfer, long minor) {
        Casework.Files files = staff.read(node -> node.casework().files(List.of(transfer.id())));
        staff.save(
                null,
                new Event.OutcomeTold(new PaymentOutcome(
                        transfer.id(),
                        files.items().getFirst().position(),
                        PaymentOutcome.Kind.RETURNED,
                        "R1",
                        minor,
                        "",
                        false,
                        "north",
                        0,
                        0,
                        0,
                        0)));
    }

    private static void load(SimulatedCluster cluster, List<Transfer> history) {
        cluster.clients.save(
                cluster.leader(),
                new Chunk(history.getFirst().id().toString(), 0),
                history.stream().<Event>map(Event.History::new).toList());
        cluster.runUntil("it is loaded", cluster.clients::areIdle);
    }

    private static Transfer transfer(String id, String payer, String payee, long amountMinor, long timeMicros) {
        return new Transfer(Name.of(id), Name.of(payer), Name.of(payee), amountMinor, timeMicros, false, null);
    }
}
