package ringwatch.serve.backup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Lineage;
import ringwatch.base.files.Folders;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Digests;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.NewerFormat;
import ringwatch.base.wire.Sealed;
import ringwatch.client.Call;
import ringwatch.client.CallFailed;
import ringwatch.client.RingwatchClient;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.FolderShelf;
import ringwatch.serve.archive.Request;

/** A finished backup in a folder. */
public final class Backup {
    public static final Sealed<Lineage> LINEAGE = new Sealed<>(Lineage.class, Manifest.FORMAT);

    /** Only the backup of a restored cluster has one. */
    private static final String LINEAGE_FILE = "lineage";

    private static final int FEWEST_SHARDS_AT_ONCE = 4;

    private static final int NOTE_TRIES = 20;
    private static final long NOTE_RETRY_NANOS = Nanos.millis(250);

    private final Path folder;
    private final Manifest manifest;

    private Backup(Path folder, Manifest manifest) {
        this.folder = folder;
        this.manifest = manifest;
    }

    /** Copies a running cluster into a new or empty folder, which only its owner can then read. */
    public static Backup take(RingwatchClient cluster, Path folder)
            throws IOException, InterruptedException, ExecutionException {
        var snapshot = fetch(cluster, "/v1/backup?with_lineage=true&id=" + UUID.randomUUID(), Snapshot.SEALED);
        var lineage = fetch(cluster, "/v1/backup/lineage", LINEAGE);
        return take(snapshot, lineage, cursor -> fetch(cluster, "/v1/backup/" + cursor.text(), Part.SEALED), folder);
    }

    static Backup take(Snapshot snapshot, Lineage lineage, Function<Cursor, Part> parts, Path folder)
            throws IOException, InterruptedException, ExecutionException {
        Formats.requireKnown(FormatHistory.formatOf(snapshot.ledger()), "The cluster");
        var disk = new FolderShelf(folder);
        claim(disk, snapshot.shards());
        var horizon = Horizon.of(snapshot.ledger());
        long needed = snapshot.ledger().erasable().since();
        var order = inTurns(snapshot.ledger().placement().copies());
        var written = JobPool.run(
                order.size(),
                shardsAtOnce(snapshot),
                turn -> new ShardFile(folder, order.get(turn))
                        .write(horizon, cursor -> whole(parts.apply(cursor), needed)));
        var digests = new ArrayList<byte[]>();
        for (int shard = 0; shard < order.size(); shard++) {
            digests.add(written.get(order.indexOf(shard)));
        }
        if (!lineage.equals(Lineage.NONE)) {
            var bytes = LINEAGE.seal(lineage);
            disk.replace(LINEAGE_FILE, bytes);
            digests.add(Digests.sha256().digest(bytes));
        }
        var manifest = new Manifest(UUID.randomUUID().toString(), snapshot, digests);
        disk.replace(Manifest.FILE, Manifest.SEALED.seal(manifest));
        return open(folder);
    }

    /** Reads only the manifest. */
    public static Backup open(Path folder) throws IOException {
        var file = folder.resolve(Manifest.FILE);
        if (Files.notExists(file)) {
            throw new IOException(folder + " holds no backup, or one that was never finished: it has no manifest");
        }
        var what = "The backup " + folder;
        try {
            var manifest = Manifest.SEALED
                    .open(Files.readAllBytes(file))
                    .orElseThrow(() -> new IOException("The backup is damaged: " + file + " fails its checksum"));
            Formats.requireKnown(FormatHistory.formatOf(manifest.snapshot().ledger()), what);
            return new Backup(folder, manifest);
        } catch (NewerFormat newer) {
            throw newer.of(what);
        }
    }

    /** Offers the log a note, if there is one, until it shows there. */
    public static Answer.Standing tell(
            RingwatchClient cluster, String clusterId, Archives.@Nullable Note note, Predicate<Archives.State> shows) {
        var body = Request.SEALED.seal(new Request(clusterId, new Request.Tell(note)));
        for (int tries = 0; tries < NOTE_TRIES; tries++) {
            var reply = cluster.call(Call.post("/v1/archive", "application/octet-stream", body)
                            .asRepeatable())
                    .join()
                    .orThrow();
            if (Answer.SEALED.open(reply.body()).orElse(null) instanceof Answer.Standing standing
                    && shows.test(standing.archives())) {
                return standing;
            }
            LockSupport.parkNanos(NOTE_RETRY_NANOS);
        }
        throw new CallFailed("The log has not taken note of it");
    }

    /** Tells the cluster that this backup is whole, for the alert on its age. An earlier release keeps no such note. */
    public void reportTo(RingwatchClient cluster) {
        var id = snapshot().cluster();
        var then = snapshot().ledger().archives();
        if (id != null && then != null) {
            tell(
                    cluster,
                    id,
                    new Archives.Note.BackedUp(then.last()),
                    now -> now.backup() != null
                            && now.backup().index() >= then.last().index());
        }
    }

    /** Reads every byte, and fails unless all are as they were written. Gives their number. */
    public long verify() throws IOException, InterruptedException, ExecutionException {
        return verify(IntStream.range(0, snapshot().shards()).toArray());
    }

    long verify(int[] shards) throws IOException, InterruptedException, ExecutionException {
        var _ = lineage();
        var sizes = JobPool.run(shards.length, shardsAtOnce(snapshot()), number -> {
            int shard = shards[number];
            var file = file(shard);
            if (!Arrays.equals(file.digest(), manifest.digests().get(shard))) {
                throw file.damaged();
            }
            return Files.size(file.path());
        });
        return sizes.stream().mapToLong(Long::longValue).sum();
    }

    public UUID id() {
        return UUID.fromString(manifest.id());
    }

    public Snapshot snapshot() {
        return manifest.snapshot();
    }

    /** That of the cluster which was backed up. */
    Lineage lineage() throws IOException {
        var noted = notedLineage();
        return snapshot().hasRestoresBeyond(noted) ? noted.precededBy(id()) : noted;
    }

    private Lineage notedLineage() throws IOException {
        if (manifest.digests().size() == snapshot().shards()) {
            return Lineage.NONE;
        }
        var file = folder.resolve(LINEAGE_FILE);
        var bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        if (!Arrays.equals(Digests.sha256().digest(bytes), manifest.digests().getLast())) {
            throw new IOException("The backup is damaged: " + file + " is missing or fails its checksum");
        }
        return LINEAGE.open(bytes).orElseThrow();
    }

    ShardFile file(int shard) {
        return new ShardFile(folder, shard);
    }

    /** Each has one page under way. One for every two nodes spares live traffic, and grows with the cluster. */
    private static int shardsAtOnce(Snapshot snapshot) {
        return Math.max(
                FEWEST_SHARDS_AT_ONCE, snapshot.ledger().placement().holders().size() / 2);
    }

    /** All shards, with the groups of nodes that hold them taking turns. By number, one group might have to serve all that are read together. */
    static List<Integer> inTurns(List<List<Integer>> copies) {
        var shards = IntStream.range(0, copies.size()).boxed().toList();
        var groups = shards.stream().collect(Collectors.groupingBy(shard -> Set.copyOf(copies.get(shard))));
        return shards.stream()
                .sorted(Comparator.comparingDouble(shard -> {
                    var group = Objects.requireNonNull(groups.get(Set.copyOf(copies.get(shard))));
                    return (double) group.indexOf(shard) / group.size();
                }))
                .toList();
    }

    private static Part whole(Part part, long neededSince) {
        if (part.erasedSince() > neededSince) {
            throw new CallFailed(
                    "A node erased what had outlived the retention while the backup still needed it. Take it again");
        }
        return part;
    }

    /** Of two backups that find the folder empty, only one can create the first file. */
    private static void claim(FolderShelf disk, int shards) throws IOException {
        var folder = disk.folder();
        var taken = folder + " is not an empty folder. Give each backup a new one";
        if (Files.exists(folder) && !(Files.isDirectory(folder) && disk.list().isEmpty())) {
            throw new IOException(taken);
        }
        Folders.createPrivate(folder);
        try {
            for (int shard = 0; shard < shards; shard++) {
                new ShardFile(folder, shard).create();
            }
        } catch (FileAlreadyExistsException e) {
            throw new IOException(taken, e);
        }
    }

    private static <T> T fetch(RingwatchClient cluster, String path, Sealed<T> sealed) {
        var reply = cluster.get(path).join().orThrow();
        return sealed.open(reply.body())
                .orElseThrow(() -> new CallFailed(reply.node() + " sent a page that fails its checksum"));
    }
}
