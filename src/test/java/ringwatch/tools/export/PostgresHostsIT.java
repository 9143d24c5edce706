package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A URL that names several real servers. */
@Timeout(300)
class PostgresHostsIT {
    @Test
    void aHostThatTakesNoWritesIsPassedOverOrWaitedFor() throws Exception {
        try (var standby = new LocalPostgres(List.of("default_transaction_read_only=on"));
                var primary = new LocalPostgres(List.of());
                var admin = primary.connect()) {
            admin.createStatement().execute("ALTER ROLE ringwatch PASSWORD '" + standby.password() + "'");
            var password = Optional.of(standby.password());
            var second = URI.create(primary.url().substring("jdbc:".length())).getAuthority();
            var both = standby.url().replace("/postgres?", "," + second + "/postgres?");

            try (var session = new PostgresTarget(both, password, "ringwatch").open()) {
                session.write(List.of(), session.bookmark().withCursor(Feed.ALERTS, "7"));
            }

            var rows = admin.createStatement().executeQuery("SELECT FROM ringwatch.bookmark WHERE value LIKE '%7%'");
            assertThat(rows.next()).isTrue();
            assertThatThrownBy(new PostgresTarget(standby.url(), password, "ringwatch")::open)
                    .isInstanceOf(Setback.class);
        }
    }
}
