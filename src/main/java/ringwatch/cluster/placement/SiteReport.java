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

    /** How many, whichever they are, would leave a majority of the seats ready, and a whole copy of every shard. */
    public int mayFail() {
        var seats = readyMembers();
        var largestFirst = sites.names().stream()
                .map(site -> sites.count(seats, site))
                .sorted(Comparator.reverseOrder())
                .toList();
        int left = membersThatMayFail();
        int bySeats = 0;
        for (int lost : largestFirst) {
            left -= lost;
            bySeats += left >= 0 ? 1 : 0;
        }
        int narrowest = IntStream.range(0, placement.copies().size())
                .map(this::spanOfWhole)
                .min()
                .orElse(0);
        return Math.clamp(narrowest - 1L, 0, bySeats);
    }

    /** The ready members beyond a majority. Negative while the log lacks one. */
    public int membersThatMayFail() {
        int all = Math.max(ClusterConfig.FEWEST_SEATS, placement.voters().size());
        // While a seat moves, both its nodes say that they have it.
        return Math.min(all, readyMembers().size()) - (all / 2 + 1);
    }

    private List<Integer> readyMembers() {
        return nodes(status -> status.seated() && status.ready());
    }

    /** Those of which no node answers. */
    public List<String> away() {
        return sites.names().stream()
                .filter(site -> sites.count(heard.keySet(), site) == 0)
                .toList();
    }

    /** Infinite if the others have room for the copies. {@code diskHoursLeft} is how long this node's disk would last anyway. */
    public double hoursWithoutASite(double diskHoursLeft) {
        if (stranded().isEmpty()) {
            return Double.POSITIVE_INFINITY;
        }
        long freeBytes = heard.values().stream()
                .filter(status -> status.seated() || mayGetASeat(status.id()))
                .mapToLong(NodeStatus::freeDiskBytes)
                .min()
                .orElse(0);
        return 1 / (logBytesPerHour / Math.max(1, freeBytes - Volume.RESERVE_BYTES) + 1 / diskHoursLeft);
    }

    /** For people. */
    public String summary(double diskHoursLeft) {
        var away = away();

        if (!away.isEmpty()) {
            return "No node of " + list(away) + " answers. "
                    + (away.size() == 1 && sites.binds()
                            ? outlook(diskHoursLeft)
                            : sites.warning().orElse("Service may wait until one returns."));
        }
        return sites.warning()
                .orElseGet(() -> mayFail() > 0
                        ? "Any one site may be lost, and nothing saved with it. " + outlook(diskHoursLeft)
                        : "Not every site may be lost now: nodes are down, or copies or seats have yet to move.");
    }

    private List<String> stranded() {
        var room = new SiteRoom(
                placement,
                sites,
                heard::containsKey,
                node -> requireNonNull(heard.get(node)).capacity());
        var lost = away().isEmpty() ? sites.names() : away();
        return lost.stream().filter(site -> !room.fitsElsewhere(site)).toList();
    }

    private String outlook(double diskHoursLeft) {
        var stranded = stranded();
        if (stranded.isEmpty()) {
            return "The others have room for its copies, so service goes on for good.";
        }
        double hours = hoursWithoutASite(diskHoursLeft);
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
        return sites.spanOf(nodes(status ->
                Arrays.binarySearch(status.wholeShards(), shard) >= 0 && placement.hasFullCopies(status.id())));
    }

    private List<Integer> nodes(Predicate<NodeStatus> wanted) {
        return heard.values().stream().filter(wanted).map(NodeStatus::id).toList();
    }

    private static String list(List<String> names) {
        return "site " + String.join(" or ", names);
    }
}
