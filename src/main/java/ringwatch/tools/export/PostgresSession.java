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

/** The tables. A page goes to the server as one JSON parameter, so users' text never becomes part of a statement. */
final class PostgresSession implements Target.Session {
    /** No IF NOT EXISTS: tables of these names without a bookmark are someone else's. Under a retention, ids can come again. */
    private static final String TABLES = """
            CREATE TABLE decisions (
                id text COLLATE "C", position bigint NOT NULL, decision text NOT NULL,
                reasons text[] NOT NULL, decided_at timestamptz NOT NULL, rules_version bigint NOT NULL,
                PRIMARY KEY (id, position));
            CREATE TABLE alerts (
                id text COLLATE "C", kind text NOT NULL, transfer text COLLATE "C" NOT NULL,
                transfers text[] NOT NULL, accounts text[] NOT NULL, links text[], case_id text COLLATE "C" NOT NULL,
                announced_through bigint NOT NULL, made_at timestamptz NOT NULL, PRIMARY KEY (id, made_at));
            CREATE INDEX ON alerts (case_id);
            CREATE TABLE cases (
                id text COLLATE "C" PRIMARY KEY, kind text NOT NULL, accounts text[] NOT NULL,
                opened_at timestamptz NOT NULL);
            CREATE TABLE bookmark (one boolean PRIMARY KEY DEFAULT true CHECK (one), value text NOT NULL)""";

    /** From the first format, with which new tables begin too. No row is rewritten here, so the lock is brief. */
    private static final String UPGRADE = """
            ALTER TABLE decisions ADD payer text COLLATE "C", ADD payee text COLLATE "C", ADD amount numeric,
                ADD currency text, ADD time timestamptz;
            CREATE TABLE resolutions (
                id text COLLATE "C", position bigint, action text NOT NULL, resolved_by text NOT NULL, why text NOT NULL,
                resolved_at timestamptz NOT NULL, PRIMARY KEY (id, position))""";

    private static final String INSERT_DECISIONS = """
            INSERT INTO decisions (
                id, position, decision, reasons, decided_at, rules_version, payer, payee, amount, currency, time)
            SELECT * FROM json_to_recordset(current_setting(?)::json) AS item(
                id text, position bigint, decision text, reasons text[], decided_at timestamptz, rules_version bigint,
                payer text, payee text, amount numeric, currency text, time timestamptz)""";

    private static final String FILL_DECISIONS = """
            UPDATE decisions SET (payer, payee, amount, currency, time)
                = (item.payer, item.payee, item.amount, item.currency, item.time)
            FROM json_to_recordset(current_setting(?)::json) AS item(
                id text, position bigint, payer text, payee text, amount numeric, currency text, time timestamptz)
            WHERE decisions.id = item.id AND decisions.position = item.position AND decisions.payer IS NULL""";

    private static final String INSERT_RESOLUTIONS = """
            INSERT INTO resolutions (id, position, action, resolved_by, why, resolved_at)
            SELECT * FROM json_to_recordset(current_setting(?)::json) AS item(
                id text, position bigint, action text, "by" text, why text, "at" timestamptz)""";

    private static final String INSERT_ALERTS = """
            INSERT INTO alerts (id, kind, transfer, transfers, accounts, links, case_id, announced_through, made_at)
            SELECT * FROM json_to_recordset(current_setting(?)::json) AS item(
                id text, kind text, transfer text, transfers text[], accounts text[], links text[], "case" text,
                announced_through bigint, made_at timestamptz)""";

    private static final String INSERT_CASES = """
            INSERT INTO cases (id, kind, accounts, opened_at)
            SELECT * FROM json_to_recordset(current_setting(?)::json) AS item(id text, kind text, accounts text[], opened_at timestamptz)
            ON CONFLICT DO NOTHING""";

    /** Keeps a page in a setting until the transaction ends. That takes no lock, and needs no right. */
    private static final String SEND_AHEAD = "SELECT set_config(?, ?, true) IS NULL";

    /**
     * For the exporter of an earlier release, which holds its locks while it sends a page: a new session ends any of its own
     * role and schema that has kept the server waiting for long.
     */
    private static final String END_SILENT_RIVALS = """
            SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
            WHERE datname = current_database() AND usename = current_user
                AND application_name = current_setting('application_name') AND wait_event_type = 'Client'
                AND greatest(query_start, state_change) < now() - interval '20 s'
                AND pid IN (SELECT pid FROM pg_locks WHERE granted AND (relation = to_regclass('bookmark')
                    OR (locktype = 'advisory' AND objid::bigint = hashtext(?) & 4294967295)))""";

    /** An exporter that is lost in a transaction must not lock out the others, nor theirs pile up behind it. */
    private static final String LIMITS = """
            SET idle_in_transaction_session_timeout = '30s'; SET lock_timeout = '5s'; SET tcp_keepalives_idle = 10;
            SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4""";

    private final Connection connection;
    private Bookmark first = Bookmark.START;
    private String stored = "";

    private PostgresSession(Connection connection) {
        this.connection = connection;
    }

    /** Takes over the connection. The schema's name needs no escapes. */
    static PostgresSession over(Connection connection, String schema) throws SQLException {
        var session = new PostgresSession(connection);
        try {
            session.begin('"' + schema + '"');
            return session;
        } catch (SQLException | RuntimeException e) {
            session.close();
            throw e;
        }
    }

    private void begin(String schema) throws SQLException {
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        connection.setAutoCommit(false);
        execute(LIMITS + "; SET search_path = " + schema);
        if (!"UTF8".equals(query("SHOW server_encoding"))) {
            throw new Failure("PostgreSQL: the database's encoding must be UTF8, or some ids could not be stored");
        }
        var lock = "ringwatch " + schema;
        var _ = query(END_SILENT_RIVALS, lock);
        var _ = query("SELECT pg_advisory_xact_lock(hashtext(?))", lock);
        if (query("SELECT to_regnamespace(?)", schema) == null) {
            execute("CREATE SCHEMA " + schema);
        }
        if (query("SELECT to_regclass('bookmark')") == null) {
            execute(TABLES);
            update("INSERT INTO bookmark (value) VALUES (?)", Bookmark.START.json());
        }
        stored = String.valueOf(query("SELECT min(value) FROM bookmark"));
        first = Bookmark.parse(stored);
        if (first.isOfFirstFormat()) {
            first = first.upgraded();
            replaceBookmark(first);
            execute(UPGRADE);
            stored = first.json();
        }
        connection.commit();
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
            for (int i = 0; i < pages.size(); i++) {
                update(SEND_AHEAD, settingOfPage(i), jsonOf(pages.get(i)));
            }
            replaceBookmark(after);
            for (int i = 0; i < pages.size(); i++) {
                update(insertInto(pages.get(i).feed()), settingOfPage(i));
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
            if (item instanceof ObjectNode fields && item.has("why")) {
                fields.put("why", item.required("why").asString().replace('\0', '\uFFFD'));
            }
        }
        return JsonMapper.shared().writeValueAsString(page.items());
    }

    private static String settingOfPage(int number) {
        return "ringwatch.page_" + number;
    }

    private static String insertInto(Feed feed) {
        return switch (feed) {
            case DECISIONS, DECIDED_TRANSFERS -> INSERT_DECISIONS;
            case BACKFILL -> FILL_DECISIONS;
            case RESOLUTIONS -> INSERT_RESOLUTIONS;
            case ALERTS -> INSERT_ALERTS;
            case CASES -> INSERT_CASES;
        };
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
