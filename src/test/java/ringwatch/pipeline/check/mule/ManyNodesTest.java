package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.CountedStores;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.Direction;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;

/** Counts the work of the three copies of a shard, when 32 nodes need the same of it. The limits are those of real nodes. */
class ManyNodesTest {
    private static final int NODES = 32;
    private static final int COPIES = 3;
    private static final int HUB_EDGES = 2_000_000;
    private static final int HOLDERS = 5_000;
    private static final Name HUB = Name.of("HUB");

    private final OneProcessGraph graph = new OneProcessGraph(new Keys(1, 8), 1);
    private final CountedStores stores = new CountedStores(graph.edges(), graph.facts());
    private final List<MuleCheck> nodes = new ArrayList<>();
    private int transfers;

    @Test
    void aHubOfFullSizeIsLeftAloneUntilItIsFlaggedAndThenReadOnceOnEachCopyInSlices() {
        importHub();
        startNodes();
        pay("A", "B");
        graph.settle();
        assertThat(stores.edgesRead).isZero();

        graph.save(new Event.Flagged(HUB, Flag.MULE, false));
        graph.settle();

        assertThat(stores.edgesRead).isBetween((long) HUB_EDGES, (long) COPIES * (HUB_EDGES + 1));
        assertThat(stores.longestRead).isLessThan(HUB_EDGES / 50);
        for (var node : nodes) {
            assertThat(graph.judge(node, pay("PAYER", "FRIEND")).map(Evidence::accounts))
                    .contains(List.of(Name.of("FRIEND"), Name.of("PAYER"), HUB));
        }
    }

    @Test
    void theHoldersOfAWideIdentifierAreReadOnceOnEachCopy() {
        startNodes();
        saveHolders();
        graph.settle();

        graph.save(new Event.Flagged(Name.of("S0"), Flag.MULE, false));
        graph.settle();

        // For each holder: its accounts and its identifiers.
        assertThat(stores.factReads).isBetween(2L * HOLDERS, COPIES * (2L * HOLDERS + HOLDERS / 10));
    }

    @Test
    void theAccountsAreScannedOnceOnEachCopyWhenAllStartWithNoFiles() {
        saveHolders();
        graph.save(new Event.HighRisk("IR", false));

        startNodes();
        graph.settle();

        // Each node asks for the countries, and each shard for its mules.
        int shards = graph.keys().shards();
        assertThat(stores.factReads).isLessThanOrEqualTo(NODES * (1L + shards) + (long) COPIES * shards);
    }

    private void startNodes() {
        for (int i = 0; i < NODES; i++) {
            var files = Optional.of(new FilterFiles(new MemoryDisk(), "cluster"));
            var node = MuleChecks.alone(
                    graph.keys(), stores, stores, () -> graph, Thresholds.DEFAULT, files, Turns.UNCOUNTED);
            nodes.add(i < COPIES ? graph.start(node) : graph.startWithoutShards(node));
        }
    }

    /** All but one of its transfers are only entries in its own lists, since nothing else of them is read. */
    private void importHub() {
        long position = pay("PAYER", "HUB").position();
        var random = new SplittableRandom(1);
        long hub = graph.keys().key(HUB);
        for (int i = 0; i < HUB_EDGES; i++) {
            var direction = i % 2 == 0 ? Direction.IN : Direction.OUT;
            graph.edges()
                    .add(hub, direction, random.nextLong(), 1 + random.nextInt(100_000), 2 + i, Ref.of(position, 0));
        }
        graph.checkpoint();
    }

    private void saveHolders() {
        for (int i = 0; i < HOLDERS; i++) {
            graph.save(new Event.Account(Name.of("S" + i), Name.of("C" + i), null, null));
            graph.save(new Event.Identifier(Name.of("C" + i), Name.of("device:kiosk"), false));
        }
    }

    private Subject pay(String payer, String payee) {
        var transfer = new Transfer(Name.of("T" + ++transfers), Name.of(payer), Name.of(payee), 100, 1, false, null);
        return graph.subjectOf(graph.save(new Event.Live(transfer)));
    }
}
