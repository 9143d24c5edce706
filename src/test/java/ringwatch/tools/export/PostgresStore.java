package ringwatch.tools.export;

import java.io.IOException;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class PostgresStore implements Store {
    private static final Map<String, String> FIELDS = Map.of(
            "case_id",
            "case",
            "resolved_by",
            "by",
            "resolved_at",
            "at",
            "return_id",
            "id",
            "told_by",
            "by",
            "told_at",
            "at",
            "changed_at",
            "at");
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSS'Z'").withZone(ZoneOffset.UTC);

    final LocalPostgres server = new LocalPostgres(List.of());

    PostgresStore() throws IOException, InterruptedException {}

    @Override
    public List<String> arguments(String place) {
        return List.of(
                "postgres", "--url", server.url(), "--password-file=" + server.passwordFile(), "--schema", place);
    }

    @Override
    public Target target(String place) {
        return new PostgresTarget(server.url(), Optional.of(server.password()), place);
    }

    @Override
    public List<JsonNode> read(String place, Feed feed) throws SQLException {
        var sql =
                "SELECT json_strip_nulls(to_json(t)), to_jsonb(t)->>'amount' FROM " + place + "." + feed.label() + " t";
        var items = new ArrayList<JsonNode>();
        try (var connection = server.connect();
                var rows = connection.createStatement().executeQuery(sql)) {
            while (rows.next()) {
                var item = JsonMapper.shared().createObjectNode();
                var amount = rows.getString(2);
                JsonMapper.shared().readTree(rows.getString(1)).forEachEntry((column, value) -> {
                    var field = FIELDS.getOrDefault(column, column);
                    if (column.endsWith("_at") || column.equals("time")) {
                        item.put(field, TIME.format(OffsetDateTime.parse(value.asString())));
                    } else if (column.equals("amount")) {
                        item.put(field, amount);
                    } else {
                        item.set(field, value);
                    }
                });
                items.add(item);
            }
        }
        return items;
    }

    /** Makes the tables as release 0.1.0 did, and writes these decisions to them as it did. */
    void writeAsFirstRelease(String place, Page decisions) throws SQLException {
        var last = JsonMapper.shared()
                .writeValueAsString(Feed.DECISIONS.fingerprint(decisions.items().getLast()));
        var bookmark = """
                {"format":1,"feeds":{"decisions":{"next":"%s","written":%2$d,"pageAfter":null,"pageItems":%2$d,\
                "last":%3$s}}}""".formatted(decisions.next(), decisions.items().size(), last);
        try (var connection = server.connect()) {
            connection.createStatement().execute("CREATE SCHEMA " + place + "; SET search_path = " + place + """
                    ; CREATE TABLE decisions (
                        id text COLLATE "C", position bigint NOT NULL, decision text NOT NULL,
                        reasons text[] NOT NULL, decided_at timestamptz NOT NULL, rules_version bigint NOT NULL,
                        PRIMARY KEY (id, position));
                    CREATE TABLE alerts (
                        id text COLLATE "C", kind text NOT NULL, transfer text COLLATE "C" NOT NULL,
                        transfers text[] NOT NULL, accounts text[] NOT NULL, links text[], case_id text COLLATE "C" NOT NULL,
                        announced_through bigint NOT NULL, made_at timestamptz NOT NULL, PRIMARY KEY (id, made_at));
                    CREATE TABLE cases (
                        id text COLLATE "C" PRIMARY KEY, kind text NOT NULL, accounts text[] NOT NULL,
                        opened_at timestamptz NOT NULL);
                    CREATE TABLE bookmark (one boolean PRIMARY KEY DEFAULT true CHECK (one), value text NOT NULL)""");
            var insert = connection.prepareStatement("""
                    INSERT INTO decisions SELECT * FROM json_populate_recordset(NULL::decisions, ?::json);
                    INSERT INTO bookmark (value) VALUES (?)""");
            insert.setString(1, JsonMapper.shared().writeValueAsString(decisions.items()));
            insert.setString(2, bookmark);
            insert.execute();
        }
    }

    @Override
    public void occupy(String place) throws SQLException {
        try (var connection = server.connect()) {
            connection.createStatement().execute("CREATE SCHEMA " + place + " CREATE TABLE decisions (id text)");
        }
    }

    @Override
    public void kill() throws IOException, InterruptedException {
        server.kill();
    }

    @Override
    public void start() throws IOException, InterruptedException {
        server.start();
    }

    @Override
    public void close() {
        server.close();
    }

    @Override
    public String toString() {
        return "PostgreSQL";
    }
}
