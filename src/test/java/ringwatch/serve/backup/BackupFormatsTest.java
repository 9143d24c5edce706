package ringwatch.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Ledgers;

class BackupFormatsTest {
    private final Ledger ledger = Ledgers.ofNodes(5);

    @TempDir
    Path folder;

    @Test
    void aBackupOfALaterFormatIsRefusedByName() throws IOException {
        ledger.apply(new Envelope.Opened(99, ledger.index() + 1, 1, 0, List.of(), 0));
        Files.write(folder.resolve(Manifest.FILE), manifest());

        assertThatThrownBy(() -> Backups.open(folder))
                .hasMessageStartingWith("The backup " + folder + " is in format 99");
    }

    @Test
    void theEarlierReleasesRefuseTodaysByItsVersion() throws IOException {
        Files.write(folder.resolve(Manifest.FILE), manifest());

        assertThat(Backups.open(folder).snapshot().currency()).isEqualTo("EUR");
        assertThatThrownBy(() -> new Sealed<>(Manifest.class, 5).open(manifest()))
                .hasMessageEndingWith("not version 7");
    }

    private byte[] manifest() {
        return Manifest.SEALED.seal(
                new Manifest("id", new Snapshot(0, 1, "EUR", "Z", "", ledger.state(), null, false), List.of()));
    }
}
