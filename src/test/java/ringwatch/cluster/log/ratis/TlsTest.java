package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.HubAuthority;

class TlsTest {
    @TempDir
    Path root;

    @Test
    void aStrangersCertificateGetsNeitherAnswersNorEntries() throws IOException {
        var ours = issue("ours");
        var stranger = issue("theirs").credentials(0).orElseThrow();
        try (var members = new Members(root)) {
            FIVE.forEach(node -> members.useTls(node, ours.credentials(node).orElseThrow()));
            members.found();
            members.stop(0);
            members.commit("secret", List.of(1, 2, 3, 4));

            // It trusts the members, so only their check of it stands in its way.
            members.useTls(0, new Credentials(ours.authority().orElseThrow(), stranger.certificate(), stranger.key()));
            members.start(0);
            members.await(
                    "nobody answers", () -> members.log(0).state().waitingFor().equals(List.of(1, 2, 3, 4)));
            members.watch(() -> assertThat(members.texts(0)).isEmpty());
        }
    }

    @Test
    void aNodeThatHasLeftGetsNeitherAnswersNorEntries() throws IOException {
        var ours = issue("ours");
        var staying = List.of(1, 2, 3, 4);
        try (var members = new Members(root)) {
            FIVE.forEach(node -> members.useTls(node, ours.credentials(node).orElseThrow()));
            members.found();
            members.stop(0);
            staying.forEach(node -> members.log(node).shutOut(List.of(0)));
            members.commit("secret", staying);

            members.start(0);
            members.await(
                    "nobody answers", () -> members.log(0).state().waitingFor().equals(staying));
            members.watch(() -> assertThat(members.texts(0)).isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"O=Hub,CN=node-0", "O=Hub,CN=a laptop"})
    void norDoesOneWithAHubsCertificateNorAnyoneElseWhoHasOne(String subject) throws Exception {
        var ours = issue("ours");
        var hub = new HubAuthority();
        var staying = List.of(1, 2, 3, 4);
        Files.writeString(ours.authority().orElseThrow(), hub.root());
        try (var members = new Members(root)) {
            for (int node : FIVE) {
                hub.issue(ours.credentials(node).orElseThrow(), node);
                members.useTls(node, ours.credentials(node).orElseThrow());
            }
            members.found();
            members.stop(0);
            if (subject.contains("node")) {
                staying.forEach(node -> members.log(node).shutOut(List.of(0)));
            }
            members.commit("secret", staying);

            hub.issue(ours.credentials(0).orElseThrow(), subject, Blueprint.LOOPBACK, HubAuthority.LIFETIME);
            members.useTls(0, ours.credentials(0).orElseThrow());
            members.start(0);
            members.await(
                    "nobody answers", () -> members.log(0).state().waitingFor().equals(staying));
            members.watch(() -> assertThat(members.texts(0)).isEmpty());
        }
    }

    private ClusterFolder issue(String name) {
        var folder = new ClusterFolder(root.resolve(name));
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5),
                Blueprint.DEFAULT_BASE_PORT,
                true,
                false,
                Blueprint.DEFAULT_CURRENCY,
                ZoneOffset.UTC,
                Blueprint.DEFAULT_REBUILD_AFTER));
        return folder;
    }
}
