package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Currency;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Member;
import tools.jackson.databind.node.ObjectNode;

class ClusterFolderTest {
    private static final List<String> HOSTS = List.of("a.example", "127.0.0.2", "c", "d", "e", "c", "d", "e");

    @TempDir
    Path dir;

    @Test
    void readsBackWhatItCreated() {
        var created = new ClusterFolder(dir).create(spread("KWD"));

        var folder = new ClusterFolder(dir);
        assertThat(folder.config()).isEqualTo(created);
        assertThat(created.members().get(4)).isEqualTo(new Member(4, "e", 9040, false));
        assertThat(created.members().get(5)).isEqualTo(new Member(5, "c", 9050, true));
        assertThat(folder.urls().getFirst()).hasToString("https://a.example:9000");
        assertThat(folder.foundingMarker(7)).isRegularFile();
        assertThat(created.adminTokenHash())
                .isEqualTo(HexFormat.of()
                        .formatHex(Digests.sha256().digest(folder.adminToken().getBytes(UTF_8))));
    }

    @Test
    void onlySettingsWithASealingKeyAreClosedToTheLastRelease() {
        var folder = new ClusterFolder(dir);
        var made = folder.prepare(spread("EUR"), 1, 1, null);
        folder.complete(
                new ClusterConfig(
                        made.id(),
                        1,
                        1,
                        made.currency(),
                        made.zone(),
                        made.members(),
                        made.adminTokenHash(),
                        made.rebuildAfter(),
                        null,
                        true,
                        true,
                        Lineage.NONE,
                        4,
                        null),
                false);
        assertThat(dir.resolve("cluster.json")).content().contains("\"format\" : 4");

        assertThat(folder.addSealingKey()).isTrue();

        assertThat(dir.resolve("cluster.json")).content().contains("\"format\" : 5");
    }

    @Test
    void theRosterOfAnotherClusterNamesNobodyAndShutsNobodyOut() throws IOException {
        var old = new ClusterFolder(dir.resolve("old"));
        old.setMembers(old.create(spread("EUR")).members().subList(1, 8));
        var restored = new ClusterFolder(dir.resolve("restored"));
        var members = restored.create(spread("EUR")).members();

        Files.copy(old.dir().resolve("nodes.json"), restored.dir().resolve("nodes.json"));

        assertThat(old.left()).containsExactly(0);
        assertThat(restored.left()).isEmpty();
        assertThat(restored.members()).isEqualTo(members);
    }

    @Test
    void aRosterThatNamesNoClusterListsTheMembersButShutsNobodyOut() throws IOException {
        var members = new ClusterFolder(dir).create(spread("EUR")).members().subList(1, 8);
        var file = dir.resolve("cluster.json");
        var earlier = ConfigFile.read(file, ObjectNode.class);
        earlier.withObject("cluster").remove("currentNamesOnly");
        Files.write(file, ConfigFile.encode(earlier));
        var folder = new ClusterFolder(dir);

        Files.write(dir.resolve("nodes.json"), ConfigFile.encode(Map.of("members", members)));

        assertThat(folder.members()).isEqualTo(members);
        assertThat(folder.left()).isEmpty();
    }

    @Test
    void suchARosterIsAnotherClustersIfThisReleaseCreatedTheCluster() throws IOException {
        var folder = new ClusterFolder(dir);
        var members = folder.create(spread("EUR")).members();

        Files.write(dir.resolve("nodes.json"), ConfigFile.encode(Map.of("members", members.subList(1, 8))));

        assertThat(folder.members()).isEqualTo(members);
    }

    /** Only root can write as one user for another. For anyone else, the service's user is herself. */
    @Test
    void whatRootWritesBelongsToTheServicesUser() throws Exception {
        if (Files.getOwner(dir).getName().equals("root")) {
            Files.setAttribute(dir, "unix:uid", 65534);
        }
        var folder = new ClusterFolder(dir);
        folder.create(spread("EUR"));
        folder.replaceAdminToken();

        var key = folder.credentials(1).orElseThrow().key();
        for (var file : List.of(dir.resolve("cluster.json"), folder.tokenFile(), key)) {
            assertThat(Files.getOwner(file)).as("%s", file).isEqualTo(Files.getOwner(dir));
        }
    }

    @Test
    void givesEachNodeACertificateForItsHostAndKeepsSecretsToTheirOwner() throws Exception {
        var folder = new ClusterFolder(dir);
        folder.create(spread("EUR"));

        var credentials = folder.credentials(1).orElseThrow();
        var certificate = read(credentials.certificate());
        certificate.verify(read(folder.authority().orElseThrow()).getPublicKey());
        assertThat(certificate.getSubjectAlternativeNames()).containsExactly(List.of(7, "127.0.0.2"));
        for (var secret : List.of("admin.token", "cluster.json", "tls/authority.key", "tls/node-1.key")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(secret))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void refusesChangedSettingsAndASecondCreation() throws IOException {
        new ClusterFolder(dir).create(Blueprint.loopback(5, 9000));
        var file = dir.resolve("cluster.json");
        Files.writeString(file, Files.readString(file).replace("EUR", "USD"));

        assertThatThrownBy(new ClusterFolder(dir)::config).hasMessageContaining("checksum");
        assertThatThrownBy(() -> new ClusterFolder(dir).create(Blueprint.loopback(5, 9000)))
                .hasMessageContaining("already holds a cluster");
    }

    @Test
    void refusesAClusterThatCouldNotKeepThePromises() {
        assertThatThrownBy(() -> Blueprint.loopback(4, 9000)).hasMessageContaining("must be 5 to");
        assertThatThrownBy(() -> Blueprint.loopback(5, 65_500)).hasMessageContaining("base port");
        assertThatThrownBy(() -> spread("XAU")).hasMessageContaining("0 to 3 decimals");
    }

    private static Blueprint spread(String currency) {
        return new Blueprint(
                HOSTS, 9000, true, true, Currency.getInstance(currency), ZoneId.of("Asia/Kuwait"), Duration.ofHours(1));
    }

    private static X509Certificate read(Path pem) throws IOException, GeneralSecurityException {
        try (var in = Files.newInputStream(pem)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }
}
