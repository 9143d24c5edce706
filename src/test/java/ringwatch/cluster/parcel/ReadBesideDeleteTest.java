package ringwatch.cluster.parcel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.store.disk.FolderDisk;

final class ReadBesideDeleteTest {
    private static final int ROUNDS = 1_000;

    private volatile boolean done;

    @Test
    void aReadMayMeetADeleteOrARewrite(@TempDir Path folder) {
        var files = new ParcelFiles(new FolderDisk(folder));
        var parcel = new Parcel(1, 1, 1, List.of(0, 1, 2));
        var sealed = ParcelFiles.seal(parcel, List.of());
        var reading = CompletableFuture.runAsync(() -> {
            while (!done) {
                var _ = files.read(parcel);
            }
        });
        try {
            for (int round = 0; round < ROUNDS && !reading.isDone(); round++) {
                assertThat(files.write(parcel, sealed)).isTrue();
                assertThat(files.read(parcel)).contains(List.of());
                if (round % 2 == 0) {
                    files.deleteIf((_, _) -> true);
                }
            }
        } finally {
            done = true;
        }
        assertThatCode(reading::join).doesNotThrowAnyException();
    }
}
