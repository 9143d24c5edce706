package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.parcel.ParcelFiles;

/** History that travels beside the log. Every checker watches, the oracle among them. */
class ParcelsTest {
    private static final long FIRST_SEED = Long.getLong("parcels.first", 0);
    private static final long SEEDS = Long.getLong("parcels.seeds", 60);

    /** Three groups that have no node in common, and five more nodes for the log. */
    private static final Shape THREE_GROUPS = new Shape(14, 5, 12, ofMillis(500), ofMinutes(10));

    @Test
    void importsAmongLiveTransfersSurviveAnyFaults() {
        var parcels = new AtomicLong();

        var failures = Seeds.failuresAmong(FIRST_SEED, SEEDS, seed -> parcels.addAndGet(runUnderFaults(seed)));

        assertThat(failures).isEmpty();
        assertThat(parcels.get()).isGreaterThan(5 * SEEDS);
    }

    @Test
    void aKeeperThatTheLogHasOutrunStillKeepsItsParcels() {
        assertThat(runUnderFaults(1109)).isPositive();
    }

    @Test
    void aLargeImportLeavesTheLogAndEachNodeGetsItsPortion() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(23, 5, 24, ofSeconds(1), ofMinutes(10)));
        var loader = new Loader(cluster);
        loader.loadLongRowsFor(ofSeconds(2));
        long toMember = cluster.network.bytesSentTo(0);
        long toGraphNode = cluster.network.bytesSentTo(22);

        long bytes = loader.loadLongRowsFor(ofSeconds(1));

        assertThat(cluster.network.bytesSentTo(0) - toMember).isLessThan(bytes / 8);
        // A sixth of the shards have one of a row's three names four times in ten, and it keeps a sixth of the parcels.
        assertThat(cluster.network.bytesSentTo(22) - toGraphNode).isLessThan(bytes * 3 / 4);
        cluster.healAndCheck();
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.hosts).allMatch(host -> parcelFiles(host).isEmpty());
    }

    @Test
    void aLiveTransferClosesARingAndMeetsAMuleThroughImportedRows() {
        var cluster = inParcels(SimulatedCluster.withSeed(2, THREE_GROUPS));
        var ring = cluster.world.ring(5);
        var fromMule = cluster.world.harmless();
        cluster.clients.save(
                cluster.hosts.getLast(), null, List.of(new Event.Flagged(fromMule.payer(), Flag.MULE, false)));
        settle(cluster);

        new Loader(cluster)
                .load(Stream.concat(ring.openingLegs().stream(), Stream.of(fromMule))
                        .toList());
        settle(cluster);

        assertThat(cluster.witness.parcels).hasSize(1);
        assertThat(cluster.decide(cluster.hosts.get(6), ring.closingLeg()).reasons())
                .contains(Reason.RING);
        var other = cluster.world.harmless();
        var toNeighbour = new Transfer(other.id(), other.payer(), fromMule.payee(), 100, 2, false, null);
        cluster.decide(cluster.hosts.get(7), toNeighbour);
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(toNeighbour))
                .anyMatch(alert -> alert.evidence().kind() == Reason.NEAR_MULE);
    }

    @Test
    void anEmptyNodeThatReplaysReleasedHandlesFetchesItsShards() {
        var cluster = inParcels(SimulatedCluster.withSeed(3, Shape.FIVE_NODES));
        cluster.hosts.forEach(cluster.faults::hoardLog);
        new Loader(cluster).spreadOver(Nanos.millis(500));
        cluster.runFor(ofSeconds(1));
        cluster.runUntil(
                "all is released",
                () -> cluster.hosts.stream().allMatch(host -> parcelFiles(host).isEmpty()));
        var victim = cluster.followers().getFirst();

        cluster.faults.emptyDisk(victim).run();

        cluster.runUntil("it is ready", victim::isReady);
        assertThat(victim.wipes).isZero();
        cluster.healAndCheck();
    }

    @Test
    void keepersThatLoseTheirDisksInTurnHaveTheParcelAgainBeforeTheyAreReady() {
        var cluster = inParcels(SimulatedCluster.withSeed(4, THREE_GROUPS));
        var away = cluster.hosts.getLast();
        cluster.faults.kill(away);
        cluster.runFor(ofSeconds(2));
        new Loader(cluster)
                .load(
                        cluster.hosts.get(5),
                        Stream.generate(cluster.world::harmless).limit(50).toList());
        settle(cluster);
        Parcel parcel = cluster.witness.parcels.keySet().iterator().next();

        for (int keeper : parcel.keepers()) {
            var host = cluster.hosts.get(keeper);
            cluster.faults.emptyDisk(host).run();
            cluster.runUntil("it is ready", host::isReady);
            assertThat(parcelFiles(host)).contains(ParcelFiles.nameOf(parcel));
        }

        cluster.healAndCheck();
    }

    @Test
    void aRottenParcelIsReadFromAnotherKeeperAndMended() {
        var cluster = inParcels(SimulatedCluster.withSeed(5, THREE_GROUPS));
        cluster.faults.kill(cluster.hosts.getLast());
        cluster.runFor(ofSeconds(2));
        new Loader(cluster)
                .load(
                        cluster.hosts.get(5),
                        Stream.generate(cluster.world::harmless).limit(50).toList());
        settle(cluster);
        var parcel = cluster.witness.parcels.keySet().iterator().next();
        var keeper = cluster.hosts.get(parcel.keepers().getFirst());
        var name = ParcelFiles.nameOf(parcel);

        cluster.faults
                .changeFiles(keeper, name::equals, _ -> Optional.of(new byte[100]))
                .run();
        cluster.runUntil("it is ready", keeper::isReady);

        assertThat(keeper.drive.disk.read(name).flatMap(bytes -> ParcelFiles.open(parcel, bytes)))
                .isPresent();
        cluster.healAndCheck();
    }

    @Test
    void aBackupThatIsTakenDuringAnImportHasEveryRowThatItCounts() {
        for (long seed = 0; seed < 4; seed++) {
            var cluster = inParcels(SimulatedCluster.withSeed(seed));
            var loader = new Loader(cluster);
            for (int i = 0; i < 4; i++) {
                loader.spreadOver(Nanos.millis(400));
            }
            cluster.runFor(ofMillis(200));
            var backup = new SimulatedBackup(cluster);

            backup.start();
            cluster.runUntil("the backup is done", backup::isDone);

            assertThat(cluster.witness.parcels).isNotEmpty();
            var restored = inParcels(SimulatedCluster.restoredFrom(backup, seed));
            restored.keepBusyFor(ofSeconds(1));
            restored.healAndCheck();
        }
    }

    /** Gives how many parcels the log cited. */
    @Test
    void mirrorsGetTheirPortionsUnderFaults() {
        var parcels = new AtomicLong();
        var failures = Seeds.failuresAmong(FIRST_SEED, SEEDS / 5, seed -> {
            var cluster = inParcels(new SimulatedCluster(seed, Shape::drawMirrored));
            new Loader(cluster).spreadOver(Nanos.seconds(4));
            var _ = Seeds.play(seed, cluster, mischief -> {
                mischief.play();
                cluster.runUntil("the import is sent", () -> cluster.scheduler.now() > Nanos.seconds(4));
            });
            parcels.addAndGet(cluster.witness.parcels.size());
        });

        assertThat(failures).isEmpty();
        assertThat(parcels.get()).isGreaterThan(SEEDS);
    }

    private static long runUnderFaults(long seed) {
        boolean resizes = seed % 4 == 1;
        var cluster = inParcels(new SimulatedCluster(
                seed,
                scheduler -> seed % 10 == 4
                        ? new Shape(9, 0, 12, ofMillis(400), ofMinutes(10)).inSites("abcabcabc")
                        : Shape.draw(scheduler).withLatecomers(resizes ? 1 : 0)));
        new Loader(cluster).spreadOver(Nanos.seconds(resizes ? 7 : 4));
        if (seed % 3 == 0) {
            cluster.hosts.forEach(cluster.faults::hoardLog);
        }
        var _ = Seeds.play(seed, cluster, mischief -> {
            if (seed % 4 == 2) {
                mischief.changeRetentionDuring(Mischief::play);
            } else if (resizes) {
                mischief.playResizing();
            } else {
                mischief.play();
            }
            cluster.runUntil("the import is sent", () -> cluster.scheduler.now() > Nanos.seconds(resizes ? 7 : 4));
        });
        return cluster.witness.parcels.size();
    }

    static SimulatedCluster inParcels(SimulatedCluster cluster) {
        cluster.hosts.forEach(host -> host.parcelsAll = true);
        return cluster;
    }

    private static void settle(SimulatedCluster cluster) {
        cluster.runUntil("it is saved", cluster.clients::areIdle);
        cluster.runFor(ofMillis(100));
    }

    private static List<String> parcelFiles(Host host) {
        return host.drive.disk.list().stream()
                .filter(name -> name.startsWith("parcel-"))
                .toList();
    }

    static final class Loader {
        private static final int CHUNKS = 25;

        private final SimulatedCluster cluster;
        private int chunks;

        Loader(SimulatedCluster cluster) {
            this.cluster = cluster;
        }

        /** In the background: chunks that run into the live transfers' accounts, with ids that are taken, some of them at once. */
        void spreadOver(long nanos) {
            var scheduler = cluster.scheduler;
            for (int i = 0; i < CHUNKS; i++) {
                scheduler.after(scheduler.between(0, nanos), () -> {
                    var first = cluster.world.past();
                    var host = scheduler.pick(cluster.hosts);
                    load(host, List.of(cluster.world.harmless(), first, cluster.world.harmless()));
                    load(
                            scheduler.chance(0.5) ? host : scheduler.pick(cluster.hosts),
                            List.of(
                                    cluster.world.harmless(),
                                    scheduler.chance(0.3) ? cluster.world.rivalOf(first) : first));
                });
            }
        }

        /** Gives about how many bytes the rows have. */
        long loadLongRowsFor(Duration duration) {
            long rows = 0;
            for (long i = 0; i < duration.dividedBy(ofMillis(10)); i++, rows += 120) {
                load(Stream.generate(this::longRow).limit(120).toList());
                cluster.runFor(ofMillis(10));
            }
            return rows * 220;
        }

        void load(List<Transfer> rows) {
            var graph = cluster.witness.placement().holders();
            load(cluster.hosts.get(graph.get(chunks % graph.size())), rows);
        }

        void load(Host host, List<Transfer> rows) {
            cluster.clients.save(
                    host,
                    new Chunk(cluster.world.file(9), chunks++),
                    rows.stream().<Event>map(Event.History::new).toList());
        }

        private Transfer longRow() {
            var plain = cluster.world.harmless();
            var tail = "x".repeat(100);
            return new Transfer(
                    plain.id(), Name.of(plain.payer() + tail), Name.of(plain.payee() + tail), 100, 1, false, null);
        }
    }
}
