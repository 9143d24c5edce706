package ringwatch.export;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

final class PostgresStore implements Store {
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
        var time = switch (feed) {
            case DECISIONS -> "decided_at";
            case ALERTS -> "made_at";
            case CASES -> "opened_at";
        };
        var sql = "SELECT json_strip_nulls(to_json(t)), to_char(" + time + " AT TIME ZONE 'UTC', "
                + "'YYYY-MM-DD\"T\"HH24:MI:SS.US\"Z\"') FROM " + place + "." + feed.label() + " t";
        var items = new ArrayList<JsonNode>();
        try (var connection = server.connect();
                var rows = connection.createStatement().executeQuery(sql)) {
            while (rows.next()) {
                var item = (ObjectNode) JsonMapper.shared().readTree(rows.getString(1));
                if (item.has("case_id")) {
                    item.set("case", item.remove("case_id"));
                }
                items.add(item.put(time, rows.getString(2)));
            }
        }
        return items;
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
