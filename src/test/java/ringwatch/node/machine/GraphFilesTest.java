package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Member;
import ringwatch.base.wire.Sealed;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.store.Damaged;
import ringwatch.store.Direction;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Ref;
import ringwatch.store.Table;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.edges.RunEdgeStore;

/** Real files. Each checkpoint here adds one edge and one fact. */
class GraphFilesTest {
    private static final Keys KEYS = new Keys(1, 1);
    private static final long MEMORY_BYTES = 8 << 20;
    private static final ClusterConfig CONFIG = new ClusterConfig(
            new UUID(0, 0),
            1,
            1,
            Currency.getInstance("EUR"),
            ZoneOffset.UTC,
            IntStream.range(0, 5)
                    .mapToObj(id -> new Member(id, "test", 10 * id, true))
                    .toList(),
            "",
            Duration.ofMinutes(10),
            null);

    enum Part {
        CHECKPOINT,
        RUNS,
        EDGES,
        FACTS,
        TABLES,
        MANIFEST;

        boolean has(Path file) {
            var name = String.valueOf(file.getFileName());
            return switch (this) {
                case CHECKPOINT -> name.equals(Checkpoint.FILE);
                case RUNS -> name.endsWith(".run");
                case EDGES -> file.startsWith("edges");
                case FACTS -> file.startsWith("facts");
                case TABLES -> name.endsWith(".sst");
                case MANIFEST -> name.startsWith("MANIFEST") || name.equals("CURRENT");
            };
        }
    }

    enum Harm {
        OLDER,
        EMPTY,
        MISSING,
        BIT
    }

    @TempDir
    Path root;

    private GraphFiles graph;
    private Map<Path, byte[]> older;

    @BeforeEach
    void takeThreeCheckpoints() throws IOException {
        graph = new GraphFiles(root);
        takeCheckpoint();
        older = files();
        takeCheckpoint();
        takeCheckpoint();
    }

    static Stream<Arguments> everyHarmToEveryPart() {
        return Stream.of(Part.values()).flatMap(part -> Stream.of(Harm.values()).map(harm -> Arguments.of(part, harm)));
    }

    @ParameterizedTest
    @MethodSource("everyHarmToEveryPart")
    void filesThatDoNotBelongTogetherGiveNoAnswerAndAreKept(Part part, Harm harm) throws IOException {
        spoil(part, harm);
        var found = files(file -> Part.EDGES.has(file) || Part.TABLES.has(file));

        assertThatThrownBy(this::start).isInstanceOf(Damaged.class);
        graph.onDamaged(new Damaged("As found"));

        assertThat(start()).isZero();
        found.forEach((file, bytes) -> assertThat(
                        root.resolve(file).resolveSibling("aside-1").resolve(file.getFileName()))
                .hasBinaryContent(bytes));
    }

    @Test
    void parcelsStayWhenTheStoresAreSetAside(@TempDir Path other) throws IOException {
        var graph = new GraphFiles(other);
        var edges = new FolderDisk(graph.folder.edges());
        edges.replace("parcel-1-a-1", new byte[1]);
        edges.replace(Checkpoint.FILE, new byte[1]);

        graph.onDamaged(new Damaged("The log is trimmed past this node"));

        assertThat(edges.list()).containsExactly("parcel-1-a-1");
    }

    @Test
    void bothStoresMayBeOlderTogether() throws IOException {
        spoil(Part.EDGES, Harm.OLDER);
        spoil(Part.FACTS, Harm.OLDER);

        assertThat(start()).isOne();
    }

    @Test
    void theLossOfTheOnlyCheckpointIsNoticed() throws IOException {
        spoil(Part.EDGES, Harm.OLDER);
        spoil(Part.FACTS, Harm.OLDER);
        spoil(Part.CHECKPOINT, Harm.MISSING);

        assertThatThrownBy(this::start).isInstanceOf(Damaged.class);
        assertThat(files(Part.RUNS::has)).hasSize(1);
    }

    @Test
    void factsFromBeforeTheUpgradeGoOnlyWithACheckpointFromBeforeIt(@TempDir Path earlier) throws IOException {
        root = earlier;
        graph = new GraphFiles(root);
        var disk = new FolderDisk(graph.folder.edges());
        try (var facts = GraphFiles.openFacts(graph.folder, MEMORY_BYTES)) {
            var checkpoint = grow(Checkpoint.readOrFirst(disk, CONFIG, 0), facts);
            facts.flush();
            disk.replace(Checkpoint.FILE, new Sealed<>(Checkpoint.class, 5).seal(checkpoint));
        }
        older = files();

        takeCheckpoint();
        assertThat(start()).isEqualTo(2);

        spoil(Part.FACTS, Harm.OLDER);
        assertThatThrownBy(this::start).isInstanceOf(Damaged.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"EDGES", "FACTS"})
    void aStoreThatWasNotMountedFindsTheOtherAgain(Part part, @TempDir Path elsewhere) throws IOException {
        var mount = part == Part.EDGES ? graph.folder.edges() : graph.folder.facts();
        Files.move(mount, elsewhere.resolve("volume"));
        assertThat(startAsTheProcessDoes()).isZero();
        takeCheckpoint();

        Files.move(mount, elsewhere.resolve("hidden"));
        Files.move(elsewhere.resolve("volume"), mount);

        assertThat(startAsTheProcessDoes()).isEqualTo(3);
    }

    @Test
    void aCopyThatIsRefusedTwiceStaysAside() throws IOException {
        for (int time = 0; time < 2; time++) {
            spoil(Part.EDGES, Harm.OLDER);
            spoil(Part.FACTS, Harm.OLDER);

            graph.onDamaged(new Damaged.Outrun("The log is trimmed past this node"));

            assertThat(start()).isZero();
        }
    }

    @Test
    void aLookThatFailsIsNoDamage(@TempDir Path elsewhere) throws IOException {
        var current = graph.folder.facts().resolve("CURRENT");
        Files.move(current, elsewhere.resolve("sound"));
        Files.createSymbolicLink(current, current);

        assertThatThrownBy(this::start).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aTableThatCannotBeOpenedIsNoDamage() throws IOException {
        for (var table : files(Part.TABLES::has).keySet()) {
            Files.delete(root.resolve(table));
            Files.createSymbolicLink(root.resolve(table), root.resolve(table));
        }

        assertThatThrownBy(this::start).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void whatIsSetAsideLaterOverwritesNothing() throws IOException {
        var checkpoint = Files.readAllBytes(graph.folder.edges().resolve(Checkpoint.FILE));
        graph.onDamaged(new Damaged("First"));
        takeCheckpoint();

        graph.onDamaged(new Damaged("Second"));

        assertThat(graph.aside.numbers()).containsExactly(1, 2);
        assertThat(graph.aside.edges(1).resolve(Checkpoint.FILE)).hasBinaryContent(checkpoint);
    }

    @Test
    void aMoveThatACrashCutShortIsEndedByTheNextStart() throws IOException {
        Files.createDirectory(graph.aside.edges(1));
        Files.createFile(root.resolve("moving-aside"));
        Files.move(
                graph.folder.edges().resolve(Checkpoint.FILE),
                graph.aside.edges(1).resolve(Checkpoint.FILE));

        graph = new GraphFiles(root);

        assertThat(files()).isEmpty();
        graph.aside.putBack(1, 1);
        assertThat(start()).isEqualTo(3);
    }

    private long startAsTheProcessDoes() throws IOException {
        try {
            return start();
        } catch (Damaged damage) {
            graph.onDamaged(damage);
            return start();
        }
    }

    /** Opens and reads all, as a start and a scrub do. Gives the number of edges. */
    private long start() {
        var disk = new FolderDisk(graph.folder.edges());
        try (var facts = GraphFiles.openFacts(graph.folder, MEMORY_BYTES)) {
            var edges = RunEdgeStore.open(
                    disk, KEYS, Checkpoint.open(disk, facts, CONFIG, 0).manifest());
            for (var scrub : List.of(edges.scrub(), facts.scrub())) {
                while (scrub.step().isPresent()) {
                    // Each step throws if it finds damage.
                }
            }
            var keys = new ArrayList<byte[]>();
            facts.scan(0, Table.ROWS, FactKey.NONE, FactKey.NONE, (key, _) -> keys.add(key));
            assertThat(keys).hasSize((int) edges.size());
            return edges.size();
        }
    }

    private void takeCheckpoint() {
        var disk = new FolderDisk(graph.folder.edges());
        try (var facts = GraphFiles.openFacts(graph.folder, MEMORY_BYTES)) {
            grow(Checkpoint.open(disk, facts, CONFIG, 0), facts).writeTo(disk, facts);
            // A merge that is left over would replace sound tables at some later start.
            while (facts.isCompacting()) {
                LockSupport.parkNanos(1_000_000);
            }
        }
    }

    private Checkpoint grow(Checkpoint last, FactStore facts) {
        var edges = RunEdgeStore.open(new FolderDisk(graph.folder.edges()), KEYS, last.manifest());
        long position = edges.size() + 1;
        edges.add(1, Direction.OUT, 2, 100, position, Ref.of(position, 0));
        edges.announce(position, new long[0]);
        facts.write(List.of(new FactStore.Fact(0, Table.ROWS, FactKey.of(position), FactKey.of(position))));
        return new Checkpoint(last.cluster(), last.ledger(), edges.freeze().get(), new int[] {0});
    }

    private void spoil(Part part, Harm harm) throws IOException {
        for (var file : files(part::has).entrySet()) {
            var bytes = file.getValue();
            var path = root.resolve(file.getKey());
            switch (harm) {
                case OLDER, MISSING -> Files.delete(path);
                case EMPTY -> Files.write(path, new byte[0]);
                case BIT -> {
                    if (bytes.length > 0) {
                        bytes[Math.min(20, bytes.length / 2)] ^= 1;
                        Files.write(path, bytes);
                    }
                }
            }
        }
        for (var file : older.entrySet()) {
            if (harm == Harm.OLDER && part.has(file.getKey())) {
                Files.write(root.resolve(file.getKey()), file.getValue());
            }
        }
    }

    private Map<Path, byte[]> files() throws IOException {
        return files(_ -> true);
    }

    /** Of both stores, without what is set aside. */
    private Map<Path, byte[]> files(Predicate<Path> wanted) throws IOException {
        var found = new TreeMap<Path, byte[]>();
        try (var all = Files.walk(root, 2)) {
            for (var file : all.filter(Files::isRegularFile)
                    .map(root::relativize)
                    .filter(wanted)
                    .toList()) {
                found.put(file, Files.readAllBytes(root.resolve(file)));
            }
        }
        return found;
    }
}
