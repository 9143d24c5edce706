package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.json.JsonMapper;

/**
 * One connection. A page goes to the server as one JSON parameter, so users' text never becomes part of a statement. A pool
 * may lend the server's end to others between two transactions, so nothing is set for longer than one.
 *
 * <p>The server's limit for idle transactions stops at a statement's first whole message, and one with parameters has several.
 * So pages are sent before the first lock. Every other statement is one message, and however it is cut short the limit runs.
 */
final class PostgresSession implements Target.Session {
    /** Keeps a page in a setting until the transaction ends. That takes no lock, and needs no right. */
    private static final String SEND_AHEAD = "SELECT set_config(?, ?, true) IS NULL";

    /** An exporter that is lost in a transaction must not lock out the others, nor theirs pile up behind it. */
    private static final String LIMITS = """
            SET LOCAL idle_in_transaction_session_timeout = '30s'; SET LOCAL lock_timeout = '5s';
            SET LOCAL tcp_keepalives_idle = 10; SET LOCAL tcp_keepalives_interval = 5; SET LOCAL tcp_keepalives_count = 4""";

    private final Connection connection;
    private final String schema;
    private Bookmark first = Bookmark.START;
    private String stored = "";

    private PostgresSession(Connection connection, String schema) {
        this.connection = connection;
        this.schema = schema;
    }

    /** Takes over the connection. The schema's name needs no escapes. */
    static PostgresSession over(Connection connection, String schema) throws SQLException {
        var session = new PostgresSession(connection, '"' + schema + '"');
        try {
            session.begin();
            return session;
        } catch (SQLException | RuntimeException e) {
            session.close();
            throw e;
        }
    }

    private void begin() throws SQLException {
        connection.setAutoCommit(false);
        beginTransaction();
        if (!"UTF8".equals(query("SHOW server_encoding"))) {
            throw new Failure("PostgreSQL: the database's encoding must be UTF8, or some ids could not be stored");
        }
        var _ = query("SELECT pg_advisory_xact_lock(hashtext(" + literal("ringwatch " + schema) + "))");
        if (query("SELECT to_regnamespace(" + literal(schema) + ")") == null) {
            execute("CREATE SCHEMA " + schema);
        }
        if (query("SELECT to_regclass('bookmark')") == null) {
            execute(PostgresTables.CREATE);
            execute("INSERT INTO bookmark (value) VALUES (" + literal(Bookmark.START.json()) + ")");
        }
        stored = String.valueOf(query("SELECT min(value) FROM bookmark"));
        first = Bookmark.parse(stored);
        var upgrades = PostgresTables.upgradesFrom(first.format());
        if (!upgrades.isEmpty()) {
            first = first.upgraded();
            replaceBookmark(first);
            execute(String.join("; ", upgrades));
            stored = first.json();
        }
        execute("COMMIT");
    }

    private void beginTransaction() throws SQLException {
        execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; " + LIMITS + "; SET LOCAL search_path = " + schema);
    }

    /** The row's lock makes a rival wait here, and then find the value changed. */
    private void replaceBookmark(Bookmark next) throws SQLException {
        if (execute("UPDATE bookmark SET value = " + literal(next.json()) + " WHERE value = " + literal(stored)) != 1) {
            throw Setback.byRival("Another exporter is writing to this schema");
        }
    }

    @Override
    public Bookmark bookmark() {
        return first;
    }

    @Override
    public void write(List<Page> pages, Bookmark after) {
        try {
            beginTransaction();
            for (int i = 0; i < pages.size(); i++) {
                sendAhead(settingOfPage(i), jsonOf(pages.get(i)));
            }
            replaceBookmark(after);
            for (int i = 0; i < pages.size(); i++) {
                execute(PostgresTables.insertInto(pages.get(i).feed()).formatted(settingOfPage(i)));
            }
            execute("COMMIT");
            stored = after.json();
        } catch (SQLException e) {
            throw PostgresTarget.explain(e);
        }
    }

    /** A standby that lacks the last commits may have taken the server's place. */
    @Override
    public void checkBookmark() {
        try {
            beginTransaction();
            var found = query("SELECT min(value) FROM bookmark");
            execute("COMMIT");
            if (!stored.equals(found)) {
                throw Setback.byRival("Another exporter is writing to this schema, or it has lost commits");
            }
        } catch (SQLException e) {
            throw PostgresTarget.explain(e);
        }
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException _) {
            // The server rolls back whatever is open when it finds the connection gone.
        }
    }

    /** Any text may hold NUL, which PostgreSQL's cannot. Backslashes are respelt first, so that none passes for the start of its escape. */
    private static String jsonOf(Page page) {
        return JsonMapper.shared()
                .writeValueAsString(page.items())
                .replace("\\\\", "\\u005c")
                .replace("\\u0000", "\uFFFD");
    }

    /** As hexadecimal digits, which no setting of the server reads in another way. */
    private static String literal(String text) {
        return "convert_from(decode('" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "', 'hex'), 'UTF8')";
    }

    private static String settingOfPage(int number) {
        return "ringwatch.page_" + number;
    }

    /** Gives the number of rows that it changed. */
    private int execute(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getUpdateCount();
        }
    }

    /** The driver's own limit covers only reads, so it would wait for ever to send a page to a server that stands still. */
    private void sendAhead(String setting, String page) throws SQLException {
        var ended = new CompletableFuture<Boolean>();
        if (connection.getNetworkTimeout() > 0) {
            ended.completeOnTimeout(false, connection.getNetworkTimeout(), TimeUnit.MILLISECONDS);
        }
        var _ = ended.thenAccept(inTime -> {
            if (!inTime) {
                abort();
            }
        });
        try (var statement = connection.prepareStatement(SEND_AHEAD)) {
            statement.setString(1, setting);
            statement.setString(2, page);
            statement.execute();
        } finally {
            ended.complete(true);
        }
    }

    private void abort() {
        try {
            connection.abort(Thread.ofVirtual()::start);
        } catch (SQLException _) {
            // It is closed already.
        }
    }

    private @Nullable String query(String sql) throws SQLException {
        try (var statement = connection.createStatement();
                var rows = statement.executeQuery(sql)) {
            return rows.next() ? rows.getString(1) : null;
        }
    }
}
