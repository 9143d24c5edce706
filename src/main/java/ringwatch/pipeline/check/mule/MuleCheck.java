package ringwatch.pipeline.check.mule;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.cluster.parcel.Packer;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.LoadServer;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.pipeline.check.mule.hubs.LargeHubs;
import ringwatch.pipeline.check.mule.hubs.Probe;
import ringwatch.pipeline.check.mule.hubs.Prober;
import ringwatch.pipeline.check.mule.search.MuleSearch;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/**
 * The reasons {@code mule} and {@code near_mule}, of which at most one holds.
 *
 * <p>It keeps the {@code background} of the last notice, and calls it later from any thread.
 */
public final class MuleCheck implements Check, Packer.Mules {
    private final Keys keys;
    private final Edges edges;
    private final Facts facts;
    private final Filters filters;
    private final LoadServer loads;
    private final Prober prober;
    private final LargeHubs largeHubs;
    private final Turns.Giver turns;
    private final int scanEdges;

    /** One with no deadline to meet, which stores nothing and loads only what it cannot do without. Knowing no exemptions, it marks no transfers. */
    public MuleCheck(Keys keys, Edges edges, Facts facts, Supplier<Object> holdings, HeapAccount heap) {
        this(
                keys,
                edges,
                facts,
                holdings,
                Thresholds.BESIDE_LIVE,
                Optional.empty(),
                Turns.UNCOUNTED,
                heap,
                () -> Probe.ANY_MULE_FORMAT - 1,
                LongStream::empty);
    }

    /** {@code holdings} gives another object whenever the shards that this node holds have changed. Any thread may ask for the {@code format} in force, and for the keys of those shards' {@code largestAccounts}. */
    public MuleCheck(
            Keys keys,
            Edges edges,
            Facts facts,
            Supplier<Object> holdings,
            Thresholds limits,
            Optional<FilterFiles> files,
            Turns.Giver turns,
            HeapAccount heap,
            IntSupplier format,
            Supplier<LongStream> largestAccounts) {
        this.turns = turns;
        this.scanEdges = limits.scanEdges();
        this.keys = keys;
        this.edges = edges;
        this.facts = facts;
        this.filters = new Filters(keys, limits, files, heap, () -> format.getAsInt() >= Probe.ANY_MULE_FORMAT);
        this.loads = new LoadServer(keys, edges, facts, limits, holdings);
        this.prober = new Prober(keys, edges, filters, limits, holdings, heap);
        this.largeHubs = new LargeHubs(prober, filters, holdings, largestAccounts);
        heap.whenTaken(prober::giveWay);
    }

    @Override
    public void serve(Answers answers) {
        loads.serve(answers);
        answers.serve(Probe.class, Probe.Leads.class, (_, probe) -> prober.answer(probe));
        MuleSearch.serve(answers, keys, edges, facts);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        largeHubs.wake();
        MuleSearch.judge(keys, filters, turns, subject, reads, done);
    }

    @Override
    public @Nullable HeadStart headStart(Subject atBase, Reads reads) {
        largeHubs.wake();
        return MuleSearch.headStart(keys, filters, turns, scanEdges, atBase, reads);
    }

    @Override
    public void onSaved(List<Saved> events) {
        filters.onSaved(events);
    }

    @Override
    public void onNotice(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        filters.onNotice(through, events, background);
        loads.onNotice();
    }

    @Override
    public void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        prober.onAnnounced(through, events);
        largeHubs.onAnnounced(work -> background.accept(_ -> work.run()));
    }

    @Override
    public boolean isWarm() {
        return filters.isWarm() && largeHubs.wereRead();
    }

    @Override
    public long knownThrough() {
        return filters.flagsThrough();
    }

    @Override
    public boolean mayBeMule(long key) {
        return filters.table().mayBeMule(key);
    }

    /** For the exchange of filters between nodes. */
    public Filters filters() {
        return filters;
    }

    /** Whether the event is worth {@linkplain #prepare preparing}. */
    boolean bringsNeighbours(Event event) {
        return filters.bringsNeighbours(event);
    }

    /** Begins to read the neighbours that events are about to give to mules. It changes nothing but speed. */
    void prepare(List<Event> events) {
        filters.prepare(events);
    }

    boolean isPreparing() {
        return filters.isPreparing();
    }

    /** For the check of flows, from memory: false only if the payee's row adds no high-risk country to that of its IBAN. */
    public boolean rowMayBeHighRisk(Subject subject) {
        return filters.rowMayBeHighRisk(subject);
    }

    /** From memory, for the other checks. */
    public Optional<Boolean> isExempt(long key, long position) {
        return filters.hasFlags(position) ? filters.table().hasExempt(key, position) : Optional.empty();
    }

    /**
     * Stores what is in memory, on a thread that may wait for the disk. A start can use it only if it is no older than the
     * checkpoint, so this comes between noting a checkpoint's position and writing it.
     */
    public void save() {
        filters.save();
        lookForHubs();
    }

    /** The largest accounts may have changed. A fetched shard's are read before its first checkpoint brings it questions. */
    public void lookForHubs() {
        largeHubs.lookAgain();
    }

    /** And the edges of hubs, which the heap's account counts as free. */
    public long hubBytes() {
        return prober.bytes();
    }
}
