package ringwatch.cluster.placement;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.base.files.Volume;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.mesh.NodeStatus;

/** What losing a site would mean now, by what the nodes that answer say of themselves. */
public final class SiteReport {
    private static final int MAJORITY = ClusterConfig.LOG_SEATS / 2 + 1;
    private static final double HOURS_IN_A_YEAR = 365 * 24;

    private final Placement placement;
    private final Sites sites;
    private final Map<Integer, NodeStatus> heard;
    private final double logBytesPerHour;

    public SiteReport(Placement placement, Sites sites, List<NodeStatus> statuses, double logBytesPerHour) {
        this.placement = placement;
        this.sites = sites;
        this.heard = statuses.stream().collect(toMap(NodeStatus::id, status -> status));
        this.logBytesPerHour = logBytesPerHour;
    }

    /** How many are named and not declared lost. */
    public int sites() {
        return sites.names().size();
    }

    /** How many, whichever they are, would leave three ready seats and a whole copy of every shard. */
    public int mayFail() {
        var seats = nodes(status -> status.seated() && status.ready());
        var largestFirst = sites.names().stream()
                .map(site -> sites.count(seats, site))
                .sorted(Comparator.reverseOrder())
                .toList();
        // While a seat moves, both its nodes say that they have it.
        int left = Math.min(ClusterConfig.LOG_SEATS, seats.size());
        int bySeats = 0;
        for (int lost : largestFirst) {
            left -= lost;
            bySeats += left >= MAJORITY ? 1 : 0;
        }
        int narrowest = IntStream.range(0, placement.copies().size())
                .map(this::spanOfWhole)
                .min()
                .orElse(0);
        return Math.clamp(narrowest - 1L, 0, bySeats);
    }

    /** For people. {@code diskHoursLeft} is how long this node's disk would last anyway. */
    public String summary(double diskHoursLeft) {
        var away = sites.names().stream()
                .filter(site -> sites.count(heard.keySet(), site) == 0)
                .toList();

        if (!away.isEmpty()) {
            return "No node of " + list(away) + " answers. "
                    + (away.size() == 1 && sites.binds()
                            ? outlook(away, diskHoursLeft)
                            : sites.warning().orElse("Service may wait until one returns."));
        }
        return sites.warning()
                .orElseGet(() -> mayFail() > 0
                        ? "Any one site may be lost, and nothing saved with it. "
                                + outlook(sites.names(), diskHoursLeft)
                        : "Not every site may be lost now: nodes are down, or copies or seats have yet to move.");
    }

    private String outlook(List<String> lost, double diskHoursLeft) {
        var room = new SiteRoom(
                placement,
                sites,
                heard::containsKey,
                node -> requireNonNull(heard.get(node)).capacity());
        var stranded = lost.stream().filter(site -> !room.fitsElsewhere(site)).toList();
        if (stranded.isEmpty()) {
            return "The others have room for its copies, so service goes on for good.";
        }
        long freeBytes = heard.values().stream()
                .filter(status -> status.seated() || mayGetASeat(status.id()))
                .mapToLong(NodeStatus::freeDiskBytes)
                .min()
                .orElse(0);
        double hours = 1 / (logBytesPerHour / Math.max(1, freeBytes - Volume.RESERVE_BYTES) + 1 / diskHoursLeft);
        return "The others have no room for the copies of " + list(stranded)
                + ", so the log grows while that is away. Service goes on for "
                + (hours < HOURS_IN_A_YEAR ? String.format(Locale.ROOT, "about %,.1f h", hours) : "over a year")
                + " at the present pace.";
    }

    /** A site with fewer than two takes over one of the absent site's. */
    private boolean mayGetASeat(int node) {
        return sites.count(placement.seats(), sites.of(node)) < Sites.MOST_IN_ONE;
    }

    private int spanOfWhole(int shard) {
        return sites.spanOf(nodes(
                status -> Arrays.binarySearch(status.wholeShards(), shard) >= 0 && !placement.isLogOnly(status.id())));
    }

    private List<Integer> nodes(Predicate<NodeStatus> wanted) {
        return heard.values().stream().filter(wanted).map(NodeStatus::id).toList();
    }

    private static String list(List<String> names) {
        return "site " + String.join(" or ", names);
    }
}
