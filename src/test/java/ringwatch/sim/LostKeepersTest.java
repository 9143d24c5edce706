package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.parcel.ParcelFiles;

/** A parcel that an archive still needs, long after the import. */
class LostKeepersTest {
    private SimulatedCluster cluster;
    private SimulatedArchiver archiver;
    private Parcel parcel;
    private List<Host> keepers;

    @Test
    void aParcelOutlivesAllItsKeepersIfTheyAreLostInTurn() {
        importBesideAStoppedArchive(ofSeconds(2));

        for (var keeper : keepers) {
            cluster.faults.kill(keeper);
            cluster.runFor(ofSeconds(4));
            assertThat(copiesBesidesTheKeepers()).isEqualTo(keepers.indexOf(keeper) + 1);
        }

        archiver.start();
        cluster.runUntil("the archive has caught up", () -> archiver.hasCaughtUp);
    }

    @Test
    void aLostKeeperHasLeftOnlyOnceAnotherNodeHasItsParcel() {
        importBesideAStoppedArchive(ofSeconds(2));
        var lost = keepers.getLast();
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "keep", Nanos.seconds(12)));
        cluster.faults.kill(lost);

        new Operator(cluster).remove(lost.id);
        cluster.runFor(ofSeconds(1));
        cluster.runUntil("it has left", () -> cluster.witness.placement().left().contains(lost.id));

        assertThat(copiesBesidesTheKeepers()).isOne();
    }

    @Test
    void aNodeGetsReadyWithoutAParcelThatNoNodeHas() {
        importBesideAStoppedArchive(ofMinutes(10));
        keepers.forEach(this::rot);
        var restarted = keepers.getFirst();

        cluster.faults.kill(restarted).run();
        cluster.runFor(ofSeconds(10));

        assertThat(restarted.isReady()).isTrue();
        assertThat(cluster.witness.ledger.parcels().keptBy(restarted.id)).contains(parcel);
    }

    @Test
    void aParcelThatRotsWhileNobodyReadsItIsMended() {
        importBesideAStoppedArchive(ofMinutes(10));

        rot(keepers.getLast());
        cluster.runFor(ofSeconds(13));

        assertThat(keepers).allMatch(this::hasSoundCopy);
    }

    private void importBesideAStoppedArchive(Duration rebuildAfter) {
        cluster = ParcelsTest.inParcels(SimulatedCluster.withSeed(1, new Shape(11, 5, 6, ofMillis(500), rebuildAfter)));
        archiver = SimulatedArchiver.following(cluster);
        archiver.kill();
        new ParcelsTest.Loader(cluster)
                .load(Stream.generate(cluster.world::harmless).limit(50).toList());
        cluster.runFor(ofSeconds(1));
        parcel = cluster.witness.parcels.keySet().iterator().next();
        keepers = parcel.keepers().stream().map(cluster.hosts::get).toList();
    }

    private void rot(Host host) {
        host.drive.disk.replace(ParcelFiles.nameOf(parcel), new byte[100]);
    }

    private long copiesBesidesTheKeepers() {
        return cluster.hosts.stream()
                .filter(host -> !keepers.contains(host) && hasSoundCopy(host))
                .count();
    }

    private boolean hasSoundCopy(Host host) {
        return host.drive
                .disk
                .read(ParcelFiles.nameOf(parcel))
                .flatMap(bytes -> ParcelFiles.open(parcel, bytes))
                .isPresent();
    }
}
