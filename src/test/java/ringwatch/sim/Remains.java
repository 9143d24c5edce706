package ringwatch.sim;

import static java.time.Duration.ofSeconds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;

/**
 * What is left of a simulated cluster, in real folders: a backup, and three copies of its archive.
 *
 * @param early lacks the last transfers
 * @param idle has more entries than {@code whole}, and no more events
 */
public record Remains(Path backup, Path early, Path whole, Path idle) {
    /** The token {@code revoked} is in the backup, and {@code granted} takes its place in the archive. */
    public static Remains of(long seed, Path folder) throws Exception {
        var cluster = SimulatedCluster.withSeed(seed, Shape.FIVE_NODES);
        var archiver = SimulatedArchiver.following(cluster);
        var revoked = new Grant("0".repeat(64), "revoked", Grant.Role.ANALYST);
        save(cluster, new Event.TokenGranted(revoked));
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("the backup is done", backup::isDone);
        backup.writeTo(folder.resolve("backup"));
        save(cluster, new Event.TokenRevoked(revoked.tokenHash()));
        var early = copy(archiver, folder.resolve("early"));
        save(cluster, new Event.TokenGranted(new Grant("1".repeat(64), "granted", Grant.Role.ANALYST)));
        var whole = copy(archiver, folder.resolve("whole"));
        cluster.runFor(ofSeconds(2));
        return new Remains(folder.resolve("backup"), early, whole, copy(archiver, folder.resolve("idle")));
    }

    private static void save(SimulatedCluster cluster, Event event) {
        cluster.clients.save(cluster.leader(), null, List.of(event));
        cluster.save(Stream.generate(cluster.world::harmless).limit(30).toList());
        cluster.runFor(ofSeconds(2));
    }

    private static Path copy(SimulatedArchiver archiver, Path to) throws IOException {
        Files.createDirectories(to);
        for (var file : archiver.shelf.files.entrySet()) {
            Files.write(to.resolve(file.getKey()), file.getValue());
        }
        return to;
    }
}
