package ringwatch.base.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.base.config.Blueprint.LOOPBACK;
import static ringwatch.base.config.HubAuthority.LIFETIME;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Member;

class CredentialsTest {
    private final List<NodeIdentity> taken = new ArrayList<>();
    private ClusterFolder folder;
    private Credentials files;
    private Member node;
    private NodeIdentity first;
    private HubAuthority hub;

    @BeforeEach
    void startWithTheClustersOwn(@TempDir Path dir) throws Exception {
        folder = new ClusterFolder(dir);
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5),
                Blueprint.DEFAULT_BASE_PORT,
                true,
                false,
                Blueprint.DEFAULT_CURRENCY,
                ZoneOffset.UTC,
                Blueprint.DEFAULT_REBUILD_AFTER));
        node = folder.member(1);
        files = folder.credentials(1).orElseThrow();
        files.reload(node);
        first = files.identity();
        files.onChange(taken::add);
        hub = new HubAuthority();
    }

    @Test
    void afterARenewalOldAndNewTrustEachOtherAndOtherAuthoritiesStay() throws Exception {
        trustTheHubToo();

        folder.renewCertificates();

        assertThat(files.reload(node)).isTrue();
        assertThat(files.reload(node)).isFalse();
        var renewed = taken.getFirst();
        assertThat(renewed.key()).isNotEqualTo(first.key());
        assertThat(renewed.trust().authorities())
                .hasSize(2)
                .doesNotContainAnyElementsOf(first.trust().authorities());
        first.trust().manager().checkClientTrusted(renewed.chain(), "EC");
        renewed.trust().manager().checkClientTrusted(first.chain(), "EC");
    }

    @Test
    void aHubsFilesAreTakenAsWindowsSavesThemAndNeverOverwritten() throws Exception {
        trustTheHubToo();
        hub.issue(files, 1);
        for (var file : List.of(files.certificate(), files.key())) {
            Files.writeString(file, "\ufeff" + Files.readString(file).replace("\n", "\r\n"));
        }

        assertThat(files.reload(node)).isTrue();
        assertThat(files.identity().chain()).hasSize(2);
        assertThat(files.identity().end()).isBefore(Instant.now().plus(LIFETIME));
        assertThatThrownBy(folder::renewCertificates).hasMessageContaining("another authority");
        assertThatThrownBy(() -> folder.provideCertificate(new Member(1, "127.0.0.9", 1, true, null)))
                .hasMessageContainingAll("127.0.0.9", "CN=node-1");
        assertThat(files.reload(node)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, 2000", "true, 1", "true, -1"})
    void ofTwoIntermediatesOfOneNameTheSignerThatLastsIsShown(boolean hasSameKey, int days) throws Exception {
        trustTheHubToo();
        hub.issue(files, 1);
        var other = hub.otherIssuing(hasSameKey, Duration.ofDays(days));
        Files.writeString(
                files.certificate(),
                Files.readString(files.certificate()).replaceFirst("END CERTIFICATE-----\n", "$0" + other));

        assertThat(files.reload(node)).isTrue();
        assertThat(files.identity().end()).isAfter(Instant.now().plus(LIFETIME.minusDays(1)));
    }

    @Test
    void butNotOneThatLeadsToNoTrustedAuthority() throws Exception {
        trustTheHubToo();
        hub.issue(files, 1);
        Files.writeString(
                files.certificate(),
                Files.readString(files.certificate()).replaceFirst("END CERTIFICATE-----\n", "$0" + hub.crossSigned()));

        assertThat(files.reload(node)).isTrue();
    }

    @Test
    void whatPeersOrClientsWouldTurnAwayIsRefusedWithItsCause() throws Exception {
        hub.issue(files, 1);
        assertRefused("node-1.pem is not trusted by");

        trustTheHubToo();
        hub.issue(files, 2);
        assertRefused("must have CN=node-1");
        hub.issue(files, "O=x\\,CN=node-1,CN=laptop", LOOPBACK, LIFETIME);
        assertRefused("must have CN=node-1");
        hub.issue(files, "CN=node-1", "127.0.0.9", LIFETIME);
        assertRefused("must have 127.0.0.1");
        hub.issue(files, "CN=node-1", LOOPBACK, Duration.ofDays(-1));
        assertRefused("ended at");
        hub.issue(files, "CN=node-1", LOOPBACK, LIFETIME, KeyPurposeId.id_kp_serverAuth);
        assertRefused("clientAuth");
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1, 127.0.0.1, IP", "127.0.0.1, *.0.0.1, IP", "north, *, DNS"})
    void soIsANameThatOnlyLooksLikeTheHost(String host, String name, String kind) throws Exception {
        node = new Member(1, host, node.port(), true);
        trustTheHubToo();
        hub.issue(files, "CN=node-1", new GeneralName(GeneralName.dNSName, name), LIFETIME);

        assertRefused("must have " + host + " as a subject alternative name, of the kind " + kind);
    }

    @ParameterizedTest
    @CsvSource({"north, north", "N1.hub.test, n1.HUB.test", "n1.hub.test, *.hub.test"})
    void aNameThatPeersAcceptIsTaken(String host, String name) throws Exception {
        trustTheHubToo();
        hub.issue(files, "CN=node-1", new GeneralName(GeneralName.dNSName, name), LIFETIME);

        assertThat(files.reload(new Member(1, host, node.port(), true))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"EC, 521", "RSA, 1024", "Ed25519, 255"})
    void soIsAKeyWithWhichNodesCannotShakeHands(String algorithm, int bits) throws Exception {
        var generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(bits);
        var key = generator.generateKeyPair().getPrivate();
        Files.write(files.key(), Pem.encode("PRIVATE KEY", List.of(key.getEncoded())));

        assertRefused("P-256 or P-384");
    }

    @Test
    void soAreFilesThatAreHalfCopied() throws Exception {
        Files.writeString(
                files.key(),
                Files.readString(folder.credentials(2).orElseThrow().key()));
        assertRefused("node-1.key is not the key of");

        var whole = Files.readString(files.certificate());
        for (int length = 0; length < whole.length() - "-----END CERTIFICATE-----\n".length(); length += 7) {
            Files.writeString(files.certificate(), whole.substring(0, length));
            assertRefused("node-1.pem");
        }
        Files.delete(files.authority());
        assertRefused("authority.pem is missing");
    }

    private void trustTheHubToo() throws Exception {
        Files.writeString(files.authority(), Files.readString(files.authority()).strip() + hub.root());
    }

    private void assertRefused(String cause) {
        assertThatThrownBy(() -> files.reload(node))
                .isInstanceOf(BadCertificate.class)
                .hasMessageContaining(cause);
        assertThat(files.identity()).isSameAs(first);
        assertThat(taken).isEmpty();
    }
}
