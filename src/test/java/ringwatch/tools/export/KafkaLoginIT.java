package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.tools.cli.FreePorts;
import ringwatch.tools.cli.LocalCluster;

/** Logs in to a real broker with OAuth. It runs the launcher, since the tests have libraries that a release may lack. */
@Timeout(600)
class KafkaLoginIT {
    private static final String SETBACK = "(trying again)";

    @TempDir
    static Path scratch;

    private static KafkaStore kafka;
    private static String guarded;
    private static HttpServer provider;
    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        guarded = "127.0.0.1:" + FreePorts.oneForGood();
        kafka = new KafkaStore(
                scratch.resolve("kafka"),
                "listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s,SASL_PLAINTEXT://" + guarded,
                "listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT",
                "sasl.enabled.mechanisms=OAUTHBEARER",
                "listener.name.sasl_plaintext.oauthbearer.sasl.server.callback.handler.class="
                        + "org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler",
                // This one takes any signature.
                "sasl.oauthbearer.jwt.validator.class=org.apache.kafka.common.security.oauthbearer.ClientJwtValidator",
                "listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config="
                        + "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;");
        provider = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", KafkaLoginIT::issueToken);
        provider.start();
        cluster = LocalCluster.up(scratch, 5);
        Payments.sendWeakRing(cluster.client());
        ExportIT.open(kafka.target("ringwatch")).close();
    }

    @AfterAll
    static void stop() {
        cluster.close();
        provider.stop(0);
        kafka.close();
    }

    @Test
    void aProvidersTokenLetsItExport() throws Exception {
        export("").succeeded();

        assertThat(kafka.read("ringwatch", Feed.DECISIONS)).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sasl.oauthbearer.client.credentials.client.id=unknown      | 401
            sasl.oauthbearer.client.credentials.client.id=opaque       | Malformed JWT
            sasl.login.callback.handler.class=no.such.Handler          | no.such.Handler
            security.protocol=SASL_SSL ssl.truststore.location=missing | missing
            sasl.mechanism=MISSPELT                                    | MISSPELT
            transaction.timeout.ms=999999999                           | timeout
            """)
    void aMistakeInTheSettingsEndsIt(String settings, String cause) throws Exception {
        var result = export(settings);

        assertThat(result.err()).contains(cause).doesNotContain(SETBACK, "hunter2");
        assertThat(result.status()).isEqualTo(1);
    }

    @Test
    void anOutageOfTheProviderDoesNot() throws Exception {
        assertThat(export("sasl.oauthbearer.client.credentials.client.id=unlucky")
                        .err())
                .contains("503", SETBACK);
    }

    /** Runs it to its end, or to its first setback. */
    private static LocalCluster.Result export(String furtherSettings) throws Exception {
        var url = "http://127.0.0.1:" + provider.getAddress().getPort() + "/token";
        var settings = Files.writeString(
                scratch.resolve("client.properties"), """
                security.protocol=SASL_PLAINTEXT
                sasl.mechanism=OAUTHBEARER
                sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;
                sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler
                sasl.login.retry.backoff.max.ms=200
                sasl.oauthbearer.token.endpoint.url=%s
                sasl.oauthbearer.client.credentials.client.id=exports
                sasl.oauthbearer.client.credentials.client.secret=hunter2
                %s""".formatted(url, furtherSettings.replace(' ', '\n')));
        var err = scratch.resolve("err");
        var command = new ProcessBuilder(
                        "./ringwatch",
                        "export",
                        "kafka",
                        "--once",
                        "--dir=" + cluster.folder().dir(),
                        "--brokers=" + guarded,
                        "--properties=" + settings)
                .redirectError(err.toFile());
        command.environment().put("RINGWATCH_JAVA_OPTS", "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + url);
        var process = command.start();
        try {
            while (process.isAlive() && !Files.readString(err).contains(SETBACK)) {
                Thread.sleep(Duration.ofMillis(100));
            }
        } finally {
            process.destroyForcibly();
        }
        return new LocalCluster.Result(process.waitFor(), "", Files.readString(err));
    }

    private static void issueToken(HttpExchange exchange) throws IOException {
        var basic = exchange.getRequestHeaders().getFirst("Authorization").substring("Basic ".length());
        var login = new String(Base64.getDecoder().decode(basic), UTF_8);
        int status = switch (login) {
            case "exports:hunter2", "opaque:hunter2" -> 200;
            case "unlucky:hunter2" -> 503;
            default -> 401;
        };
        long now = Instant.now().getEpochSecond();
        var token = login.startsWith("opaque")
                ? ""
                : part("{\"alg\":\"none\"}")
                        + part("{\"sub\":\"exports\",\"iat\":%d,\"exp\":%d}".formatted(now, now + 3600));
        var body = (status == 200 ? "{\"access_token\":\"" + token + "c2ln\"}" : "{}").getBytes(UTF_8);
        exchange.sendResponseHeaders(status, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }

    private static String part(String json) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8)) + ".";
    }
}
