package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupKeysTest {
    @TempDir
    Path scratch;

    @Test
    void aNewClusterHasAKeyThatOnlyItsOwnerReadsAndNoNodeIsGiven() throws IOException {
        var folder = create("hub");

        assertThat(folder.backupKeys().firstOf(folder.config().id())).isPresent();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.backupKeyFile())))
                .isEqualTo("rw-------");
        assertThat(folder.filesOf(0)).doesNotContain("backup.key");
    }

    @Test
    void aKeyThatWasPutInTheFolderForARestoreIsKeptBesideTheNewOne() throws IOException {
        var old = create("old");
        Files.copy(
                old.backupKeyFile(),
                Files.createDirectory(scratch.resolve("new")).resolve("backup.key"));

        var restored = create("new");

        assertThat(restored.backupKeys().keys())
                .containsExactly(
                        old.backupKeys().keys().getFirst(),
                        restored.backupKeys().firstOf(restored.config().id()).orElseThrow());
    }

    @Test
    void aFileThatWasMistypedOrIsNoKeyIsRefusedButOneThatAnEditorSavedAgainIsNot() throws IOException {
        var folder = create("hub");
        var keys = folder.backupKeys().keys();
        var text = Files.readString(folder.backupKeyFile());
        var copy = scratch.resolve("copy");

        for (var wrong : List.of("", text.substring(0, text.length() - 2), text.strip() + "A", folder.adminToken())) {
            Files.writeString(copy, wrong);
            assertThatThrownBy(() -> BackupKeys.read(copy)).hasMessageContaining("is damaged");
        }
        assertThatThrownBy(() -> BackupKeys.read(folder.dir())).hasMessageContaining("hub is a folder");
        for (var charset : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
            Files.writeString(copy, "\uFEFF" + text.replace("\n", "\r\n"), charset);
            assertThat(BackupKeys.read(copy).keys()).isEqualTo(keys);
        }
    }

    private ClusterFolder create(String name) {
        var folder = new ClusterFolder(scratch.resolve(name));
        folder.create(Blueprint.loopback(5, Blueprint.DEFAULT_BASE_PORT));
        return folder;
    }
}
