package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.mesh.HardChecks;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.casework.Standing;

/** Simulated work takes no time, but hard searches keep their pace by the work that they count. */
@ParameterizedClass(name = "graded: {0}")
@ValueSource(booleans = {false, true})
class HardSearchesTest {
    private static final int CHUNK_PAIRS = 1000;

    /** Wide enough for a search to be hard even on a quiet node. */
    private static final int OTHER_SIZE = 8 * CHUNK_PAIRS;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final boolean isGraded;
    private int sent;

    HardSearchesTest(boolean isGraded) {
        this.isGraded = isGraded;
        cluster.clients.save(
                cluster.leader(), null, List.of(Graded.change(isGraded ? Graded.DEFAULTS : Rules.DEFAULT)));
        cluster.runUntil("it is saved", cluster.clients::areIdle);
    }

    @Test
    void paymentsBetweenUnconnectedCrowdsAllEndInTime() {
        int size = 3 * CHUNK_PAIRS;
        loadCrowds("F", size);
        cluster.runUntilCalm();

        flood("F", size, 200);
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.rows())
                .filteredOn(row -> row.id().toString().startsWith("flood:"))
                .hasSize(200);
        assertThat(hardChecks()).isEmpty();
        assertThat(cluster.decide(cluster.leader(), closing("flood", "F", size)).reasons())
                .isEmpty();
    }

    @Test
    void floodOfHardSearchesIsNamedAndDelaysNoOtherBankEvenAfterARestart() {
        int size = 3 * CHUNK_PAIRS;
        loadCrowds("F", size);
        loadBridge("F", size, 1000);
        loadCrowds("O", OTHER_SIZE);
        loadBridge("O", OTHER_SIZE, 100);
        cluster.runUntilCalm();

        flood("F", size, 400);
        cluster.runUntil("it is over its quota", () -> hardChecks().anyMatch(HardChecks::overQuota));
        anotherBankIsServed();

        cluster.hosts.stream().map(cluster.faults::kill).toList().forEach(Runnable::run);
        cluster.runUntil("it is named again", () -> hardChecks().findAny().isPresent());
        cluster.runUntil("all are ready", () -> cluster.hosts.stream().allMatch(Host::isReady));
        cluster.runFor(ofSeconds(1));
        anotherBankIsServed();
    }

    @Test
    void longCheckIsDecidedInTimeWhileHardSearchesAreStuckAndTheseEndWithTheirAlerts() {
        loadCrowds("L", 24 * CHUNK_PAIRS);
        loadBridge("L", 24 * CHUNK_PAIRS, 100);
        loadCrowds("S", 3 * CHUNK_PAIRS);
        loadBridge("S", 3 * CHUNK_PAIRS, 100);
        var large = closing("bank", "L", 24 * CHUNK_PAIRS);
        cluster.runUntilCalm();
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(8)));

        assertThat(cluster.decide(cluster.leader(), large).reasons()).containsExactly(Reason.TIMEOUT);
        cluster.runFor(ofSeconds(6));
        var row = cluster.decide(cluster.leader(), closing("bank", "S", 3 * CHUNK_PAIRS));
        assertThat(row.timedOut()).isFalse();
        assertThat(isGraded ? row.weakReasons() : row.reasons()).containsExactly(Reason.RING);
        assertThat(cluster.alertsFor(large)).isEmpty();

        cluster.runFor(ofSeconds(4));
        assertThat(cluster.alertsFor(large)).hasSize(1);
    }

    @Test
    void hundredsOfHardSearchesThatStayOwedDoNotStopAnotherBank() {
        int size = 2 * CHUNK_PAIRS;
        loadCrowds("F", size);
        cluster.runUntilCalm();
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(8)));

        flood("F", size, 700);
        cluster.runFor(ofSeconds(6));

        assertThat(cluster.rows()).filteredOn(Row::timedOut).hasSizeGreaterThan(512);
        assertThat(cluster.decide(cluster.leader(), cluster.world.harmless()).timedOut())
                .isFalse();
    }

    /** Simulated searches take no time, so slow checks stand for the queues that they make. By number the other bank sends more. */
    @Test
    void whileHardSearchesMakeQueuesOnlyTheirSenderIsRefused() {
        int size = 3 * CHUNK_PAIRS;
        loadCrowds("F", size);
        loadBridge("F", size, 1000);
        cluster.runUntilCalm();
        cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(3000));
        var other = new Banks(cluster);
        other.begin(Banks.ALL.subList(0, 1), 400, ofSeconds(7));
        cluster.runFor(ofSeconds(3));

        var hard = Stream.generate(() -> closing("flood", "F", size)).limit(900).toList();
        for (var transfer : hard) {
            cluster.clients.submitOnce("flood", cluster.scheduler.pick(cluster.hosts), List.of(transfer), 0, _ -> {});
            cluster.runFor(ofMillis(3));
        }
        cluster.runFor(ofSeconds(2));

        assertThat(other.all().refused()).isZero();
        assertThat(hard)
                .anyMatch(transfer -> cluster.clients.outcomes(transfer.id()).getFirst() instanceof Outcome.Refused);
    }

    @Test
    void anEasyCheckThatDiesWithItsNodeAlertsInTimeThoughItsSenderHasManyHardOnes() {
        int size = OTHER_SIZE;
        loadCrowds("F", size);
        loadBridge("F", size, 1000);
        load(new Chunk("ring", 0), Stream.of(transfer("A", "B", 100, 1), transfer("B", "C", 100, 2)));
        cluster.runUntilCalm();
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(8)));
        flood("F", size, 200);
        cluster.runFor(ofSeconds(1));
        cluster.runUntil(
                "many are hard", () -> hardChecks().mapToInt(HardChecks::count).sum() > 150);

        var easy = new Transfer(Name.of("flood:easy"), Name.of("C"), Name.of("A"), 100, 3, false, null);
        var owner = cluster.hosts.stream()
                .filter(host -> !host.equals(cluster.leader()))
                .min(Comparator.comparingInt(
                        host -> host.status().orElseThrow().hardChecks().size()))
                .orElseThrow();
        for (var loop : List.of("check-0", "check-1")) {
            cluster.hosts.forEach(host -> cluster.faults.stall(host, loop, Nanos.millis(300)));
        }
        cluster.clients.submit(owner, List.of(easy));
        cluster.runUntil(
                "it is saved",
                () -> cluster.witness
                        .ledger
                        .owed()
                        .through(Long.MAX_VALUE)
                        .anyMatch(subject -> subject.transfer().id().equals(easy.id())));
        cluster.faults.kill(owner);
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.alertsFor(easy)).hasSize(1);
    }

    @Test
    void oneRequestOfSearchesThatTakeASecondTogetherPutsNobodyOverAQuota() {
        loadCrowds("F", CHUNK_PAIRS);
        loadBridge("F", CHUNK_PAIRS, 1000);
        cluster.runUntilCalm();
        cluster.flood(1, ofSeconds(10));

        var request = Stream.generate(() -> closing("bank", "F", CHUNK_PAIRS))
                .limit(60)
                .toList();
        cluster.clients.submitOnce("bank", cluster.leader(), request, 0, _ -> {});

        var reported = new ArrayList<HardChecks>();
        for (int look = 0; look < 100; look++) {
            cluster.runFor(ofMillis(20));
            hardChecks().forEach(reported::add);
        }
        assertThat(reported).anyMatch(hard -> hard.count() >= 24).noneMatch(HardChecks::overQuota);
    }

    @Test
    void nodesThatAreBusyWithASendersHardSearchesDoNotRunEachOthersAgain() {
        loadCrowds("F", OTHER_SIZE);
        loadBridge("F", OTHER_SIZE, 1000);
        cluster.runUntilCalm();
        cluster.flood(1, ofSeconds(10));

        for (var host : cluster.hosts) {
            var request = Stream.generate(() -> closing("flood", "F", OTHER_SIZE))
                    .limit(60)
                    .toList();
            cluster.clients.submitOnce("flood", host, request, 0, _ -> {});
        }
        cluster.runFor(ofSeconds(4));

        var searched = hardChecks().flatMap(hard -> hard.positions().stream()).toList();
        assertThat(searched).hasSizeGreaterThan(100).doesNotHaveDuplicates();
    }

    /** A stall of the loops for long work stands for a search that takes that long. */
    @Test
    void aMuleAlertDoesNotWaitForItsTransfersRingSearch() {
        loadCrowds("F", OTHER_SIZE);
        loadBridge("F", OTHER_SIZE, 1000);
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of("FV"), Flag.MULE, false)));
        cluster.runFor(ofSeconds(2));
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(8)));

        var toMule = closing("bank", "F", OTHER_SIZE);
        cluster.save(List.of(toMule));
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.alertsFor(toMule)).hasSize(1);
    }

    @Test
    void aTransferWithOneAlertOfTwoIsStillBeingCheckedAndGetsEachOnceThoughAllNodesRestart() {
        var toMule = paymentToAMuleWithAHardRing();
        var after = cluster.openRing(3).closingLeg();
        for (var loop : List.of("check-0", "check-1")) {
            cluster.hosts.forEach(host -> cluster.faults.stall(host, loop, Nanos.millis(300)));
        }
        assertThat(cluster.decide(cluster.leader(), after).timedOut()).isTrue();
        cluster.runFor(ofSeconds(2));
        assertThat(cluster.alertsFor(after)).hasSize(1);
        assertThat(objectionsTo(after)).isEmpty();
        assertThat(objectionsTo(toMule)).containsExactly(Ground.STILL_CHECKING);

        cluster.hosts.stream().map(cluster.faults::kill).toList().forEach(Runnable::run);
        cluster.runUntil("its ring is found", () -> cluster.alertsFor(toMule).size() > 1);
        cluster.runUntilCalm();

        assertThat(cluster.alertsFor(toMule))
                .extracting(alert -> alert.evidence().kind())
                .containsExactly(Reason.MULE, Reason.RING);
        assertThat(objectionsTo(toMule)).isEmpty();
    }

    /** The owed check holds back the forgetting of the transfers above it, and not that of their alerts. */
    @Test
    void aLegThatARetentionKeepsLongerThanItsConfirmedAlertKeepsItsObjection() {
        paymentToAMuleWithAHardRing();
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(600)));
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of("M"), Flag.MULE, false)));
        cluster.runFor(ofSeconds(1));
        var legs = Stream.of("XY", "YZ", "ZX", "MY")
                .map(ends -> new Transfer(
                        Name.of(ends),
                        Name.of(ends.substring(0, 1)),
                        Name.of(ends.substring(1)),
                        100,
                        1 + ends.charAt(0),
                        false,
                        null))
                .toList();
        List.of(3, 0, 1, 2).forEach(leg -> cluster.decide(cluster.leader(), legs.get(leg)));
        cluster.runFor(ofSeconds(1));
        var ring = cluster.alertsFor(legs.get(2)).getFirst();
        var confirm = new Action(
                Action.Target.CASE, Name.of(ring.caseId()), Action.Verb.CONFIRM, "ada", 1, "why", 0, ring.number());
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Acted(confirm)));
        cluster.runFor(ofSeconds(1));
        assertThat(objectionsTo(legs.get(0))).containsExactly(Ground.CONFIRMED_FRAUD);

        cluster.retain(new Retention(1_000_000, 1_000_000));
        cluster.runUntil("the alert is forgotten", () -> cluster.witness.cutoff.alerts() >= ring.number());
        cluster.retain(Retention.KEEP_ALL);
        cluster.runFor(ofSeconds(1));
        assertThat(objectionsTo(legs.get(0))).containsExactly(Ground.CONFIRMED_FRAUD);

        // The first restart lets the check end and the nodes erase. The second empties their memories.
        for (int restart = 0; restart < 2; restart++) {
            cluster.hosts.stream().map(cluster.faults::kill).toList().forEach(Runnable::run);
            cluster.runFor(ofSeconds(50));
        }
        assertThat(objectionsTo(legs.get(0))).containsExactly(Ground.CONFIRMED_FRAUD);
    }

    private Transfer paymentToAMuleWithAHardRing() {
        loadCrowds("F", OTHER_SIZE);
        loadBridge("F", OTHER_SIZE, 100);
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of("FV"), Flag.MULE, false)));
        cluster.runFor(ofSeconds(2));
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "slow", Nanos.seconds(8)));
        var toMule = closing("bank", "F", OTHER_SIZE);
        cluster.save(List.of(toMule));
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.alertsFor(toMule)).hasSize(1);
        return toMule;
    }

    private List<Ground> objectionsTo(Transfer transfer) {
        var read = cluster.ask(node -> node.casework().standings(List.of(transfer.id())));
        return read.getFirst().objections().stream()
                .map(Standing.Objection::ground)
                .toList();
    }

    private void anotherBankIsServed() {
        var ring = cluster.openRing(4);
        assertThat(cluster.decide(cluster.leader(), ring.closingLeg()).reasons())
                .containsExactly(Reason.RING);

        var hard = closing("other", "O", OTHER_SIZE);
        long sentNanos = cluster.scheduler.now();
        cluster.decide(cluster.leader(), hard);
        cluster.runUntil("it alerts", () -> !cluster.alertsFor(hard).isEmpty());

        assertThat(cluster.scheduler.now() - sentNanos).isLessThan(Nanos.seconds(1));
        assertThat(hardChecks().filter(checks -> checks.count() > 1))
                .isNotEmpty()
                .allMatch(checks -> checks.sender().equals("flood"));
    }

    private Stream<HardChecks> hardChecks() {
        return cluster.hosts.stream()
                .flatMap(host -> host.status().stream())
                .flatMap(status -> status.hardChecks().stream());
    }

    private void flood(String name, int size, int transfers) {
        // A few harmless transfers, beside which the cluster need not be calm.
        cluster.flood(1, ofSeconds(10));
        for (int i = 0; i < transfers; i += 20) {
            var request = Stream.generate(() -> closing("flood", name, size))
                    .limit(20)
                    .toList();
            cluster.scheduler.after(Nanos.millis(i), () -> cluster.clients.submit(cluster.leader(), request));
        }
    }

    private Transfer closing(String sender, String name, int size) {
        return new Transfer(
                Name.of(sender + ":" + sent++), Name.of(name + "U"), Name.of(name + "V"), 100, 3L * size, false, null);
    }

    private void loadCrowds(String name, int size) {
        for (int from = 0; from < size; from += CHUNK_PAIRS) {
            var pairs = IntStream.range(from, from + CHUNK_PAIRS)
                    .boxed()
                    .flatMap(i -> Stream.of(
                            transfer(name + "V", name + "P" + i, 100, i),
                            transfer(name + "Q" + i, name + "U", 100, 2L * size + i)));
            load(new Chunk(name, from / CHUNK_PAIRS), pairs);
        }
    }

    /**
     * Each side comes to it last of all. Unless its amount is 100 it closes no ring, but it still spoils any proof. A strong ring would
     * be found at once, so under the graded policy large payments make the bridge's accounts busy.
     */
    private void loadBridge(String name, int size, long amount) {
        var ends = List.of(name + "P" + (size - 1), name + "Q0");
        var padding = IntStream.range(0, isGraded ? Graded.DEFAULTS.busyLimit() + 1 : 0)
                .boxed()
                .flatMap(i -> ends.stream().map(end -> transfer(end, "SHOP" + i, 1_000_000, size)));
        var bridge = transfer(ends.getFirst(), ends.getLast(), amount, size);
        load(new Chunk(name, size / CHUNK_PAIRS), Stream.concat(Stream.of(bridge), padding));
    }

    private void load(Chunk chunk, Stream<Transfer> transfers) {
        List<Event> events = transfers.<Event>map(Event.History::new).toList();
        cluster.clients.save(cluster.leader(), chunk, events);
        cluster.runUntil("it is saved", cluster.clients::areIdle);
    }

    private static Transfer transfer(String payer, String payee, long amount, long time) {
        return new Transfer(Name.of(payer + payee), Name.of(payer), Name.of(payee), amount, time, false, null);
    }
}
