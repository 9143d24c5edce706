package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.List;
import java.util.Optional;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.parcel.ParcelFiles;

/** From the moment that the log cites a parcel until it releases it, three disks have it, and a lost site takes at most two. */
final class ThreeDisksKeepEachParcel implements Checker {
    private final Witness witness;
    private final List<Host> hosts;

    ThreeDisksKeepEachParcel(Witness witness, List<Host> hosts) {
        this.witness = witness;
        this.hosts = hosts;
        witness.onParcel = this::onCited;
    }

    /** A disk that was spoilt is excused until its node is ready again. */
    @Override
    public void look() {
        for (var host : hosts) {
            if (!host.drive.wasSpoilt) {
                var files = witness.parcels.isEmpty() ? List.<String>of() : host.drive.disk.list();
                for (var parcel : witness.ledger.parcels().keptBy(host.id)) {
                    require(files.contains(ParcelFiles.nameOf(parcel)), "A parcel is kept until its release", parcel);
                }
            }
        }
    }

    private List<Events.History> onCited(Parcel parcel) {
        var keepers = parcel.keepers().stream().distinct().map(hosts::get).toList();
        var sites = witness.placement().sites();
        require(
                keepers.size() == Placement.COPIES
                        && keepers.stream()
                                .allMatch(host -> host.drive.wasSpoilt
                                        || read(host, parcel).isPresent())
                        && (!sites.binds() || sites.spanOf(parcel.keepers()) > 1),
                "The log cites only a parcel that is on three disks",
                parcel);
        return keepers.stream()
                .flatMap(host -> read(host, parcel).stream())
                .findFirst()
                .orElseThrow();
    }

    private static Optional<List<Events.History>> read(Host host, Parcel parcel) {
        return host.drive.disk.read(ParcelFiles.nameOf(parcel)).flatMap(bytes -> ParcelFiles.open(parcel, bytes));
    }
}
