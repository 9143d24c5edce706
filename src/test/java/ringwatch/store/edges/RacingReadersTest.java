package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Ref;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.edges.EdgeModel.Edge;

/** Real threads and real files: readers get exact answers while edges are added, voided, sealed and merged. */
class RacingReadersTest {
    private static final Keys KEYS = new Keys(1, 3);
    private static final int EDGES = 300_000;
    private static final int VOID_EVERY = 17;
    private static final int UNANNOUNCED = 300;

    private final List<Edge> edges = new ArrayList<>();
    private final Map<Long, EdgeModel> byAccount = new HashMap<>();
    private volatile long announced;
    private volatile boolean writing = true;

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 5 * EDGES})
    void readersSeeEveryAnnouncedEdgeOnceAndNoOther(long memoryBytes, @TempDir Path folder) {
        makeEdges();
        var store = RunEdgeStore.open(new FolderDisk(folder, memoryBytes), KEYS, new byte[0]);
        byte[] manifest;
        try (var threads = Executors.newFixedThreadPool(3)) {
            var readers = LongStream.range(0, 2)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> read(store, seed), threads))
                    .toList();
            try {
                manifest = write(store, threads);
            } finally {
                writing = false;
            }
            readers.forEach(CompletableFuture::join);
        }

        var reopened = RunEdgeStore.open(new FolderDisk(folder), KEYS, manifest);
        assertThat(reopened.size()).isEqualTo(announced - announced / VOID_EVERY);
        byAccount.forEach((account, model) -> model.checkList(reopened, account, Direction.OUT, announced));
    }

    private void makeEdges() {
        var random = new SplittableRandom(1);
        var accounts = random.longs(5_000).toArray();
        for (long position = 1; position <= EDGES; position++) {
            long account = accounts[random.nextInt(random.nextBoolean() ? 100 : accounts.length)];
            var edge = new Edge(
                    account,
                    Direction.OUT,
                    position,
                    random.nextLong(1, 1_000),
                    random.nextLong(1_000_000),
                    Ref.of(position, 0));
            edges.add(edge);
            var model = byAccount.computeIfAbsent(account, _ -> new EdgeModel(new ArrayList<>()));
            if (position % VOID_EVERY != 0) {
                model.edges().add(edge);
            }
        }
    }

    private byte[] write(EdgeStore store, ExecutorService threads) {
        var checkpoint = CompletableFuture.completedFuture(new byte[0]);
        for (var edge : edges) {
            edge.addTo(store, edge.position() / 1_000 % 7 == 0);
            long through = edge.position() - UNANNOUNCED;
            if (through > 0) {
                store.announce(through, through % VOID_EVERY == 0 ? new long[] {through} : new long[0]);
                announced = through;
            }
            if (edge.position() % 5_000 == 0) {
                checkpoint.join();
                var frozen = store.freeze();
                checkpoint = CompletableFuture.supplyAsync(frozen, threads).whenComplete((_, _) -> {
                    store.onCheckpointed();
                    store.compact();
                });
            }
        }
        return checkpoint.join();
    }

    /** Reads the lists that the writer has just touched. */
    private void read(EdgeStore store, long seed) {
        var random = new SplittableRandom(seed);
        do {
            long position = announced;
            long account =
                    edges.get((int) position + random.nextInt(UNANNOUNCED)).account();
            var model = byAccount.get(account);
            model.checkList(store, account, Direction.OUT, position);
            model.checkSlice(store, EdgeModel.whole(account, Direction.OUT), 8, position);
        } while (writing);
    }
}
