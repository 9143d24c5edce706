package ringwatch.node.machine;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path data;

    @Test
    void theFirstStepOfTheEarlierReleasesFailsOnceTheFolderIsRaised() throws IOException {
        startAsFormat3Did();
        new DataFolder(data).close();
        startAsFormat3Did();

        try (var folder = new DataFolder(data)) {
            folder.raiseTo(4);
        }

        assertThatThrownBy(this::startAsFormat3Did).isInstanceOf(IOException.class);
    }

    @Test
    void aLaterFormatIsRefusedByNameAndNothingIsWritten() throws IOException {
        Files.createFile(data.resolve("format-4"));
        Files.createFile(data.resolve("format-99"));

        assertThatThrownBy(() -> new DataFolder(data))
                .hasMessageStartingWith("The data folder " + data + " is in format 99");
        assertThat(data.toFile().list()).containsExactlyInAnyOrder("format-4", "format-99");
    }

    @Test
    void itStaysLockedThroughTheRaise() throws IOException {
        try (var folder = new DataFolder(data)) {
            folder.raiseTo(4);

            assertThatThrownBy(() -> new DataFolder(data)).isInstanceOf(OverlappingFileLockException.class);
        }
    }

    @Test
    void aRaiseThatWasCutShortGoesOn() throws IOException {
        Files.createDirectory(data.resolve("lock"));

        for (int start = 0; start < 2; start++) {
            try (var folder = new DataFolder(data)) {
                folder.raiseTo(4);
            }
        }

        assertThat(data.toFile().list()).containsExactlyInAnyOrder("format-4", "lock");
    }

    private void startAsFormat3Did() throws IOException {
        FileChannel.open(data.resolve("lock"), CREATE, WRITE).close();
    }
}
