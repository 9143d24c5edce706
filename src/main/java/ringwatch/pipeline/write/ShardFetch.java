package ringwatch.pipeline.write;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Copies one shard's past from other nodes: its edges through a position, then its facts. One page is under way at a
 * time, at the {@link CopyPace}, and it travels while the one before is stored. Facts that came from the log meanwhile are the same, so the union is the whole shard.
 */
final class ShardFetch {
    private static final long ROOM_RETRY_NANOS = Nanos.millis(100);
    private static final long TURN_RETRY_NANOS = Nanos.millis(5);

    private final GraphWriter.Stores stores;
    private final Rebuilder.Loops loops;
    private final int shard;
    private final long position;
    private final Job job;
    private final Runnable done;
    private final Runnable onLatePage;

    /** Owned by the upkeep loop. */
    private EdgeStore.@Nullable Loader loader;

    /** Its callbacks run on the write loop. */
    ShardFetch(
            GraphWriter.Stores stores,
            Rebuilder.Loops loops,
            int shard,
            long position,
            Job job,
            Runnable done,
            Runnable onLatePage) {
        this.stores = stores;
        this.loops = loops;
        this.shard = shard;
        this.position = position;
        this.job = job;
        this.done = done;
        this.onLatePage = onLatePage;
    }

    void start() {
        loops.upkeep().execute(() -> {
            loader = stores.edges().load(shard);
            fetchEdges(loader, FactKey.NONE);
        });
    }

    void cancel() {
        job.callOff();
        loops.upkeep().execute(() -> {
            if (loader != null) {
                loader.abandon();
            }
        });
    }

    private void fetchEdges(EdgeStore.Loader into, byte[] from) {
        fetch(new ShardPages.EdgesFrom(position, from), loops.upkeep(), answer -> {
            stores.cutoffs().onErased(answer.erasedSince());
            var page = answer.edges();
            loops.pace().onPage(page.edges().length);
            if (page.next().length > 0) {
                fetchEdges(into, page.next());
            }
            into.append(page);
            if (page.next().length == 0) {
                takeIn(into);
            }
        });
    }

    /** One loop weighs each shard and takes it in, so no two count on the same room. */
    private void takeIn(EdgeStore.Loader fetched) {
        if (job.isCalledOff()) {
            return;
        } else if (loops.awaitsRoom().test(fetched.memoryBytes())) {
            loops.upkeep().after(ROOM_RETRY_NANOS, () -> takeIn(fetched));
            return;
        }
        fetched.finish();
        loader = null;
        fetchFacts(0, FactKey.NONE);
    }

    private void fetchFacts(int table, byte[] from) {
        if (table == Table.values().length) {
            stores.facts().onFetched();
            loops.write().execute(done);
            return;
        }
        fetch(new ShardPages.FactsFrom(Table.values()[table], from), loops.fetch(), page -> {
            stores.cutoffs().onErased(page.erasedSince());
            loops.pace().onPage(page.facts().packed().length);
            if (!page.isLast()) {
                fetchFacts(table, page.next());
            }
            stores.facts().writeFetched(page.facts().unpack());
            // The writer cancels and then drops, and does not wait for a page.
            if (job.isCalledOff()) {
                loops.write().execute(onLatePage);
            } else if (page.isLast()) {
                fetchFacts(table + 1, FactKey.NONE);
            }
        });
    }

    private <A> void fetch(Question<A> question, Executor where, Consumer<A> store) {
        if (job.isCalledOff()) {
            return;
        }
        boolean awaitsRoom = loops.awaitsRoom().test(0);
        if (awaitsRoom || !loops.pace().takeTurn(loops.fetch().nowNanos())) {
            long waitNanos = awaitsRoom ? ROOM_RETRY_NANOS : TURN_RETRY_NANOS;
            loops.fetch().execute(() -> loops.fetch().after(waitNanos, () -> fetch(question, where, store)));
            return;
        }
        loops.background()
                .accept(
                        job,
                        reads -> reads.ask(
                                shard,
                                question,
                                page -> where.execute(() -> {
                                    if (!job.isCalledOff()) {
                                        loops.disk().unhurried(loops.pace()::isLeisurely, () -> store.accept(page));
                                    }
                                })));
    }
}
