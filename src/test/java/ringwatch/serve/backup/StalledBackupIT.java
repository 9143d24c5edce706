package ringwatch.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.cli.SteadyLoad;

class StalledBackupIT {
    /** Longer than one request keeps the nodes from erasing, and then the wait for their next checkpoint. */
    private static final Duration OUTAGE = Duration.ofSeconds(70);

    @Test
    void underARetentionABackupOutlastsAnOutageOfItsShelf(@TempDir Path scratch) throws Exception {
        try (var cluster = LocalCluster.up(scratch, 5)) {
            cluster.run("retention", "--edges", "PT2S", "--confirm").succeeded();
            try (var _ = new SteadyLoad(cluster.client(), "T")) {
                cluster.await(
                        "something to be forgotten",
                        () -> cluster.client()
                                        .get("/v1/retention")
                                        .join()
                                        .json()
                                        .path("edges_forgotten_through")
                                        .asLong(0)
                                > 0);

                var backup = Backup.take(
                        cluster.client(), awayAtFirst(new FolderShelf(scratch.resolve("backup"))), _ -> Vault.NO_KEY);

                assertThat(backup.verify()).isPositive();
            }
        }
    }

    private static Shelf awayAtFirst(Shelf shelf) {
        var back = new AtomicReference<Instant>();
        return (Shelf) Proxy.newProxyInstance(
                Shelf.class.getClassLoader(), new Class<?>[] {Shelf.class}, (_, method, arguments) -> {
                    if (method.getName().equals("write")) {
                        back.compareAndSet(null, Instant.now().plus(OUTAGE));
                        Thread.sleep(Duration.between(Instant.now(), back.get()));
                    }
                    return method.invoke(shelf, arguments);
                });
    }
}
