package ringwatch.cluster.parcel;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.config.Sites;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.mesh.Presence;

/**
 * Who keeps a parcel in the place of a keeper that is leaving or is given up, as one node sees it at one moment. Nodes need not
 * agree: none deletes a parcel before its release, so different views make only further copies.
 */
final class Succession {
    /** For a node that holds no shard, as after it was declared lost. */
    private static final long SHORT_WAIT_NANOS = Nanos.seconds(10);

    private final Placement placement;

    /** The members that are not given up. */
    private final List<Integer> present;

    private final List<Member> staying;
    private final Sites sites;

    Succession(Placement placement, Presence presence, long rebuildAfterNanos) {
        this.placement = placement;
        var here = placement.members().stream()
                .filter(member -> {
                    long awayNanos = presence.awayNanos(member.id());
                    return awayNanos <= rebuildAfterNanos
                            && (awayNanos <= SHORT_WAIT_NANOS
                                    || !placement.shardsOf(member.id()).isEmpty());
                })
                .toList();
        present = here.stream().map(Member::id).toList();
        staying = here.stream().filter(member -> stays(member.id())).toList();
        sites = placement.sites();
    }

    List<Integer> present() {
        return present;
    }

    /** Fewer than three only if there are no more nodes. Where sites are named, two of them keep it if they can. */
    List<Integer> keepersOf(Parcel parcel) {
        var keepers = new ArrayList<>(parcel.keepers());
        keepers.removeIf(node -> !stays(node));
        while (keepers.size() < Math.min(Placement.COPIES, staying.size())) {
            boolean needsSite = sites.binds() && sites.spanOf(keepers) == 1;
            keepers.add(staying.stream()
                    .filter(member -> !keepers.contains(member.id()))
                    .min(Comparator.comparing(
                                    (Member member) -> needsSite && sites.count(keepers, sites.of(member.id())) > 0)
                            .thenComparing(member -> !member.holdsGraph())
                            .thenComparingLong(member -> HashCommon.murmurHash3(
                                    HashCommon.mix(parcel.sender() + parcel.number()) + member.id())))
                    .orElseThrow()
                    .id());
        }
        return keepers;
    }

    /** Where it is most likely to be: with its first keepers, also those that are leaving, and then with their successors. */
    List<Integer> sourcesOf(Parcel parcel) {
        return Stream.concat(parcel.keepers().stream().filter(present::contains), keepersOf(parcel).stream())
                .distinct()
                .toList();
    }

    private boolean stays(int node) {
        return present.contains(node) && !placement.retired().contains(node);
    }
}
