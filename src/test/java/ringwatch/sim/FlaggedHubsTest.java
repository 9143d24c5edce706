package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** A hub and a wide identifier come near a mule and leave again. */
class FlaggedHubsTest {
    private static final int PAYERS = 22_000;
    private static final int HOLDERS = 2_000;
    private static final int SHOPS = 400;
    private static final int CHUNK_EVENTS = 2_000;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private int chunks;
    private int transfers;

    @BeforeEach
    void importBoth() {
        load(HOLDERS, i -> new Event.Account(Name.of("HOLDER" + i), Name.of("owner" + i), null, null));
        load(HOLDERS, i -> new Event.Identifier(Name.of("owner" + i), Name.of("device:kiosk"), false));
        load(PAYERS, i -> new Event.History(transfer("PAYER" + i, "HUB")));
        cluster.save(List.of(transfer("PAYER7", "FRIEND"), transfer("HOLDER7", "PAL"), transfer("PAYER0", "M")));
    }

    @Test
    void aNodeThatLostItsDiskDecidesInTimeWhileFlagsComeAndGo() {
        cluster.awaitTrim();
        var emptied = cluster.followers().getFirst();
        cluster.faults.emptyDisk(emptied).run();
        cluster.runUntil("it is back", emptied::isReady);
        cluster.runUntilCalm();
        cluster.runFor(ofSeconds(2));

        for (var pair : List.of(List.of("HUB", "FRIEND"), List.of("HOLDER0", "PAL"), List.of("M", "HUB"))) {
            flag(pair.getFirst(), true);
            assertEachNodeFinds(pair.getLast(), Reason.NEAR_MULE);
            assertEachNodeFinds("STRANGER");
            flag(pair.getFirst(), false);
            assertEachNodeFinds(pair.getLast());
        }
        cluster.healAndCheck();
    }

    @Test
    void aFlaggedHubKeepsItsNewNeighboursThroughRestarts() {
        flag("HUB", true);

        for (var host : cluster.hosts) {
            var restart = cluster.faults.kill(host);
            cluster.save(List.of(transfer("LATE" + host.id, "HUB")));
            restart.run();
            for (int i = 0; i < 10; i++) {
                cluster.save(List.of(transfer("LATE" + host.id, "P" + transfers), transfer("S" + transfers, "FRIEND")));
                cluster.runFor(ofMillis(100));
            }
            cluster.runUntil("it is back", host::isReady);
        }

        cluster.healAndCheck();
        assertThat(cluster.alerts()).hasSize(21 * cluster.hosts.size());
    }

    /** The simulator's edges cost no time, so stalls of the loops for long work stand for the reading at full size, before the flag and after. */
    @ParameterizedTest
    @CsvSource({"HUB, FRIEND", "HOLDER0, PAL"})
    void aFlagUnderLoadRefusesNobodyAndMakesNoAlertLate(String mule, String nearIt) {
        var sent = loadAround(nearIt, () -> {
            stallLongWork();
            cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of(mule), Flag.MULE, false)));
            cluster.runFor(ofMillis(1_500));
            stallLongWork();
        });

        assertThat(outcomesOf(sent)).noneMatch(FlaggedHubsTest::timedOut);
        cluster.healAndCheck();
    }

    /** A flag waits 15 s at most. Here the reading takes a second longer, so checks wait for the neighbours. */
    @ParameterizedTest
    @CsvSource({"HUB, FRIEND", "HOLDER0, PAL"})
    void norDoesOneWhoseNeighboursAreReadAfterIt(String mule, String nearIt) {
        var sent = loadAroundAFlagThatIsReadLate(mule, nearIt);

        assertThat(outcomesOf(sent)).anyMatch(FlaggedHubsTest::timedOut);
        assertThat(outcomesOf(sent.subList(sent.size() * 5 / 7, sent.size()))).noneMatch(FlaggedHubsTest::timedOut);
        cluster.healAndCheck();
    }

    @Test
    @KnownBug(
            value = "A mule's neighbours that were not read ahead time out other banks' transfers while they are read",
            failsWith = "timeouts of other banks")
    void neighboursThatAreReadLateTimeOutNobody() {
        assertThat(outcomesOf(loadAroundAFlagThatIsReadLate("HUB", "FRIEND")).stream()
                        .filter(FlaggedHubsTest::timedOut)
                        .count())
                .as("timeouts of other banks")
                .isZero();
    }

    private List<Transfer> loadAroundAFlagThatIsReadLate(String mule, String nearIt) {
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(16)));
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of(mule), Flag.MULE, false)));
        cluster.runFor(ofSeconds(13));
        return loadAround(nearIt, () -> cluster.runFor(ofMillis(50)));
    }

    /** The load is 70 percent of the capacity. None of it may be refused, and payments near the mule must alert in time. */
    private List<Transfer> loadAround(String nearIt, Runnable flagging) {
        cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(700));
        var sent = new ArrayList<>(cluster.flood(1_600, ofSeconds(7)));
        cluster.runFor(ofSeconds(2));

        flagging.run();
        var near = new ArrayList<Transfer>();
        for (int i = 0; i < 10; i++) {
            near.add(transfer("S" + transfers, nearIt));
            cluster.clients.submitOnce(cluster.hosts.get(i % cluster.hosts.size()), List.of(near.getLast()), _ -> {});
            cluster.runFor(ofMillis(100));
        }
        cluster.runFor(ofSeconds(4));

        assertThat(near)
                .allSatisfy(transfer -> assertThat(cluster.alertsFor(transfer)).hasSize(1));
        cluster.runFor(ofSeconds(1));
        assertThat(outcomesOf(sent)).hasSameSizeAs(sent).allMatch(Outcome.Decided.class::isInstance);
        return sent;
    }

    private void stallLongWork() {
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(1)));
    }

    private static boolean timedOut(Outcome outcome) {
        return ((Outcome.Decided) outcome).row().timedOut();
    }

    /** As above, a stall stands for the reading at full size. The payees have transfers and links, but none near the flagged account. */
    @ParameterizedTest
    @CsvSource({"HUB, FRIEND, false", "HOLDER0, PAL, false", "HUB, FRIEND, true", "HOLDER0, PAL, true"})
    void aFlagTimesOutNoTransferBetweenStrangers(String mule, String nearIt, boolean isImported) {
        var banks = banksThatPayShops();
        banks.begin(Banks.ALL, 300, ofSeconds(3));
        cluster.runFor(ofSeconds(1));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.millis(300)));
        var chunk = isImported ? new Chunk("hubs", chunks++) : null;
        cluster.clients.save(cluster.leader(), chunk, List.of(new Event.Flagged(Name.of(mule), Flag.MULE, false)));
        cluster.runFor(ofSeconds(1));
        assertEachNodeFinds(nearIt, Reason.NEAR_MULE);
        cluster.runFor(ofSeconds(2));

        assertThat(banks.all().timeouts() + banks.all().refused()).isZero();
        cluster.healAndCheck();
    }

    /** Its customer is given the wide identifier, or it passes to a customer who has that. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesALinkThatAMuleGainsAfterItsFlag(boolean isRow) {
        var banks = banksThatPayShops();
        save(null, List.of(new Event.Account(Name.of("M"), Name.of("runner"), null, null)));
        flag("M", true);
        banks.begin(Banks.ALL, 300, ofSeconds(3));
        cluster.runFor(ofSeconds(1));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.millis(300)));
        Event link = isRow
                ? new Event.Account(Name.of("M"), Name.of("owner0"), null, null)
                : new Event.Identifier(Name.of("runner"), Name.of("device:kiosk"), false);
        cluster.clients.save(cluster.leader(), null, List.of(link));
        cluster.runFor(ofSeconds(1));
        assertEachNodeFinds("PAL", Reason.NEAR_MULE);
        cluster.runFor(ofSeconds(2));

        assertThat(banks.all().timeouts() + banks.all().refused()).isZero();
        cluster.healAndCheck();
    }

    @Test
    void norDoesTheEndOfItsIdentifiersExemption() {
        var banks = banksThatPayShops();
        var kiosk = Name.of("device:kiosk");
        save(null, List.of(new Event.Flagged(kiosk, Flag.EXEMPT_IDENTIFIER, false)));
        flag("HOLDER0", true);
        banks.begin(Banks.ALL, 300, ofSeconds(3));
        cluster.runFor(ofSeconds(1));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.millis(300)));
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(kiosk, Flag.EXEMPT_IDENTIFIER, true)));
        cluster.runFor(ofSeconds(1));
        assertEachNodeFinds("PAL", Reason.NEAR_MULE);
        cluster.runFor(ofSeconds(2));

        assertThat(banks.all().timeouts() + banks.all().refused()).isZero();
        cluster.healAndCheck();
    }

    /** The live traffic, for whose sake the first chunk waits, ends meanwhile. */
    @Test
    void noChunkOvertakesOneThatWaitsForItsReading() {
        cluster.decide(cluster.leader(), transfer("S", "T"));
        cluster.runFor(ofMillis(800));
        stallLongWork();

        for (boolean remove : List.of(false, true)) {
            var flag = new Event.Flagged(Name.of("HUB"), Flag.MULE, remove);
            cluster.clients.save(cluster.leader(), new Chunk("hubs", chunks++), List.of(flag));
            cluster.runFor(ofMillis(20));
        }
        cluster.runUntil("both are saved", cluster.clients::areIdle);

        assertEachNodeFinds("HUB");
    }

    @Test
    void aNodeThatCannotPrepareKeepsNoMuleUnflagged() {
        cluster.faults.stall(cluster.followers().getFirst(), "slow", Nanos.seconds(20));

        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of("HUB"), Flag.MULE, false)));
        cluster.runFor(ofSeconds(16));

        assertThat(cluster.decide(cluster.leader(), transfer("S", "HUB")).reasons())
                .containsExactly(Reason.MULE);
    }

    @Test
    void aHubsFlagWaitsForItsSurroundingsAndNoOtherFlagDoes() {
        cluster.hosts.forEach(host -> host.answerNanos = Nanos.millis(1));
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of("HUB"), Flag.MULE, false)));
        cluster.runFor(ofSeconds(2));
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of("M"), Flag.MULE, false)));
        cluster.runFor(ofSeconds(14));

        assertThat(cluster.decide(cluster.leader(), transfer("S", "M")).reasons())
                .contains(Reason.MULE);
        assertThat(cluster.decide(cluster.leader(), transfer("S", "HUB")).reasons())
                .doesNotContain(Reason.MULE);
        cluster.runFor(ofSeconds(35));
        assertThat(cluster.decide(cluster.leader(), transfer("S", "HUB")).reasons())
                .contains(Reason.MULE);
    }

    @Test
    void aNodeThatMissedAFlagIsNotReadyBeforeItHasTheNeighbours() {
        cluster.awaitTrim();
        var away = cluster.followers().getFirst();
        var restart = cluster.faults.kill(away);
        cluster.runFor(ofSeconds(1));
        flag("HUB", true);

        restart.run();
        cluster.faults.stall(away, "slow", Nanos.seconds(4));
        cluster.runFor(ofSeconds(3));

        assertThat(away.isReady()).isFalse();
        cluster.runUntil("it is back", away::isReady);
    }

    /** While a hub is flagged, each payment to one of 400 holders of a phone has the accounts of all of them listed. */
    @Test
    void costlyMuleChecksCostOnlyTheirSender() {
        flagHubBesideAHostel();
        cluster.hosts.forEach(host -> host.answerNanos = Nanos.micros(200));
        var cheap = new Banks(cluster);
        cheap.begin(Banks.ALL.subList(0, 1), 400, ofSeconds(4));
        cluster.runFor(ofSeconds(2));

        for (int i = 0; i < 200; i++) {
            var costly = List.of(transfer("costly:", "S" + transfers, "LODGER" + i));
            cluster.clients.submitOnce("costly", cluster.scheduler.pick(cluster.hosts), costly, 0, _ -> {});
            cluster.runFor(ofMillis(10));
        }

        assertThat(cheap.all().timeouts() + cheap.all().refused()).isZero();
    }

    /** Once it is held back, the costly bank gets fewer transfers in than the other sends. */
    @Test
    void aFloodOfCostlyMuleChecksGetsOnlyItsSenderRefused() {
        var cheap = bankBesideAFloodOfCostlyChecks();

        assertThat(cheap.all().refused()).isZero();
        assertThat(cheap.between(3, 9).timeouts()).isZero();
    }

    @Test
    void anAdminsTokenPaysForTheCostlyChecksThatItSendsInABanksName() {
        cluster.faults.shareCores(2);

        var cheap = bankBesideAFloodOfCostlyChecks("admin");

        assertThat(cheap.all().refused()).isZero();
        assertThat(cheap.between(3, 9).timeouts()).isZero();
    }

    @Test
    void aFloodOfCostlyMuleChecksLeavesOthersTheCoresThatTheyNeed() {
        cluster.faults.shareCores(2);

        var cheap = bankBesideAFloodOfCostlyChecks();

        assertThat(cheap.all().refused()).isZero();
        assertThat(cheap.between(3, 9).timeouts()).isZero();
    }

    @Test
    @KnownBug(
            value =
                    "Where nodes are short of cores, a flood of costly mule checks times out other banks' transfers as it begins",
            failsWith = "timeouts of other banks")
    void aFloodOfCostlyMuleChecksTimesOutNobodyElseAsItBegins() {
        cluster.faults.shareCores(2);

        assertThat(bankBesideAFloodOfCostlyChecks().all().timeouts())
                .as("timeouts of other banks")
                .isZero();
    }

    /** The flood begins after two of its nine seconds. */
    private Banks bankBesideAFloodOfCostlyChecks() {
        return bankBesideAFloodOfCostlyChecks("costly");
    }

    private Banks bankBesideAFloodOfCostlyChecks(String token) {
        flagHubBesideAHostel();
        cluster.hosts.forEach(host -> host.answerNanos = Nanos.micros(50));
        var cheap = new Banks(cluster);
        cheap.begin(Banks.ALL.subList(0, 1), 400, ofSeconds(9));
        cluster.runFor(ofSeconds(2));

        for (int i = 0; i < 700; i++) {
            var costly = IntStream.range(0, 20).mapToObj(line -> transfer("costly:", "S" + transfers, "LODGER" + line));
            cluster.clients.submitOnce(token, cluster.scheduler.pick(cluster.hosts), costly.toList(), 0, _ -> {});
            cluster.runFor(ofMillis(10));
        }
        return cheap;
    }

    /** Each shop has a phone in common with three others, and twenty customers who pay other shops too. */
    private Banks banksThatPayShops() {
        load(SHOPS, i -> new Event.Account(Name.of("SHOP" + i), Name.of("keeper" + i), null, null));
        load(SHOPS, i -> new Event.Identifier(Name.of("keeper" + i), Name.of("phone:" + i / 4), false));
        load(20 * SHOPS, i -> new Event.History(transfer("BUYER" + i / 5, "SHOP" + i % SHOPS)));
        var banks = new Banks(cluster);
        banks.transfers = () -> transfer("S" + transfers, "SHOP" + transfers % SHOPS);
        return banks;
    }

    private void flagHubBesideAHostel() {
        var lodgers = IntStream.range(0, 400)
                .boxed()
                .<Event>flatMap(i -> Stream.of(
                        new Event.Account(Name.of("LODGER" + i), Name.of("lodger" + i), null, null),
                        new Event.Identifier(Name.of("lodger" + i), Name.of("phone:hostel"), false)));
        save(new Chunk("hubs", chunks++), lodgers.toList());
        // As a neighbour it has all the others listed, and being exempt it leads none of them to the hub.
        save(null, List.of(new Event.Flagged(Name.of("LODGER399"), Flag.EXEMPT_ACCOUNT, false)));
        load(1, _ -> new Event.History(transfer("LODGER399", "HUB")));
        flag("HUB", true);
    }

    private List<Outcome> outcomesOf(List<Transfer> sent) {
        return sent.stream()
                .flatMap(transfer -> cluster.clients.outcomes(transfer.id()).stream())
                .toList();
    }

    /** Checks go to the nodes by position, so several are needed to reach each. */
    private void assertEachNodeFinds(String payee, Reason... reasons) {
        for (int i = 0; i < 3 * cluster.hosts.size(); i++) {
            var row = cluster.decide(cluster.leader(), transfer("S" + transfers, payee));
            assertThat(Stream.concat(row.reasons().stream(), row.weakReasons().stream()))
                    .containsExactly(reasons);
        }
    }

    private void flag(String account, boolean set) {
        save(null, List.of(new Event.Flagged(Name.of(account), Flag.MULE, !set)));
    }

    private void load(int count, IntFunction<Event> event) {
        for (int from = 0; from < count; from += CHUNK_EVENTS) {
            var events =
                    IntStream.range(from, Math.min(count, from + CHUNK_EVENTS)).mapToObj(event);
            save(new Chunk("hubs", chunks++), events.toList());
        }
    }

    private void save(Chunk chunk, List<Event> events) {
        cluster.clients.save(cluster.leader(), chunk, events);
        cluster.runUntil("it is saved", cluster.clients::areIdle);
    }

    private Transfer transfer(String payer, String payee) {
        return transfer("", payer, payee);
    }

    private Transfer transfer(String idSpace, String payer, String payee) {
        return new Transfer(Name.of(idSpace + "X" + ++transfers), Name.of(payer), Name.of(payee), 100, 1, false, null);
    }
}
