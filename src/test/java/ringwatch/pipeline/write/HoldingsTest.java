package ringwatch.pipeline.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Keys;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.store.Disk;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.MemoryDisk;
import ringwatch.store.MemoryFacts;
import ringwatch.store.Table;
import ringwatch.store.edges.RunEdgeStore;

/** The writer gives a shard up just as another thread is about to store a fetched page of it. */
class HoldingsTest {
    private static final Keys KEYS = new Keys(1, 1);
    private static final BitSet THE_SHARD = BitSet.valueOf(new long[] {1});

    private final ManualLoop loop = new ManualLoop();
    private final GraphWriter.Stores own = stores();
    private final OneProcessReads.Node source = new OneProcessReads.Node();
    private final OneProcessReads reads = new OneProcessReads(List.of(source), new SplittableRandom(1));
    private Holdings holdings;

    @Test
    void thePageIsNotLeftBehind() {
        fetchAFact(() -> holdings.assign(new BitSet(), 0, () -> {}));

        assertThat(own.facts().isEmpty(0)).isTrue();
    }

    @Test
    void butAShardThatHasComeBackMeanwhileLosesNothing() {
        fetchAFact(() -> {
            holdings.assign(new BitSet(), 0, () -> {});
            holdings.assign(THE_SHARD, 0, () -> {});
            own.facts().write(List.of(fact(2)));
        });

        assertThat(own.facts().get(0, Table.values()[0], FactKey.of(2))).isNotNull();
    }

    private void fetchAFact(Runnable meanwhile) {
        var theirs = stores();
        theirs.facts().write(List.of(fact(1)));
        new ShardPages(theirs, ShardPages.Size.USUAL).serve(source);
        int[] pages = {0};
        // Only its unhurried is called, with the storing of a page. The first has the edges.
        var disk = (Disk)
                Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, _, arguments) -> {
                    if (++pages[0] == 2) {
                        meanwhile.run();
                    }
                    ((Runnable) arguments[1]).run();
                    return null;
                });
        var loops = new Rebuilder.Loops(
                loop, loop, loop, (_, step) -> step.accept(reads), _ -> false, new CopyPace(0), disk);
        var rebuilder = new Rebuilder(own, loops, _ -> {}, shard -> holdings.dropUnlessHeld(shard));
        holdings = new Holdings(own.edges(), own.facts(), rebuilder);

        holdings.assign(THE_SHARD, 0, () -> {});
        rebuilder.onWritten(1, 0);
        do {
            loop.runFor(Nanos.seconds(1));
        } while (reads.runRound());
        assertThat(pages[0]).isEqualTo(2);
    }

    private static FactStore.Fact fact(long number) {
        return new FactStore.Fact(0, Table.values()[0], FactKey.of(number), new byte[1]);
    }

    private static GraphWriter.Stores stores() {
        return new GraphWriter.Stores(
                KEYS, RunEdgeStore.open(new MemoryDisk(), KEYS, new byte[0]), new MemoryFacts(), new Cutoffs());
    }
}
