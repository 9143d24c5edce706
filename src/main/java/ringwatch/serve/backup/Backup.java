package ringwatch.serve.backup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Lineage;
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
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.Request;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;

/** A finished backup. */
public final class Backup {
    public static final Sealed<Lineage> LINEAGE = new Sealed<>(Lineage.class, Manifest.FORMAT);

    /** Only the backup of a restored cluster has one. */
    private static final String LINEAGE_FILE = "lineage";

    /** It only claims the shelf, and is never read. */
    private static final String ID_FILE = "id";

    /** A page takes two trips and four threads in turn, so fewer leave the command waiting. See journal/backups-in-s3.md. */
    private static final int USUAL_SHARDS_AT_ONCE = 20;

    private static final int FEWEST_SHARDS_AT_ONCE = 4;

    /** Two pages, and a part on its way to S3. */
    private static final long HEAP_BYTES_PER_SHARD = 48 << 20;

    /** Each call of it keeps the nodes from erasing for 30 s, which must go on while the shelf is away. */
    private static final String LINEAGE_PATH = "/v1/backup/lineage";

    private static final int SIGN_OF_LIFE_SECONDS = 5;

    private static final int NOTE_TRIES = 20;
    private static final long NOTE_RETRY_NANOS = Nanos.millis(250);

    private final Shelf shelf;
    private final Vault vault;
    private final Manifest manifest;

    private Backup(Shelf shelf, Vault vault, Manifest manifest) {
        this.shelf = shelf;
        this.vault = vault;
        this.manifest = manifest;
    }

    /** Copies a running cluster onto a new or empty shelf, under the key that its ledger calls for. */
    public static Backup take(RingwatchClient cluster, Shelf shelf, Function<LedgerState, Vault> keying)
            throws IOException, InterruptedException, ExecutionException {
        var snapshot = fetch(cluster, "/v1/backup?with_lineage=true&id=" + UUID.randomUUID(), Snapshot.SEALED::open)
                .join();
        var lineage = fetch(cluster, LINEAGE_PATH, LINEAGE::open).join();
        try (var timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleWithFixedDelay(
                    () -> {
                        var _ = cluster.get(LINEAGE_PATH);
                    },
                    SIGN_OF_LIFE_SECONDS,
                    SIGN_OF_LIFE_SECONDS,
                    TimeUnit.SECONDS);
            return take(
                    snapshot,
                    lineage,
                    cursor -> fetch(cluster, "/v1/backup/" + cursor.text() + "?packed=true", PackedPart.SEALED::open),
                    shelf,
                    keying.apply(snapshot.ledger()));
        }
    }

    static Backup take(
            Snapshot snapshot,
            Lineage lineage,
            Function<Cursor, CompletableFuture<PackedPart>> parts,
            Shelf shelf,
            Vault vault)
            throws IOException, InterruptedException, ExecutionException {
        Formats.requireKnown(FormatHistory.formatOf(snapshot.ledger()), "The cluster");
        var id = UUID.randomUUID().toString();
        claim(shelf, id);
        var horizon = Horizon.of(snapshot.ledger());
        long needed = snapshot.ledger().erasable().since();
        var order = inTurns(snapshot.ledger().placement().copies());
        var written = JobPool.run(
                order.size(),
                shardsAtOnce(snapshot),
                turn -> new ShardFile(shelf, vault, id, order.get(turn))
                        .write(horizon, cursor -> parts.apply(cursor).thenApply(part -> whole(part, needed))));
        var digests = new ArrayList<byte[]>();
        for (int shard = 0; shard < order.size(); shard++) {
            digests.add(written.get(order.indexOf(shard)));
        }
        if (!lineage.equals(Lineage.NONE)) {
            var bytes = vault.lock(LINEAGE.seal(lineage), LINEAGE_FILE);
            shelf.replace(LINEAGE_FILE, bytes);
            digests.add(Digests.sha256().digest(bytes));
        }
        var manifest = new Manifest(id, snapshot, digests);
        shelf.replace(Manifest.FILE, vault.lock(Manifest.SEALED.seal(manifest), Manifest.FILE));
        return open(shelf, vault);
    }

    /** Reads only the manifest. */
    public static Backup open(Shelf shelf, Vault keys) throws IOException {
        var what = "The backup " + shelf.where();
        try {
            var stored = shelf.read(Manifest.FILE);
            var manifest = keys.unlock(stored, Manifest.FILE, what)
                    .flatMap(Manifest.SEALED::open)
                    .orElseThrow(() -> damaged(shelf, Manifest.FILE + " fails its checksum"));
            Formats.requireKnown(FormatHistory.formatOf(manifest.snapshot().ledger()), what);
            return new Backup(shelf, keys.thatOf(stored, what), manifest);
        } catch (NoSuchFileException _) {
            throw new IOException(
                    shelf.where() + " holds no backup, or one that was never finished: it has no manifest");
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
            return file(shard).verify(manifest.digests().get(shard));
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
        try {
            var bytes = shelf.read(LINEAGE_FILE);
            if (!Arrays.equals(
                    Digests.sha256().digest(bytes), manifest.digests().getLast())) {
                throw damaged(shelf, LINEAGE_FILE + " fails its checksum");
            }
            return vault.unlock(bytes, LINEAGE_FILE, "The backup")
                    .flatMap(LINEAGE::open)
                    .orElseThrow();
        } catch (NoSuchFileException _) {
            throw damaged(shelf, LINEAGE_FILE + " is missing");
        }
    }

    /** With the key that it is encrypted under, if any. */
    public Vault vault() {
        return vault;
    }

    ShardFile file(int shard) {
        return new ShardFile(shelf, vault, manifest.id(), shard);
    }

    private static IOException damaged(Shelf shelf, String how) {
        return new IOException("The backup is damaged: " + shelf.where() + "/" + how);
    }

    /** Each has one page under way. It is the nodes' {@link PageTurns} that spare live traffic. */
    private static int shardsAtOnce(Snapshot snapshot) {
        int wanted = Math.max(
                USUAL_SHARDS_AT_ONCE, snapshot.ledger().placement().holders().size());
        return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SHARD, FEWEST_SHARDS_AT_ONCE, wanted);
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

    private static PackedPart whole(PackedPart part, long neededSince) {
        if (part.erasedSince() > neededSince) {
            throw new CallFailed(
                    "A node erased what had outlived the retention while the backup still needed it. Take it again");
        }
        return part;
    }

    /** Of two backups that find the folder empty, only one can create the first file. */
    private static void claim(Shelf shelf, String id) throws IOException {
        var taken = shelf.where() + " is not an empty folder. Give each backup a new one";
        if (!shelf.prepare()) {
            throw new IOException(taken);
        }
        try {
            shelf.create(ID_FILE, (id + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (FileAlreadyExistsException e) {
            throw new IOException(taken, e);
        }
    }

    private static <T> CompletableFuture<T> fetch(
            RingwatchClient cluster, String path, Function<byte[], Optional<T>> opener) {
        return cluster.get(path)
                .thenApplyAsync(reply -> opener.apply(reply.orThrow().body())
                        .orElseThrow(() -> new CallFailed(reply.node() + " sent a page that fails its checksum")));
    }
}
