package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Event;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.serve.backup.Backups;
import ringwatch.serve.backup.Origin;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.sim.Remains;
import ringwatch.store.FactKey;
import ringwatch.store.Table;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;

/** What {@code up --restore}, {@code init --restore} and {@code restore} do with real folders. No node runs. */
class RestoreCommandsTest {
    private static final int NODE = 2;
    private static final long FACT_MEMORY_BYTES = 64 << 20;

    private static Remains remains;

    private final StringWriter printed = new StringWriter();

    @TempDir
    Path scratch;

    @BeforeAll
    static void loseACluster(@TempDir Path folder) throws Exception {
        remains = Remains.of(1, folder);
    }

    @Test
    void aRepeatedRestoreIsRefusedIfItsArchiveHasMoreThanWasRestored() throws Exception {
        var folder = init(remains.early());

        options(remains.early()).requireSameAs(folder);
        assertThatThrownBy(() -> options(remains.whole()).requireSameAs(folder))
                .hasMessageContaining("Choose a new folder");
        assertThatThrownBy(() -> options(scratch.resolve("missing")).requireSameAs(folder))
                .hasMessageContaining("is not a folder");
    }

    @Test
    void aRepeatedRestorePassesIfItsArchiveHasGrownByNoEvent() throws Exception {
        options(remains.idle()).requireSameAs(init(remains.whole()));
    }

    @Test
    void theTokensThatAreListedAreThoseAtTheArchivesEnd() throws Exception {
        init(remains.whole());

        assertThat(printed.toString()).contains("analyst  granted").doesNotContain("analyst  revoked");
    }

    @Test
    void ofTwoRestoresIntoOneFolderOnlyTheOneWhoseResultItHasSucceeds() {
        var archives = List.of(remains.early(), remains.whole());
        var runs = archives.stream()
                .map(archive -> CompletableFuture.supplyAsync(
                        () -> catchThrowable(() -> init(archive)) == null, Thread.ofPlatform()::start))
                .toList();
        var succeeded = runs.stream().map(CompletableFuture::join).toList();

        assertThat(succeeded).containsExactlyInAnyOrder(true, false);
        assertThat(archives)
                .map(archive -> catchThrowable(() -> options(archive).requireSameAs(folder())) == null)
                .isEqualTo(succeeded);
    }

    @Test
    void aNodeThatWasStartedBeforeItsRestoreIsRestoredAllTheSame() throws Exception {
        init(remains.whole());
        restore(NODE);
        var expected = contents();
        assertThat(restore(NODE)).isFalse();
        keepOneShard(ledger -> ledger);

        assertThat(restore(NODE)).isTrue();
        assertThat(contents()).isEqualTo(expected);
    }

    @Test
    void soIsOneThatCameToNoCheckpoint() throws Exception {
        init(remains.whole());
        try (var facts = FactFolder.open(graph().facts(), FACT_MEMORY_BYTES)) {
            var _ = Checkpoint.open(new FolderDisk(graph().edges()), facts, folder().config(), NODE);
        }

        assertThat(restore(NODE)).isTrue();
        assertThat(contents()).hasSizeGreaterThan(30);
    }

    @Test
    void factsThatHaveLostTheirCheckpointAreLeftAsTheyAre() throws Exception {
        init(remains.whole());
        restore(NODE);
        Files.delete(graph().edges().resolve(Checkpoint.FILE));

        assertThatThrownBy(() -> restore(NODE)).hasMessageContaining("Move them away");
    }

    @Test
    void aNodeThatLacksShardsAndHasNewerEventsIsLeftAsItIs() throws Exception {
        init(remains.whole());
        restore(NODE);
        keepOneShard(state -> {
            var ledger = new Ledger(state);
            var newer = new Proposal.Ordered(new Event.BackupBegan("x"), null, null);
            ledger.apply(new Envelope.Opened(9, 1, 0, List.of(newer), 0));
            return ledger.state();
        });
        var before = contents();

        assertThatThrownBy(() -> restore(NODE)).hasMessageContaining("has saved more since");
        assertThat(contents()).isEqualTo(before);
    }

    @Test
    void anotherNodesDataIsNotTakenForThisOnes() throws Exception {
        init(remains.whole());
        restore(NODE);

        assertThatThrownBy(() -> restore(NODE + 1)).hasMessageContaining("belongs to another node");
    }

    /** An interruption leaves the marker and any of the other files, but no checkpoint. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void anInterruptedRestoreEndsTheSameWhenItIsRunAgain(long seed) throws Exception {
        init(remains.whole());
        assertThatThrownBy(() -> restore(NODE, remains.early())).hasMessageContaining("has a gap");
        assertThat(restore(NODE)).isTrue();
        var expected = contents();
        var random = new Random(seed);
        try (var files = Files.walk(graph().root())) {
            for (var file : files.filter(Files::isRegularFile).sorted().toList()) {
                if (random.nextBoolean() || file.endsWith(Checkpoint.FILE)) {
                    Files.delete(file);
                }
            }
        }
        Files.createFile(graph().root().resolve("restoring"));

        assertThat(restore(NODE)).isTrue();
        assertThat(contents()).isEqualTo(expected).hasSizeGreaterThan(30);
    }

    private ClusterFolder folder() {
        return new ClusterFolder(scratch.resolve("new"));
    }

    private GraphFolder graph() {
        return new GraphFolder(folder().dataFolder(NODE).resolve(GraphFolder.NAME));
    }

    private static CreationOptions options(Path archive) {
        var words = Stream.of("--restore", remains.backup(), "--archive", archive);
        return CommandLine.populateCommand(
                new CreationOptions(), words.map(Objects::toString).toArray(String[]::new));
    }

    private ClusterFolder init(Path archive) throws Exception {
        var options = options(archive);
        var blueprint = options.blueprint(Blueprint.loopbackHosts(5), false, 0);
        options.create(folder(), blueprint, true, new PrintWriter(printed));
        return folder();
    }

    private boolean restore(int node) throws Exception {
        return restore(node, remains.whole());
    }

    private boolean restore(int node, Path archive) throws Exception {
        return new Origin(Backups.open(remains.backup()), new FolderShelf(archive))
                .restoreNode(folder(), node, folder().dataFolder(NODE));
    }

    /** As a node that began empty, and could fetch no more than that. */
    private void keepOneShard(UnaryOperator<LedgerState> change) {
        var disk = new FolderDisk(graph().edges());
        var old = Checkpoint.readOrFirst(disk, folder().config(), NODE);
        try (var facts = FactFolder.open(graph().facts(), FACT_MEMORY_BYTES)) {
            new Checkpoint(
                            old.cluster(),
                            change.apply(old.ledger()),
                            old.manifest(),
                            Arrays.copyOf(old.wholeShards(), 1))
                    .writeTo(disk, facts);
        }
    }

    private List<String> contents() {
        var lines = new ArrayList<String>();
        var hex = HexFormat.of();
        try (var facts = FactFolder.open(graph().facts(), FACT_MEMORY_BYTES)) {
            var checkpoint = Checkpoint.open(new FolderDisk(graph().edges()), facts, folder().config(), NODE);
            lines.add(checkpoint.whole() + " through " + checkpoint.ledger().lastPosition());
            for (int shard : checkpoint.wholeShards()) {
                for (var table : Table.values()) {
                    facts.scan(
                            shard,
                            table,
                            FactKey.NONE,
                            FactKey.NONE,
                            (key, value) -> lines.add(hex.formatHex(key) + " " + hex.formatHex(value)));
                }
            }
        }
        return lines;
    }
}
