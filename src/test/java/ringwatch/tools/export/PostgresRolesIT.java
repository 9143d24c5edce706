package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.json.JsonMapper;

/** Two exporters of one schema that log in to a real PostgreSQL as different roles. */
@Timeout(300)
class PostgresRolesIT {
    /** Longer than an exporter may be silent, in a statement or between two. */
    private static final Duration PATIENCE = Duration.ofSeconds(35);

    @Test
    void aStandbyTakesOverFromAnExporterThatIsFrozenInTheMiddleOfAPage() throws Exception {
        assertStandbyTakesOverBehind(port -> new SilentRelay(port, 100_000), Feed.DECISIONS);
    }

    @Test
    void aStandbyTakesOverFromAnExporterThatHoldsALockAndHasSentPartOfAStatement() throws Exception {
        assertStandbyTakesOverBehind(port -> new SilentRelay(port, "UPDATE decisions"), Feed.BACKFILL);
    }

    private interface Relaying {
        SilentRelay to(int port) throws IOException;
    }

    private static void assertStandbyTakesOverBehind(Relaying relaying, Feed feed) throws Exception {
        try (var server = new LocalPostgres(List.of())) {
            int port = URI.create(server.url().substring("jdbc:".length())).getPort();
            try (var relay = relaying.to(port)) {
                freezeInAPage(server, server.url().replace(":" + port, ":" + relay.port()) + "&socketTimeout=5", feed);
                var standby = new PostgresTarget(
                        server.url().replace("user=ringwatch", "user=standby"), Optional.of("secret"), "shared");

                var end = Instant.now().plus(PATIENCE);
                boolean tookOver = false;
                while (!tookOver && Instant.now().isBefore(end)) {
                    tookOver = canWrite(standby);
                }

                assertThat(tookOver).as("the standby took over").isTrue();
            }
        }
    }

    /** The relay keeps the server's end open, as the kernel of a frozen process does. */
    private static void freezeInAPage(LocalPostgres server, String relayed, Feed feed) throws Exception {
        var item = JsonMapper.shared().createObjectNode().put("padding", "x".repeat(1 << 20));
        try (var frozen = new PostgresTarget(relayed, Optional.of(server.password()), "shared").open();
                var owner = server.connect()) {
            owner.createStatement().execute("""
                    CREATE ROLE standby LOGIN PASSWORD 'secret'; GRANT ALL ON SCHEMA shared TO standby;
                    GRANT ALL ON ALL TABLES IN SCHEMA shared TO standby""");
            frozen.write(List.of(new Page(feed, null, List.of(item), "1")), frozen.bookmark());
        } catch (Setback _) {
            // It has given up, of which the server hears nothing.
        }
    }

    /** A try that fails has waited 5 s for the lock. */
    private static boolean canWrite(Target target) {
        try (var session = target.open()) {
            session.write(List.of(), session.bookmark());
            return true;
        } catch (Setback setback) {
            if (!String.valueOf(setback.getMessage()).contains("lock timeout")) {
                throw setback;
            }
            return false;
        }
    }
}
