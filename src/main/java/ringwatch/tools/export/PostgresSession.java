package ringwatch.tools.export;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One connection. A page goes to the server as one JSON parameter, so users' text never becomes part of a statement. A pool
 * may lend the server's end to others between two transactions, so nothing is set for longer than one.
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
        var _ = query("SELECT pg_advisory_xact_lock(hashtext(?))", "ringwatch " + schema);
        if (query("SELECT to_regnamespace(?)", schema) == null) {
            execute("CREATE SCHEMA " + schema);
        }
        if (query("SELECT to_regclass('bookmark')") == null) {
            execute(PostgresTables.CREATE);
            update("INSERT INTO bookmark (value) VALUES (?)", Bookmark.START.json());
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
        connection.commit();
    }

    private void beginTransaction() throws SQLException {
        execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; " + LIMITS + "; SET LOCAL search_path = " + schema);
    }

    /** The row's lock makes a rival wait here, and then find the value changed. */
    private void replaceBookmark(Bookmark next) throws SQLException {
        if (update("UPDATE bookmark SET value = ? WHERE value = ?", next.json(), stored) != 1) {
            throw Setback.byRival("Another exporter is writing to this schema");
        }
    }

    @Override
    public Bookmark bookmark() {
        return first;
    }

    /**
     * The server has no limit for a statement that has arrived in part. So all that is large goes before the first lock. Each
     * statement after it is one small write, and between two of them the limit for idle transactions runs.
     */
    @Override
    public void write(List<Page> pages, Bookmark after) {
        try {
            beginTransaction();
            for (int i = 0; i < pages.size(); i++) {
                update(SEND_AHEAD, settingOfPage(i), jsonOf(pages.get(i)));
            }
            replaceBookmark(after);
            for (int i = 0; i < pages.size(); i++) {
                update(PostgresTables.insertInto(pages.get(i).feed()), settingOfPage(i));
            }
            connection.commit();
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
            connection.commit();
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

    /** An analyst's reason may hold the one character that PostgreSQL's text cannot. */
    private static String jsonOf(Page page) {
        for (var item : page.items()) {
            for (var fields : item.findParents("why")) {
                ((ObjectNode) fields)
                        .put("why", fields.required("why").asString().replace('\0', '\uFFFD'));
            }
        }
        return JsonMapper.shared().writeValueAsString(page.items());
    }

    private static String settingOfPage(int number) {
        return "ringwatch.page_" + number;
    }

    private void execute(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** The driver's own limit covers only reads, so it would wait for ever to send a page to a server that stands still. */
    private int update(String sql, String... parameters) throws SQLException {
        var ended = new CompletableFuture<Boolean>();
        if (connection.getNetworkTimeout() > 0) {
            ended.completeOnTimeout(false, connection.getNetworkTimeout(), TimeUnit.MILLISECONDS);
        }
        var _ = ended.thenAccept(inTime -> {
            if (!inTime) {
                abort();
            }
        });
        try (var statement = prepare(sql, parameters)) {
            statement.execute();
            return statement.getUpdateCount();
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

    private @Nullable String query(String sql, String... parameters) throws SQLException {
        try (var statement = prepare(sql, parameters);
                var rows = statement.executeQuery()) {
            return rows.next() ? rows.getString(1) : null;
        }
    }

    private PreparedStatement prepare(String sql, String... parameters) throws SQLException {
        var statement = connection.prepareStatement(sql);
        for (int i = 0; i < parameters.length; i++) {
            statement.setString(i + 1, parameters[i]);
        }
        return statement;
    }
}
