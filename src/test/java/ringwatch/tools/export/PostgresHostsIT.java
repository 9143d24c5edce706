package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.Credentials;
import ringwatch.tools.cli.Main;
import ringwatch.tools.command.Failure;

/** Which real servers the exporter takes, waits for or gives up on. */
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

    @Test
    void aWrongPasswordEndsItThoughAnotherHostIsDown() throws Exception {
        try (var server = new LocalPostgres(List.of());
                var down = new LocalPostgres(List.of())) {
            down.kill();
            var second = URI.create(down.url().substring("jdbc:".length())).getAuthority();
            var both = server.url().replace("/postgres?", "," + second + "/postgres?");

            assertThatThrownBy(new PostgresTarget(both, Optional.of("wrong"), "ringwatch")::open)
                    .isInstanceOf(Failure.class)
                    .hasMessageContaining("authentication failed");
        }
    }

    @Test
    void aCertificateThatCannotBeVerifiedEndsIt(@TempDir Path scratch) throws Exception {
        var issued = issueForLoopback(scratch.resolve("right"));
        var right = issued.authority();
        var other = issueForLoopback(scratch.resolve("other")).authority();
        try (var server = new LocalPostgres(List.of())) {
            server.kill();
            server.putSecret("server.crt", Files.readAllBytes(issued.certificate()));
            server.putSecret("server.key", Files.readAllBytes(issued.key()));
            server.putSecret("postgresql.auto.conf", "ssl = on".getBytes(UTF_8));
            server.start();
            var password = Optional.of(server.password());
            var url = server.url() + "&sslmode=verify-full&sslrootcert=";
            new PostgresTarget(url + right, password, "ringwatch").open().close();

            assertThat(List.of(
                            url + scratch.resolve("missing.pem"),
                            url + other,
                            url.replace("127.0.0.1", "localhost") + right))
                    .allSatisfy(wrong -> assertThatThrownBy(new PostgresTarget(wrong, password, "ringwatch")::open)
                            .isInstanceOf(Failure.class));
        }
    }

    private static Credentials issueForLoopback(Path dir) {
        var hosts = String.join(",", Collections.nCopies(5, "127.0.0.1"));
        assertThat(Main.commandLine().execute("init", "--dir=" + dir, "--hosts=" + hosts))
                .isZero();
        return new ClusterFolder(dir).credentials(0).orElseThrow();
    }
}
