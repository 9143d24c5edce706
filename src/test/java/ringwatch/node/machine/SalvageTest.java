package ringwatch.node.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Currency;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.files.Volume;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.store.Damaged;
import ringwatch.store.Direction;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Ids;
import ringwatch.store.Ref;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.edges.RunEdgeStore;

/** What is left of a node's real files after some have rotted. */
class SalvageTest {
    private static final int SHARDS = 6;
    private static final int TRANSFERS = 24_000;
    private static final long MEMORY_BYTES = 8 << 20;
    private static final Keys KEYS = new Keys(1, SHARDS);
    private static final ClusterConfig CONFIG = new ClusterConfig(
            new UUID(0, 0),
            1,
            SHARDS,
            Currency.getInstance("EUR"),
            ZoneOffset.UTC,
            IntStream.range(0, 5)
                    .mapToObj(id -> new Member(id, "test", 10 * id, true))
                    .toList(),
            "",
            Duration.ofMinutes(10),
            null);

    @TempDir
    Path root;

    private GraphFiles graph;

    @BeforeEach
    void storeTransfersOnEveryShard() throws IOException {
        graph = new GraphFiles(root);
        var disk = new FolderDisk(graph.folder.edges());
        var random = new SplittableRandom(1);
        try (var facts = GraphFiles.openFacts(graph.folder, MEMORY_BYTES)) {
            var first = Checkpoint.open(disk, facts, CONFIG, 0);
            var edges = RunEdgeStore.open(disk, KEYS, first.manifest());
            for (long position = 1; position <= TRANSFERS; position++) {
                var id = idAt(position);
                int shard = KEYS.shard(id);
                var payment = new Event.History(new Transfer(id, id, Name.of("B"), 100, position, false, null));
                facts.write(Transfers.factsOf(shard, position, payment, Cutoff.NONE));
                facts.write(List.of(
                        new FactStore.Fact(shard, Table.ACTIONS, FactKey.of(position), FactKey.of(random.nextLong()))));
                edges.add(KEYS.key(id), Direction.OUT, 2, 100, position, Ref.of(position, shard));
            }
            edges.announce(TRANSFERS, new long[0]);
            new Checkpoint(
                            first.cluster(),
                            first.ledger(),
                            edges.freeze().get(),
                            IntStream.range(0, SHARDS).toArray())
                    .writeTo(disk, facts);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"edges/edges-2-*.run", "facts/shard-2-*.facts"})
    void aRottenBlockInAShardsOwnFileCostsThatShard(String files) throws IOException {
        rot(largest(files), 0.5);

        assertThat(lostAfterDamage().stream()).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"edges/edges-2-*.run", "facts/shard-2-*.facts"})
    void soDoesTheLossOfThatFile(String files) throws IOException {
        Files.delete(largest(files));

        assertThat(lostAfterDamage().stream()).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ids-v2", "lookups-v1"})
    void aRottenBlockInAFileOfAllShardsCostsOne(String family) throws IOException {
        rot(tableOf(family), 0.35);

        assertThat(lostAfterDamage().cardinality()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ids-v2", "lookups-v1"})
    void theLossOfAFileOfAllShardsKeepsNoneWithoutItsFacts(String family) throws IOException {
        Files.delete(tableOf(family));

        assertThatThrownBy(this::readWholeShards).isInstanceOf(Damaged.class);
        graph.onDamaged(new Damaged("As found"));

        assertThat(new FolderDisk(graph.folder.edges()).list()).isEmpty();
        assertThat(new FolderDisk(graph.folder.facts()).list()).isEmpty();
    }

    @Test
    void aSalvagedStoreIsSalvagedAgainAndOutlivesWhatWasSetAside() throws IOException {
        rot(largest("edges/edges-2-*.run"), 0.5);
        var _ = lostAfterDamage();
        graph.aside.deleteAll();
        Files.delete(tableOf("ids-v2"));

        assertThat(lostAfterDamage().cardinality()).isEqualTo(2);
    }

    @Test
    void damageThatNoSalvageFindsCostsNothingOnceAndAllIfItComesAgain() throws IOException {
        graph.onDamaged(new Damaged("A read failed"));
        assertThat(readWholeShards().cardinality()).isEqualTo(SHARDS);
        graph.onDamaged(new Damaged("Another read failed"));
        assertThat(readWholeShards().cardinality()).isEqualTo(SHARDS);

        graph.onDamaged(new Damaged("Another read failed"));

        assertThat(new FolderDisk(graph.folder.edges()).list()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"before its first file", "before its checkpoint", "after its checkpoint"})
    void aSalvageThatIsCutShortStillCostsOneShard(String when) throws IOException {
        rot(largest("edges/edges-2-*.run"), 0.5);
        crashAsTheSalvageBegins();
        if (!when.equals("before its first file")) {
            var _ = new Salvage(graph.aside.edges(1), graph.aside.facts(1), graph.folder).run(Volume.of(root));
        }
        if (when.equals("before its checkpoint")) {
            Files.delete(graph.folder.edges().resolve(Checkpoint.FILE));
        }

        graph = new GraphFiles(root);
        graph.resumeSalvage();

        assertThat(readWholeShards().stream()).containsExactly(0, 1, 3, 4, 5);
        graph.aside.deleteAll();
        rot(largest("edges/edges-3-*.run"), 0.5);
        assertThat(lostAfterDamage().stream()).containsExactly(2, 3);
    }

    @Test
    void filesThatWereMovedBackByHandAfterSuchAStopStay() throws IOException {
        crashAsTheSalvageBegins();
        graph.aside.putBack(1, 1);

        graph = new GraphFiles(root);
        graph.resumeSalvage();

        assertThat(readWholeShards().cardinality()).isEqualTo(SHARDS);
    }

    @Test
    void noSalvageBeginsThatWouldLeaveTheLogNoRoom() throws IOException {
        long tableBytes = matching("facts/*.sst").stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
        graph = new GraphFiles(root, _ -> () -> tableBytes);

        graph.onDamaged(new Damaged("As found"));

        assertThat(new FolderDisk(graph.folder.facts()).list()).isEmpty();
        graph.aside.putBack(1, 1);
        assertThat(readWholeShards().cardinality()).isEqualTo(SHARDS);
    }

    private void crashAsTheSalvageBegins() throws IOException {
        var crash = new Error("The process ends here");
        var doomed = new GraphFiles(root, _ -> {
            throw crash;
        });
        assertThatThrownBy(() -> doomed.onDamaged(new Damaged("As found"))).isSameAs(crash);
    }

    private BitSet lostAfterDamage() throws IOException {
        assertThatThrownBy(this::readWholeShards).isInstanceOf(Damaged.class);
        graph.onDamaged(new Damaged("As found"));
        var lost = readWholeShards();
        lost.flip(0, SHARDS);
        return lost;
    }

    /** Opens and scrubs the stores, and requires all of each shard that the checkpoint calls whole. */
    private BitSet readWholeShards() {
        var disk = new FolderDisk(graph.folder.edges());
        try (var facts = GraphFiles.openFacts(graph.folder, MEMORY_BYTES)) {
            var checkpoint = Checkpoint.open(disk, facts, CONFIG, 0);
            assertThat(checkpoint.manifest()).as("its checkpoint").isNotEmpty();
            var edges = RunEdgeStore.open(disk, KEYS, checkpoint.manifest());
            for (var scrub : List.of(edges.scrub(), facts.scrub())) {
                while (scrub.step().isPresent()) {
                    // Each step throws if it finds damage.
                }
            }
            var whole = checkpoint.whole();
            for (long position = 1; position <= TRANSFERS; position++) {
                var id = idAt(position);
                int shard = KEYS.shard(id);
                assertThat(edges.degree(KEYS.key(id), Direction.OUT)).isEqualTo(whole.get(shard) ? 1 : 0);
                if (whole.get(shard)) {
                    assertThat(Ids.positionBelow(facts, shard, Cutoff.NONE, id, Ids.digest(id), Long.MAX_VALUE))
                            .hasValue(position);
                    assertThat(facts.get(shard, Table.ACTIONS, FactKey.of(position)))
                            .isNotNull();
                }
            }
            return whole;
        }
    }

    private static Name idAt(long position) {
        return Name.of(new UUID(position * 0x9E3779B97F4A7C15L, position).toString());
    }

    /** The largest of its family. */
    private Path tableOf(String family) {
        var families = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
                new ColumnFamilyDescriptor(family.getBytes(UTF_8)));
        try (var db = RocksDB.openReadOnly(graph.folder.facts().toString(), families, new ArrayList<>())) {
            return db.getLiveFilesMetaData().stream()
                    .filter(file -> new String(file.columnFamilyName(), UTF_8).equals(family))
                    .max(Comparator.comparingLong(LiveFileMetaData::size))
                    .map(file -> Path.of(file.path(), file.fileName()))
                    .orElseThrow();
        } catch (RocksDBException e) {
            throw new AssertionError(e);
        }
    }

    private Path largest(String glob) throws IOException {
        return matching(glob).getFirst();
    }

    /** Largest first. */
    private List<Path> matching(String glob) throws IOException {
        var matcher = root.getFileSystem().getPathMatcher("glob:" + glob);
        try (var all = Files.walk(root, 2)) {
            return all.filter(file -> matcher.matches(root.relativize(file)))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
                    .toList();
        }
    }

    private static void rot(Path file, double where) throws IOException {
        var bytes = Files.readAllBytes(file);
        bytes[(int) (bytes.length * where)] ^= 1;
        Files.write(file, bytes);
    }
}
