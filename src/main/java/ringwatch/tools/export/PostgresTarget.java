package ringwatch.tools.export;

import java.net.InetAddress;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import ringwatch.tools.command.Failure;

/** A schema in a PostgreSQL database: how to reach it, and which of its errors pass. */
final class PostgresTarget implements Target {
    private static final Pattern HAS_PASSWORD = Pattern.compile("(?i)^[^?]*@|[?&](ssl)?password=");
    private static final Pattern SCHEMA = Pattern.compile("[a-z_][a-z0-9_]{0,62}");

    /**
     * SQL states that pass: a lost connection (but not a rejected one), a standby during a failover, a session that sat
     * idle, a deadlock, a lack of resources, a lock not granted, a shutdown or start, and a failed disk.
     */
    private static final Pattern PASSING = Pattern.compile("08(?!004)...|25006|25P03|40...|53...|55P03|57...|58...");

    private final String url;
    private final String schema;
    private final Properties properties = new Properties();

    PostgresTarget(String url, Optional<String> password, String schema) {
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
        this.url = url;
        this.schema = schema;
        boolean local =
                Stream.of(parts.getProperty("PGHOST", "").split(",", -1)).allMatch(PostgresTarget::isLoopback);
        // These are defaults: the URL's own parameters come first.
        PGProperty.SSL_MODE.set(properties, local ? "prefer" : "verify-full");
        PGProperty.TARGET_SERVER_TYPE.set(properties, "primary");
        PGProperty.APPLICATION_NAME.set(properties, "ringwatch export");
        PGProperty.SOCKET_TIMEOUT.set(properties, 60);
        PGProperty.LOG_SERVER_ERROR_DETAIL.set(properties, false);
        password.ifPresent(text -> PGProperty.PASSWORD.set(properties, text));
    }

    @Override
    public List<Feed> feeds() {
        return List.of(Feed.DECIDED_TRANSFERS, Feed.ALERTS, Feed.CASES, Feed.RESOLUTIONS);
    }

    @Override
    public Session open() {
        try {
            return PostgresSession.over(Objects.requireNonNull(new Driver().connect(url, properties)), schema);
        } catch (SQLException e) {
            throw explain(e);
        }
    }

    static RuntimeException explain(SQLException e) {
        var message = "PostgreSQL: " + e.getMessage();
        boolean passes =
                e.getSQLState() == null || PASSING.matcher(e.getSQLState()).matches();
        return passes ? new Setback(message) : new Failure(message);
    }

    private static boolean isLoopback(String host) {
        try {
            return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
