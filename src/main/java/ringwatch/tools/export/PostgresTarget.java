package ringwatch.tools.export;

import java.io.FileNotFoundException;
import java.net.InetAddress;
import java.security.cert.CertificateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.jdbc.PreferQueryMode;
import ringwatch.tools.command.Failure;

/** A schema in a PostgreSQL database: how to reach it, and which of its errors pass. */
final class PostgresTarget implements Target {
    private static final List<Feed> FEEDS =
            List.of(Feed.DECIDED_TRANSFERS, Feed.ALERTS, Feed.CASES, Feed.RESOLUTIONS, Feed.OUTCOMES);
    private static final Pattern HAS_PASSWORD = Pattern.compile("(?i)^[^?]*@|[?&](ssl)?password=");
    private static final Pattern SCHEMA = Pattern.compile("[a-z_][a-z0-9_]{0,62}");

    /**
     * SQL states that pass: a lost connection (but not a rejected one), a standby during a failover, a session that sat
     * idle, a deadlock, a lack of resources, a lock not granted, a shutdown or start, and a failed disk.
     */
    private static final Pattern PASSING = Pattern.compile("08(?!004)...|25006|25P03|40...|53...|55P03|57...|58...");

    /** PgBouncer gives all its errors the state 08P01, those of an outage too. These last. */
    private static final Pattern POOLS_REFUSAL = Pattern.compile(
            "authentication failed|no such (database|user)|login rejected|SSL required|statement pooling|unsupported startup");

    private static final Pattern HOSTS = Pattern.compile("(?<=^jdbc:postgresql://)[^/?]+");

    /** One for each host, since of several the driver reports only the last one's error. */
    private final List<String> urls;

    private final List<Feed> feeds;
    private final String schema;
    private final Properties properties = new Properties();

    PostgresTarget(String url, Optional<String> password, String schema, Feed... further) {
        feeds = Stream.concat(FEEDS.stream(), Stream.of(further)).distinct().toList();
        if (HAS_PASSWORD.matcher(url).find()) {
            throw new Failure("--url: every user of this machine can read a command line. Give the user as ?user=NAME,"
                    + " and the password in --password-file or ~/.pgpass");
        }
        var parts = Driver.parseURL(url, null);
        if (parts == null) {
            throw new Failure("--url: expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
        }
        if (!SCHEMA.matcher(schema).matches()) {
            throw new Failure("--schema: expected up to 63 lower-case letters, digits and _, with no digit first");
        }
        urls = forEachHost(url);
        this.schema = schema;
        boolean local =
                Stream.of(parts.getProperty("PGHOST", "").split(",", -1)).allMatch(PostgresTarget::isLoopback);
        // These are defaults: the URL's own parameters come first.
        PGProperty.SSL_MODE.set(properties, local ? "prefer" : "verify-full");
        PGProperty.TARGET_SERVER_TYPE.set(properties, "primary");
        PGProperty.APPLICATION_NAME.set(properties, "ringwatch export");
        PGProperty.SOCKET_TIMEOUT.set(properties, 60);
        PGProperty.PREPARE_THRESHOLD.set(properties, 0);
        PGProperty.PREFER_QUERY_MODE.set(properties, PreferQueryMode.EXTENDED_FOR_PREPARED.value());
        PGProperty.LOG_SERVER_ERROR_DETAIL.set(properties, false);
        password.ifPresent(text -> PGProperty.PASSWORD.set(properties, text));
    }

    @Override
    public List<Feed> feeds() {
        return feeds;
    }

    @Override
    public Session open() {
        try {
            return PostgresSession.over(connect(), schema);
        } catch (SQLException e) {
            throw explain(e);
        }
    }

    static RuntimeException explain(SQLException e) {
        var message = "PostgreSQL: " + e.getMessage();
        return isLasting(e) ? new Failure(message) : new Setback(message);
    }

    private Connection connect() throws SQLException {
        var errors = new ArrayList<SQLException>();
        for (var url : urls) {
            try {
                return Objects.requireNonNull(new Driver().connect(url, properties));
            } catch (SQLException e) {
                errors.add(e);
            }
        }
        throw errors.stream().filter(PostgresTarget::isLasting).findFirst().orElse(errors.getFirst());
    }

    private static List<String> forEachHost(String url) {
        var hosts = HOSTS.matcher(url);
        return hosts.find()
                ? Stream.of(hosts.group().split(",", -1))
                        .map(host -> url.substring(0, hosts.start()) + host + url.substring(hosts.end()))
                        .toList()
                : List.of(url);
    }

    private static boolean isLasting(SQLException e) {
        var state = e.getSQLState();
        return "08P01".equals(state)
                ? POOLS_REFUSAL.matcher(String.valueOf(e.getMessage())).find()
                : (state != null && !PASSING.matcher(state).matches()) || isOfCertificate(e);
    }

    /** The driver reports these as a lost connection, and a wrong host name with no cause and in the user's language. */
    private static boolean isOfCertificate(SQLException e) {
        return Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .anyMatch(cause ->
                                cause instanceof CertificateException || cause instanceof FileNotFoundException)
                || Stream.of(e.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals("verifyPeerName"));
    }

    private static boolean isLoopback(String host) {
        try {
            return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
