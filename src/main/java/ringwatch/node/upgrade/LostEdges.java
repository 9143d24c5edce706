package ringwatch.node.upgrade;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Ref;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.edges.ShardEdit;

/**
 * Finds the edges that an earlier release lost from this node's copies: see {@code journal/bugs/cluster/a-node-began-twice.md}.
 * It counts each copy's edges against the {@link EdgeCounts} of all shards. If one is short, it reads all transfers, and lists those that
 * lack an edge for {@link Respelling} to enter. Nothing is taken away, so a false alarm only costs time. Owned by the upgrade's loop.
 */
final class LostEdges {
    private static final Logger LOG = LoggerFactory.getLogger(LostEdges.class);
    private static final int SHARDS_AT_ONCE = 3;

    private final Upgrade.Work work;
    private final Findings findings;
    private final GraphWriter.Stores stores;
    private final Keys keys;
    private final Upgrade.Written written;
    private final List<EdgeCounts> due;
    private final BitSet lacking = new BitSet();

    // Positions, by shard.
    private final long[] oldestHeld;
    private final long[] oldestLost;

    /** All shards must be listed, and none at a later position than is written. */
    LostEdges(Upgrade.Work work, Upgrade.Written written) {
        this.work = work;
        this.findings = work.search().findings();
        this.stores = work.stores();
        this.keys = stores.keys();
        this.written = written;
        this.due = findings.edgeCounts();
        this.oldestHeld = new long[keys.shards()];
        Arrays.fill(oldestHeld, Long.MAX_VALUE);
        this.oldestLost = oldestHeld.clone();
    }

    void find(Runnable then) {
        var steps = written.ownShards().stream()
                .boxed()
                .gather(Gatherers.windowFixed(SHARDS_AT_ONCE))
                .toList();
        inTurn(steps, this::count, () -> {
            if (lacking.isEmpty()) {
                then.run();
            } else {
                list(() -> fetchFacts(then));
            }
        });
    }

    private void count(List<Integer> shards, Runnable then) {
        work.disk().readEach(shards, shard -> isShort(shard) ? List.of(shard) : List.<Integer>of()).stream()
                .flatMap(List::stream)
                .filter(work.isStillHeld()::test)
                .forEach(lacking::set);
        then.run();
    }

    /** From any thread. */
    private boolean isShort(int shard) {
        long[] held = {0};
        ShardEdit.forEachRef(stores.edges(), shard, written.announcedThrough(), ref -> {
            long position = Ref.position(ref);
            if (due.get(Ref.idShard(ref)).covers(position)) {
                held[0]++;
                oldestHeld[shard] = Math.min(oldestHeld[shard], position);
            }
        });
        return held[0]
                < due.stream().mapToLong(counts -> counts.byShard()[shard]).sum();
    }

    private void list(Runnable then) {
        LOG.warn(
                "An earlier release lost edges of this node's shards {}. The node reads all transfers to enter them again",
                lacking);
        inTurn(
                IntStream.range(0, keys.shards()).boxed().toList(),
                (shard, next) -> work.reads().read(shard, Table.TRANSFERS, written.index(), this::sift, next),
                then);
    }

    private void sift(List<Fact> transfers) {
        var lost = transfers.stream()
                .map(fact -> new Saved(FactKey.number(fact.key()), Transfers.paymentIn(fact.value())))
                .filter(saved -> lacksEdge(saved.position(), ((Event.Payment) saved.event()).transfer()))
                .toList();
        if (!lost.isEmpty()) {
            findings.addLostLegs(lost);
        }
    }

    private boolean lacksEdge(long position, Transfer transfer) {
        int idShard = keys.shard(transfer.id());
        if (!transfer.isLeg() || !due.get(idShard).covers(position)) {
            return false;
        }
        boolean lacksOut = lacksEdge(transfer.payer(), Direction.OUT, transfer, Ref.of(position, idShard));
        return lacksEdge(transfer.payee(), Direction.IN, transfer, Ref.of(position, idShard)) || lacksOut;
    }

    private boolean lacksEdge(Name account, Direction list, Transfer transfer, long ref) {
        long key = keys.key(account);
        int shard = keys.shard(key);
        if (!lacking.get(shard)) {
            return false;
        }
        long amount = transfer.amountMinor();
        long time = transfer.timeMicros();
        var band = new Edges.Band(key, list, amount, amount, time, time, list == Direction.OUT ? ref - 1 : ref + 1);
        long[] nearest =
                stores.edges().slice(band, 1, written.announcedThrough()).edges();
        if (nearest.length > 0 && nearest[Edges.Slice.STRIDE - 1] == ref) {
            return false;
        }
        oldestLost[shard] = Math.min(oldestLost[shard], Ref.position(ref));
        return true;
    }

    /** A fetch took the edges and then the facts. So a copy that lost even its oldest edges may have lost facts with them. */
    private void fetchFacts(Runnable then) {
        var shards = lacking.stream()
                .filter(shard -> oldestLost[shard] < oldestHeld[shard])
                .filter(work.isStillHeld())
                .boxed()
                .toList();
        inTurn(shards, this::fetchFacts, () -> {
            stores.facts().flush();
            then.run();
        });
    }

    private void fetchFacts(int shard, Runnable then) {
        inTurn(
                List.of(Table.values()),
                (table, next) -> work.reads().read(shard, table, written.index(), stores.facts()::write, next),
                then);
    }

    /** Each step is given what to run when it is done. Other nodes are served in between. */
    private <T> void inTurn(List<T> items, BiConsumer<T, Runnable> step, Runnable then) {
        work.loop()
                .execute(
                        items.isEmpty()
                                ? then
                                : () -> step.accept(
                                        items.getFirst(), () -> inTurn(items.subList(1, items.size()), step, then)));
    }
}
