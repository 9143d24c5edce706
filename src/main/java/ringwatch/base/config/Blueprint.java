package ringwatch.base.config;

import java.net.URI;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SNIHostName;
import ringwatch.base.loop.Deadline;
import ringwatch.base.model.Member;

/**
 * What an operator chooses for a new cluster.
 *
 * @param hosts a {@link Location} for each node; a host may repeat
 * @param logOnly how many of the first nodes keep the log and no graph
 * @param mirrors how many of the last nodes are {@link Mirrors}
 */
public record Blueprint(
        List<String> hosts,
        int basePort,
        boolean tls,
        int logOnly,
        Currency currency,
        ZoneId zone,
        Duration rebuildAfter,
        int mirrors,
        Deadline deadline) {
    public static final int DEFAULT_BASE_PORT = 7400;
    public static final int PORTS_PER_NODE = 10;
    public static final int LAST_FIRST_PORT = 65_536 - PORTS_PER_NODE;
    public static final String HOST_RULE =
            "an IPv4 address, or a DNS name of letters, digits and inner hyphens between dots";
    public static final int MAX_NODES = 240;
    public static final String LOOPBACK = "127.0.0.1";
    public static final Currency DEFAULT_CURRENCY = Currency.getInstance("EUR");
    public static final Duration DEFAULT_REBUILD_AFTER = Duration.ofMinutes(10);

    static final int COPIES = 3;
    private static final int MAX_PORT = 65_535;
    private static final int MAX_DECIMALS = 3;
    private static final int LARGE_FROM_NODES = 12;
    private static final int SMALL_SHARDS = 60;
    private static final int LARGE_SHARDS = 240;

    public Blueprint {
        require(
                logOnly == 0 || logOnly >= ClusterConfig.LOG_SEATS,
                "number of log-only nodes must be 5 or more",
                logOnly);
        checkSize(hosts.size(), logOnly);
        require(mirrors >= 0, "number of mirrors must be 0 or more", mirrors);
        checkSize(hosts.size() - mirrors, logOnly);
        int lastBasePort = MAX_PORT + 1 - PORTS_PER_NODE * hosts.size();
        require(basePort >= 1 && basePort <= lastBasePort, "base port must be 1 to " + lastBasePort, basePort);
        int decimals = currency.getDefaultFractionDigits();
        require(decimals >= 0 && decimals <= MAX_DECIMALS, "currency must have 0 to 3 decimals", currency);
        require(rebuildAfter.isPositive(), "time before a rebuild must be positive", rebuildAfter);
        long named = hosts.stream()
                .map(Location::parse)
                .filter(location -> location.site() != null)
                .count();
        require(
                named == 0 || named == hosts.size(),
                "site must be named for every host or for none",
                "for " + named + " of " + hosts.size());
    }

    public Blueprint(
            List<String> hosts,
            int basePort,
            boolean tls,
            boolean logOnlySeats,
            Currency currency,
            ZoneId zone,
            Duration rebuildAfter) {
        this(
                hosts,
                basePort,
                tls,
                logOnlySeats ? ClusterConfig.LOG_SEATS : 0,
                currency,
                zone,
                rebuildAfter,
                0,
                Deadline.USUAL);
    }

    /** It throws if one of them would have no original. */
    public Blueprint withMirrors(int count) {
        var mirrored = new Blueprint(hosts, basePort, tls, logOnly, currency, zone, rebuildAfter, count, deadline);
        var _ = mirrored.members();
        return mirrored;
    }

    public Blueprint withDeadline(Deadline other) {
        return new Blueprint(hosts, basePort, tls, logOnly, currency, zone, rebuildAfter, mirrors, other);
    }

    /** Whether both a URL and TLS take it for a host. Neither takes all that resolves, such as a name with an underscore. */
    public static boolean isHost(String name) {
        try {
            return name.equals(new SNIHostName(name).getAsciiName())
                    && name.equals(URI.create("//" + name).getHost());
        } catch (IllegalArgumentException refused) {
            return false;
        }
    }

    static void requireHost(String name) {
        require(isHost(name), "host must be " + HOST_RULE, "'" + name + "'");
    }

    /** A cluster on this machine, with the default settings. */
    public static Blueprint loopback(int nodes, int basePort) {
        return new Blueprint(
                loopbackHosts(nodes), basePort, false, false, DEFAULT_CURRENCY, ZoneOffset.UTC, DEFAULT_REBUILD_AFTER);
    }

    public static List<String> loopbackHosts(int nodes) {
        checkSize(nodes, 0);
        return Collections.nCopies(nodes, LOOPBACK);
    }

    public int shards() {
        return hosts.size() < LARGE_FROM_NODES ? SMALL_SHARDS : LARGE_SHARDS;
    }

    public List<Member> members() {
        var locations = hosts.stream().map(Location::parse).toList();
        var members = IntStream.range(0, hosts.size())
                .mapToObj(id -> new Member(
                        id,
                        locations.get(id).host(),
                        basePort + PORTS_PER_NODE * id,
                        id >= logOnly,
                        locations.get(id).site()))
                .toList();
        return Mirrors.amongLast(mirrors, members);
    }

    private static void checkSize(int nodes, int logOnly) {
        long fewest = Math.max(ClusterConfig.LOG_SEATS, (long) logOnly + COPIES);
        require(nodes >= fewest && nodes <= MAX_NODES, "number of nodes must be " + fewest + " to " + MAX_NODES, nodes);
    }

    private static void require(boolean holds, String rule, Object given) {
        if (!holds) {
            throw new IllegalArgumentException("The " + rule + ", not " + given);
        }
    }
}
