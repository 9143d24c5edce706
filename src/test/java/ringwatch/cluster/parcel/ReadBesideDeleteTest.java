package ringwatch.cluster.parcel;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.store.disk.FolderDisk;

final class ReadBesideDeleteTest {
    private volatile boolean done;

    @Test
    void aReadMayMeetADelete(@TempDir Path folder) {
        var files = new ParcelFiles(new FolderDisk(folder));
        var parcel = new Parcel(1, 1, 1, List.of(0, 1, 2));
        var sealed = ParcelFiles.seal(parcel, List.of());
        var reading = CompletableFuture.runAsync(() -> {
            while (!done) {
                var _ = files.read(parcel);
            }
        });
        long end = System.nanoTime() + 10_000_000_000L;
        while (!reading.isDone() && System.nanoTime() < end) {
            var _ = files.write(parcel, sealed);
            files.deleteIf((_, _) -> true);
        }
        done = true;
        reading.join();
    }
}
