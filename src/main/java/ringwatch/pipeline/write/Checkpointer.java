package ringwatch.pipeline.write;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Placement;
import ringwatch.pipeline.retention.Eraser;
import ringwatch.store.Compaction;
import ringwatch.store.Disk;

/**
 * Takes checkpoints while the writer goes on. The front loop notes the ledger, the writer sets its edges aside when it
 * reaches that same entry, and the upkeep loop forces it all to disk, then merges runs until the next one.
 *
 * <p>Beside live traffic, the copies of a shard do that {@linkplain UpkeepTurns in turns}, each on a part of a core.
 */
public final class Checkpointer {
    /** Merges wait for a checkpoint to delete what they have replaced, before that fills the disk. */
    private static final long MAX_REPLACED_BYTES = 512 << 20;

    private static final int FREE_BYTES_PER_REPLACED = 4;

    private static final long SOON_NANOS = Nanos.seconds(2);

    /** With no live transfer for this long, there is no check to spare. */
    private static final long QUIET_NANOS = Nanos.seconds(2);

    /** Larger seals of an import's piles mean fewer merges, and fewer compactions of its ids. */
    private static final int PILE_FACTOR = 3;

    /** Fewer are merged in a moment, and nobody need wait for that. */
    private static final long LEAST_EDGES_TO_SETTLE = 10_000_000;

    /** An import that has piled nothing for so long may have ended. */
    private static final long PILE_REST_NANOS = Nanos.seconds(1);

    private static final int MOST_RESTS = 4;

    /** A checkpoint is due after this time, or when the edges that are only on the heap take this much. Piles may take more from the account. */
    public record Pace(Duration every, long recentBytes, HeapAccount heap) {

        long recentBytesToHurry() {
            return 3 * recentBytes / 2;
        }

        /** If sealing cannot keep up, the writer waits for it rather than run out of memory. */
        long maxRecentBytes() {
            return 3 * recentBytes;
        }
    }

    /** What the last checkpoint holds. */
    public record Durable(long index, int[] shards) {}

    private final int self;
    private final String cluster;
    private final GraphWriter.Stores stores;
    private final Disk disk;
    private final Rebuilder.Loops loops;
    private final WriteQueue queue;
    private final Holdings holdings;
    private final Pace pace;
    private final long everyNanos;
    private final Coalescer merging;
    private final Eraser eraser;
    private final HeapAccount.Holding piles;
    private volatile Durable durable;

    /** What the recent part may take beyond the usual, before a checkpoint and as much again during it. */
    private volatile long extraBytes;

    private volatile boolean busy;
    private volatile boolean wantedSoon;
    private volatile boolean fetching;
    private volatile boolean wantedNow;

    /** Somebody waits for the checkpoint that is under way. */
    private volatile boolean awaited;

    private volatile boolean quiet = true;
    private volatile boolean hasTurn;
    private volatile boolean mergeWaits;

    /** Since edges were last piled, no checkpoint has found nothing new and had all its merges made. */
    private volatile boolean owesMerges;

    private volatile boolean lastFoundNothing;
    private volatile Compaction compaction = Compaction.WHEN_DUE;

    // Owned by the front loop.
    private final CompactionTurns compactionTurns = new CompactionTurns();
    private UpkeepTurns turns;
    private long placementVersion;
    private long logAheadMicros;
    private long liveTransfers;
    private long liveNanos;
    private long startedNanos;
    private long piledBytes;
    private long piledNanos;
    private Runnable alsoSave = () -> {};
    private BooleanSupplier isUpgrading = () -> false;

    public Checkpointer(
            Checkpoint last,
            GraphWriter.Stores stores,
            Disk disk,
            Rebuilder.Loops loops,
            WriteQueue queue,
            GraphWriter writer,
            Pace pace) {
        this.self = writer.self();
        this.cluster = last.cluster();
        this.stores = stores;
        this.disk = disk;
        this.loops = loops;
        this.queue = queue;
        this.holdings = writer.holdings();
        this.pace = pace;
        this.piles = new HeapAccount.Holding(pace.heap);
        this.everyNanos = pace.every.toNanos();
        this.merging = new Coalescer(loops.upkeep(), 0, () -> unhurried(this::merge));
        this.eraser =
                new Eraser(loops.upkeep(), stores.keys().shards(), stores.edges(), stores.facts(), stores.cutoffs());
        this.durable = new Durable(last.ledger().index(), new int[0]);
        this.startedNanos = loops.write().nowNanos();
        this.liveNanos = startedNanos - QUIET_NANOS;
        this.turns = turnsIn(last.ledger().placement());
        this.placementVersion = last.ledger().placement().version();
    }

    /** Before the start. It runs on the upkeep loop, when the writer has passed a checkpoint that is not yet on disk. */
    public void alsoSave(Runnable save) {
        alsoSave = save;
    }

    /** Before the start. Meanwhile nothing is erased, and a fetched shard is left out of checkpoints, to be fetched again after a crash. */
    public void keepOldStateWhile(BooleanSupplier condition) {
        isUpgrading = condition;
    }

    /** From any thread. */
    public Durable durable() {
        return durable;
    }

    /** On the write loop: the whole shards that the last checkpoint and the log gave, with no other copy's help. */
    public BitSet ownShards() {
        return holdings.wholeAndNotFetched();
    }

    public Eraser eraser() {
        return eraser;
    }

    /** On the write loop. A shard's move waits for its first checkpoint, so that is taken early. */
    public void onHoldingsChanged() {
        eraser.onHoldingsChanged();
        wantedSoon = holdings.durable().length < holdings.whole().cardinality();
        fetching = !holdings.isAllWhole();
        durable = new Durable(durable.index, holdings.durable());
    }

    /** On the front loop: whether the last checkpoint and the log would give back all that this node holds, with no other copy. */
    public boolean survivesRestart(Ledger ledger) {
        return durable.index >= ledger.trimmedThrough() && !holdings.hasFetchedWhatIsNotDurable();
    }

    /** From any thread: whether it is busy with the edges of a large import, as it is at full speed only while no transfers come. */
    public boolean isSettling() {
        return owesMerges && quiet && stores.edges().size() >= LEAST_EDGES_TO_SETTLE;
    }

    /** On the front loop: the next checkpoint is due now. */
    public void hurry() {
        wantedNow = true;
    }

    /** On the front loop: the leader's clock, as it stands in an entry. */
    public void onLogTime(long wallMicros) {
        logAheadMicros = wallMicros - NANOSECONDS.toMicros(loops.write().nowNanos());
    }

    /** On the front loop, between entries. */
    public void tick(Ledger ledger) {
        long now = loops.write().nowNanos();
        noteTurn(ledger, now);
        notePiles(now);
        long since = now - startedNanos;
        boolean isDue = wantedNow
                || since >= (hasTurn ? everyNanos / 2 : everyNanos * 3 / 2)
                || ((wantedSoon || wantsEmptyOne(now)) && since >= SOON_NANOS)
                || (piledBytes > 0 && since >= PILE_REST_NANOS / 4 && (!quiet || now - piledNanos >= PILE_REST_NANOS))
                || stores.edges().recentBytes() >= pace.recentBytes + extraBytes;
        if (isDue && !busy) {
            busy = true;
            awaited = wantedNow || wantedSoon || piledBytes > 0;
            wantedNow = false;
            wantedSoon = false;
            startedNanos += since;
            var state = ledger.state();
            var turn = compactionTurns.next(turns, logMicros(now), state.lastPosition() - liveTransfers);
            compaction = turn == Compaction.WHEN_DUE && quiet ? Compaction.AFTERWARDS : turn;
            queue.add(() -> freeze(state));
        } else if (mergeWaits && (hasTurn || quiet)) {
            mergeWaits = false;
            merging.request();
        }
    }

    /** Only a checkpoint that finds nothing new lets all the merges go that an import has put off. */
    private boolean wantsEmptyOne(long now) {
        return owesMerges && quiet && !lastFoundNothing && now - piledNanos >= restNanos();
    }

    /** The larger the graph, the more it costs to take a pause for the end. */
    private long restNanos() {
        return PILE_REST_NANOS * Math.clamp(stores.edges().size() / LEAST_EDGES_TO_SETTLE, 1, MOST_RESTS);
    }

    private void notePiles(long now) {
        long bytes = stores.edges().piledBytes();
        piledNanos = bytes > piledBytes ? now : piledNanos;
        piledBytes = bytes;
        if (bytes > 0) {
            lastFoundNothing = false;
            owesMerges = true;
        }
        long wanted = bytes > 0 ? (PILE_FACTOR - 1) * pace.recentBytes : 0;
        if (wanted != extraBytes && (wanted == 0 || pace.heap.freeBytes() >= 4 * wanted)) {
            extraBytes = wanted;
            piles.resize(2 * wanted);
        }
    }

    private void noteTurn(Ledger ledger, long now) {
        if (ledger.placement().version() != placementVersion) {
            placementVersion = ledger.placement().version();
            turns = turnsIn(ledger.placement());
        }
        if (ledger.owed().liveTransfers() != liveTransfers) {
            liveTransfers = ledger.owed().liveTransfers();
            liveNanos = now;
        }
        quiet = now - liveNanos >= QUIET_NANOS;
        hasTurn = turns.mayBegin(logMicros(now));
    }

    private long logMicros(long now) {
        return NANOSECONDS.toMicros(now) + logAheadMicros;
    }

    private UpkeepTurns turnsIn(Placement placement) {
        return UpkeepTurns.of(placement, self, NANOSECONDS.toMicros(everyNanos));
    }

    private void freeze(LedgerState state) {
        boolean findsNothing = stores.edges().recentBytes() == 0;
        var sealing = stores.edges().freeze();
        int[] whole = holdings.onFreeze(isUpgrading.getAsBoolean());
        queue.waitWhile(() -> stores.edges().recentBytes() >= pace.maxRecentBytes() + 2 * extraBytes);
        loops.upkeep().execute(() -> {
            unhurried(() -> store(new Checkpoint(cluster, state, sealing.get(), whole)));
            lastFoundNothing = findsNothing && stores.edges().recentBytes() == 0;
        });
    }

    private void store(Checkpoint checkpoint) {
        alsoSave.run();
        stores.facts().compact(compaction);
        checkpoint.writeTo(disk, stores.facts());
        stores.edges().onCheckpointed();
        if (!isUpgrading.getAsBoolean()) {
            eraser.onCheckpointed(checkpoint.ledger().erasable());
        }
        loops.write().execute(() -> onDurable(checkpoint.ledger().index()));
        merging.request();
    }

    /** Sealing and merging would take a whole core from the checks. They may, if there are none or somebody waits. */
    private void unhurried(Runnable work) {
        disk.unhurried(this::hasTime, work);
    }

    private boolean hasTime() {
        return !(quiet
                        || wantedNow
                        || wantedSoon
                        || awaited
                        || (fetching && !loops.pace().isLeisurely()))
                && stores.edges().recentBytes() < pace.recentBytesToHurry();
    }

    private void onDurable(long index) {
        holdings.onCheckpointed();
        durable = new Durable(index, holdings.durable());
        queue.waitWhile(() -> false);
        awaited = false;
        busy = false;
    }

    /** An import waits for its merges. Each needs room for a second copy of its shard. */
    private int mergesAtOnce() {
        return owesMerges && quiet && disk.freeBytes() > stores.edges().runBytes() / 2 ? 2 : 1;
    }

    private void merge() {
        long replacedBytes = stores.edges().replacedBytes();
        if (replacedBytes > disk.freeBytes() / FREE_BYTES_PER_REPLACED) {
            // A retention rewrites every run, and is set just when the disk is nearly full.
            wantedSoon = true;
        } else if (replacedBytes >= MAX_REPLACED_BYTES) {
            if (quiet && stores.edges().recentBytes() == 0) {
                wantedSoon = true;
            }
        } else if (!hasTurn && hasTime() && !stores.edges().hasTooManyRuns()) {
            mergeWaits = true;
        } else if (stores.edges().compact(mergesAtOnce())) {
            merging.request();

        } else {
            eraser.onMerged();
            if (owesMerges && lastFoundNothing && quiet && stores.facts().isCompacting()) {
                mergeWaits = true;
            } else if (lastFoundNothing || !quiet) {
                owesMerges = false;
            }
        }
    }
}
