package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import ringwatch.tools.command.Failure;

/** The exporter shares a connection to the server with others, and has it for one transaction at a time. */
@Timeout(300)
class PgBouncerIT {
    @AutoClose
    private final PostgresStore postgres = new PostgresStore();

    PgBouncerIT() throws Exception {}

    @Test
    void itLeavesNothingOnTheConnectionAndNeedsNothingFromIt() throws Exception {
        var url = postgres.server.pooledUrl("transaction");
        try (var other =
                DriverManager.getConnection(url + "&prepareThreshold=0", "ringwatch", postgres.server.password())) {
            other.createStatement().execute("SET default_transaction_isolation = serializable");
            var before = stateOf(other);
            try (var session = target(url, postgres.server.password()).open()) {
                var bookmark = Decisions.write(session, session.bookmark(), 10);
                assertThat(stateOf(other)).isEqualTo(before);
                for (int page = 0; page < 10; page++) {
                    other.createStatement().execute("DISCARD ALL");
                    session.checkBookmark();
                    bookmark = Decisions.write(session, bookmark, 10);
                }
            }
        }
        assertThat(postgres.read("pooled", Feed.DECISIONS)).hasSize(110);
    }

    @Test
    void thePoolsRefusalsEndItButAnOutageBehindThePoolDoesNot() throws Exception {
        var url = postgres.server.pooledUrl("transaction");
        var password = postgres.server.password();
        target(url, password).open().close();

        assertThatThrownBy(target(url, "wrong")::open).isInstanceOf(Failure.class);
        assertThatThrownBy(target(url.replace("/postgres?", "/other?"), password)::open)
                .isInstanceOf(Failure.class);
        assertThatThrownBy(target(postgres.server.pooledUrl("statement"), password)::open)
                .isInstanceOf(Failure.class)
                .hasMessageContaining("statement pooling");
        postgres.kill();
        assertThatThrownBy(target(url, password)::open).isInstanceOf(Setback.class);
    }

    private static Target target(String url, String password) {
        return new PostgresTarget(url, Optional.of(password), "pooled");
    }

    private static String stateOf(Connection connection) throws SQLException {
        var rows = connection.createStatement().executeQuery("""
                SELECT string_agg(name || '=' || setting, ' ' ORDER BY name) FROM pg_settings
                WHERE source = 'session' OR name = 'transaction_isolation'""");
        rows.next();
        return rows.getString(1);
    }
}
