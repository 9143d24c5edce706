package ringwatch.pipeline.write;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Event;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Alerted;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Outcomes;
import ringwatch.cluster.ledger.ReferenceRows;
import ringwatch.cluster.ledger.Rows;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.ledger.Unannounced;
import ringwatch.cluster.reads.Copies;
import ringwatch.cluster.uplink.Uplink;
import ringwatch.pipeline.legacy.UnnamedResolutions;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.ChangeSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.pipeline.sink.RuleVersions;
import ringwatch.store.Aliases;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactStore;
import ringwatch.store.SelfPayers;
import ringwatch.store.Transfers;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Reports;

/**
 * Applies each entry's changes to this node's copies, and only then says that it holds them. A crash at any line is
 * safe: a restart goes back to the checkpoint, and writing a fact again changes nothing. Owned by the write loop.
 */
public final class GraphWriter {
    /** The node's stores. */
    public record Stores(Keys keys, EdgeStore edges, FactStore facts, Cutoffs cutoffs) {}

    /** Called on the write loop. */
    public interface Listener {
        void onHeld(Uplink.Held report);

        /** Comes before the notice's questions can be answered here. */
        void onAnnounced(long index, long through, List<Saved> events);

        /** Comes before the entry that gave or took a shard is known to be written, and when a shard has become whole. */
        void onHoldingsChanged();

        /** An action has opened, closed or reopened a case. Comes after it is stored, and before its entry is known to be written. */
        default void onCaseChanged(String caseId) {}
    }

    private final int self;
    private final Keys keys;
    private final EdgeStore edges;
    private final FactStore facts;
    private final Cutoffs cutoffs;
    private final Copies copies;
    private final Listener listener;
    private final Rebuilder rebuilder;
    private final Holdings holdings;
    private final IdRulings rulings;
    private final AlertSink alerts;
    private final RuleVersions ruleVersions = new RuleVersions();
    private final Unannounced unannounced = new Unannounced();
    private final List<FactStore.Fact> batch = new ArrayList<>();
    private final List<String> changedCases = new ArrayList<>();
    private final SavedEvents.Sieve ownRows = new OwnRows();
    private long heldThrough;
    private long announcedThrough;
    private boolean open;
    private volatile boolean caughtUp;

    /** A writer without loops must never be given a shard that it lacks. */
    public GraphWriter(int self, Stores stores, Copies copies, Rebuilder.@Nullable Loops loops, Listener listener) {
        this.self = self;
        this.keys = stores.keys;
        this.edges = stores.edges;
        this.facts = stores.facts;
        this.cutoffs = stores.cutoffs;
        this.copies = copies;
        this.listener = listener;
        this.rebuilder = new Rebuilder(stores, loops, this::onRebuilt, this::onLatePage);
        this.holdings = new Holdings(edges, facts, rebuilder);
        this.rulings = new IdRulings(facts);
        this.alerts = new AlertSink(facts);
    }

    /** The stores hold the given shards whole, through the ledger's announced position. */
    public void begin(LedgerState state, BitSet whole) {
        begin(state, whole, SavedEvents.unannouncedIn(state));
    }

    /** The same, with portions in the place of the ledger's handles. */
    public void begin(LedgerState state, BitSet whole, SavedEvents unannouncedEvents) {
        holdings.begin(whole, state.index() > 0, keys.shards());
        announcedThrough = state.announcedThrough();
        heldThrough = announcedThrough;
        cutoffs.add(state.announcedCutoff());
        if (state.announcedCutoff().records() > 0 && FormatHistory.isBeforeFormat3(state)) {
            holdings.whole().stream()
                    .forEach(shard -> facts.write(
                            UnnamedResolutions.factsOf(keys, facts, shard, announcedThrough, state.announcedCutoff())));
        }
        edges.announce(announcedThrough, new long[0]);
        save(unannouncedEvents);
        holdings.assign(state.placement().shardsOf(self), heldThrough, this::publish);
        listener.onAnnounced(state.index(), announcedThrough, List.of());
        finish(state.index());
    }

    /**
     * This start has caught up with the log. Until now it has neither answered nor reported, because it may have been
     * replaying onto a shard that it went on to drop before the crash.
     */
    public void open() {
        open = true;
        publish();
        report();
    }

    public void write(long index, List<Change> changes) {
        long before = heldThrough;
        for (var change : changes) {
            switch (change) {
                case Change.Accepted accepted -> save(accepted.events());
                case Change.Signed signed -> ChangeSink.addFacts(keys, signed, holdings::holds, batch);
                case Change.Announced notice -> announce(index, notice);
                case Rows rows -> record(rows);
                case Alerted alerted -> record(alerted);
                case Change.Reported(var alert, int format) -> record(alert, format);
                case Change.Opened(long position, long alert) -> addIfHeld(OpenedCases.traceOf(keys, position, alert));
                case Change.Placed(var placement, long lastPosition) -> {
                    writeFacts();
                    holdings.assign(placement.shardsOf(self), lastPosition, this::publish);
                }
                case Change.Trimmed _, Change.OutOfTurn _, Change.Lapsed _ -> {}
            }
        }
        finish(index);
        if (heldThrough > before) {
            report();
        }
    }

    /** Portions may be lost through this position, and each that is would begin a shard's fetch anew. */
    public void fetchNothingBefore(long position) {
        rebuilder.waitFor(position);
    }

    /** From any thread: since this start, it has once been up to date with all its shards whole. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    int self() {
        return self;
    }

    Holdings holdings() {
        return holdings;
    }

    private void save(SavedEvents events) {
        if (!events.isEmpty()) {
            long first = events.firstPosition();
            Invariant.check(first == heldThrough + 1, "no gap in the log", first);
            heldThrough += events.size();
            unannounced.add(events);
            events.siftAliased(saved -> {
                Aliases.factOf(keys, saved).ifPresent(this::addIfHeld);
                Aliases.factOfUetr(keys, saved).ifPresent(this::addIfHeld);
                Aliases.factsOfOrigin(keys, saved).forEach(this::addIfHeld);
            });
            if (events.lacksPortion()) {
                // Their transfers come with the shards, but a cutoff among them does not.
                holdings.forfeit(heldThrough, this::publish);
                SavedEvents.sift(events, keys, (_, _, _) -> false, this::saveUnlessTransfer);
            } else if (events.isHistory()) {
                events.forEachLeg(
                        keys,
                        (_, payer, payee) -> holds(payer) || holds(payee),
                        Writes.legsThrough(
                                keys, SavedEvents.lacksLegs(events) ? edges::pile : edges::add, holdings::holds));
                var own = new ArrayList<Saved>();
                SavedEvents.sift(events, keys, (id, _, _) -> holdings.isWhole(keys.shard(id)), own::add);
                rulings.ruleAll(own, keys, cutoffs, batch);
            } else {
                SavedEvents.sift(events, keys, ownRows, this::save);
            }
            if (events.isBulk()) {
                // While they are still in the processor's cache.
                writeFacts();
            }
        }
    }

    private boolean holds(long key) {
        return holdings.holds(keys.shard(key));
    }

    private void addIfHeld(FactStore.Fact fact) {
        if (holdings.holds(fact.shard())) {
            batch.add(fact);
        }
    }

    private void saveUnlessTransfer(Saved saved) {
        if (!(saved.event() instanceof Event.Payment)) {
            save(saved);
        }
    }

    private void save(Saved saved) {
        if (saved.event() instanceof Event.Payment payment) {
            // Whether it is void is known only on its id's shard, so its edges go in now and the notice annuls them.
            Writes.addEdges(keys, edges, saved.position(), payment.transfer(), holdings::holds);
            rule(saved, holdings::isWhole);
        } else if (saved.event() instanceof Event.Forgot(var cutoff)) {
            cutoffs.add(cutoff);
        } else if (saved.event() instanceof Event.Acted(var action)) {
            save(saved.position(), action);
        } else if (saved.event() instanceof Event.OutcomeTold(var outcome)) {
            OutcomeSink.factsOf(keys, saved.position(), outcome).forEach(this::addIfHeld);
            Aliases.factOfReturn(keys, saved.position(), outcome).ifPresent(this::addIfHeld);
        } else {
            ReferenceData.addFacts(keys, saved, holdings::holds, batch);
        }
    }

    private void save(long position, Action action) {
        int shard = keys.shard(action.subject());
        if (holdings.holds(shard)) {
            batch.addAll(Indexes.factsOf(keys, position, action.asKept()));
            if (action.verb().closesCase() || action.verb() == Action.Verb.REOPEN) {
                changedCases.add(action.subject().toString());
            }
        }
        Reports.factsOf(keys, position, action).forEach(this::addIfHeld);
        var opened = action.opened();
        if (opened != null && opened.evidence().weak() && holdings.holds(OpenedCases.shardOf(keys, opened))) {
            batch.addAll(OpenedCases.factsOf(keys, position, opened));
            changedCases.add(OpenedCases.idOf(opened));
        }
        var cutoff = cutoffs.at(position);
        if (holdings.isWhole(shard) && UnnamedResolutions.needsFact(action, cutoff)) {
            writeFacts();
            UnnamedResolutions.factOf(facts, shard, action.subject(), position, cutoff)
                    .ifPresent(batch::add);
        }
    }

    private void rule(Saved saved, IntPredicate onShard) {
        if (saved.event() instanceof Event.Payment payment) {
            int shard = keys.shard(payment.transfer().id());
            if (onShard.test(shard)) {
                batch.addAll(rulings.rule(shard, saved.position(), payment, cutoffs.at(saved.position())));
            }
        }
    }

    private void announce(long index, Change.Announced notice) {
        announcedThrough = notice.through();
        edges.announce(announcedThrough, notice.voids());
        rulings.onAnnounced(announcedThrough);
        // Unlike the notice's, these have this node's portions.
        var events = unannounced.takeThrough(announcedThrough, notice.voids());
        SavedEvents.siftTransfers(
                events,
                keys,
                (_, payer, payee) -> payer == payee,
                saved -> SelfPayers.factOf(keys, saved).ifPresent(this::addIfHeld));
        if (!holdings.isAllWhole()) {
            SavedEvents.siftTransfers(events, keys, (id, _, _) -> holds(id), this::takeRulingFromNotice);
        }
        cutoffs.onAnnounced(announcedThrough);
        listener.onAnnounced(index, announcedThrough, events);
    }

    /** A copy that is being rebuilt lacks the earlier ids, and so cannot rule for itself. */
    private void takeRulingFromNotice(Saved saved) {
        if (saved.event() instanceof Event.Payment payment) {
            int shard = keys.shard(payment.transfer().id());
            if (holdings.holds(shard) && !holdings.isWhole(shard)) {
                batch.addAll(Transfers.factsOf(shard, saved.position(), payment, cutoffs.at(saved.position())));
            }
        }
    }

    private void record(Rows rows) {
        for (int i = 0; i < rows.size(); i++) {
            int shard = keys.shard(rows.idKey(i, keys));
            if (holdings.holds(shard)) {
                var decided = rows.get(i);
                batch.addAll(RowSink.factsOf(shard, decided));
                if (decided.row().decision() != Decision.APPROVE) {
                    batch.addAll(Indexes.ofStop(shard, decided, rows.format()));
                }
            }
        }
    }

    private void record(Alerted alerted) {
        ruleVersions.factOf(alerted.rules()).ifPresent(this::addIfHeld);
        int caseShard = alerted.caseShard();
        if (alerted.isWeak()) {
            int idShard = keys.shard(alerted.idKey(keys));
            if (holdings.holds(idShard)) {
                var alert = alerted.alert();
                batch.addAll(AlertSink.factsOfWeak(idShard, alert));
                mention(idShard, alert, alerted.format());
            }
        } else if (caseShard == Outcomes.ANY_SHARD || holdings.holds(caseShard) || holds(alerted.idKey(keys))) {
            record(alerted.alert(), alerted.format());
        }
    }

    private void mention(int shard, Alert alert, int format) {
        if (format >= Mentions.FORMAT) {
            batch.addAll(Mentions.factsOf(keys, shard, alert));
        }
    }

    private void record(Alert alert, int format) {
        var caseId = alert.caseId();
        int shard = AlertSink.shardOf(keys, caseId);
        if (holdings.holds(shard)) {
            batch.addAll(alerts.factsOf(shard, caseId, alert));
            batch.addAll(Citations.factsOf(keys, shard, caseId, alert));
            batch.add(Indexes.byValue(shard, caseId, alert));
            mention(shard, alert, format);
        }
        int idShard = keys.shard(alert.transfer());
        if (holdings.holds(idShard)) {
            batch.add(Indexes.byTransfer(idShard, caseId, alert));
        }
    }

    private void finish(long index) {
        writeFacts();
        changedCases.forEach(listener::onCaseChanged);
        changedCases.clear();
        copies.setWrittenIndex(index);
        rebuilder.onWritten(index, announcedThrough);
    }

    private void writeFacts() {
        if (!batch.isEmpty()) {
            facts.write(batch);
            batch.clear();
        }
        rulings.onWritten();
    }

    private void onLatePage(int shard) {
        holdings.dropUnlessHeld(shard);
    }

    private void onRebuilt(int shard) {
        SavedEvents.siftTransfers(
                unannounced.all(),
                keys,
                (id, _, _) -> keys.shard(id) == shard,
                saved -> rule(saved, other -> other == shard));
        writeFacts();
        holdings.onRebuilt(shard);
        publish();
        report();
    }

    private void publish() {
        listener.onHoldingsChanged();
        if (open) {
            copies.setWhole(holdings.whole());
            caughtUp = caughtUp || holdings.isAllWhole();
        }
    }

    /** The only place that reports progress, so no notice can run ahead of the graph. */
    private void report() {
        if (open && !holdings.whole().isEmpty()) {
            listener.onHeld(
                    new Uplink.Held(holdings.whole().toLongArray(), announcedThrough, heldThrough, rulings.voids()));
        }
    }

    private final class OwnRows implements SavedEvents.Sieve {
        @Override
        public boolean mayMatter(long id, long payer, long payee) {
            return holds(id) || holds(payer) || holds(payee);
        }

        @Override
        public IntPredicate among(ReferenceRows rows) {
            return rows.naming(keys, GraphWriter.this::holds);
        }
    }
}
