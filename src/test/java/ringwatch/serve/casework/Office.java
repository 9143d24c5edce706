package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.ledger.Change;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.retention.Kept;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.write.Writes;
import ringwatch.serve.query.AccountLookup;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.FactStore;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Transfers;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Reports;

/** All shards in one store, filled as the writer fills them and read through the codecs. */
final class Office {
    static final List<Reason> ALL = List.of(Reason.RING, Reason.MULE, Reason.NEAR_MULE, Reason.HIGH_RISK_FLOW);

    final Keys keys;
    final Readers readers;
    final OneProcessReads reads;
    final Cutoffs cutoffs = new Cutoffs();
    Cutoff announcedCutoff = Cutoff.NONE;
    final List<Approvals.Entry> requests = new ArrayList<>();
    int format = Formats.NEWEST;
    long position;
    long alerts;
    long nowMicros = 1;

    final FactStore facts;
    private final AlertSink sink;
    private final RunEdgeStore edges;
    private long rows;

    Office(long seed, int shards, FactStore facts) {
        this.keys = new Keys(seed, shards);
        this.facts = facts;
        this.sink = new AlertSink(facts);
        edges = RunEdgeStore.open(new MemoryDisk(), keys, new byte[0]);
        readers = new Readers(keys, edges, new Kept(facts, cutoffs), () -> keys);
        var node = new OneProcessReads.Node();
        readers.serve(node);
        readers.caseIndexes.beginAfter(0);
        new AccountLookup(keys, edges, facts).serve(node);
        reads = new OneProcessReads(List.of(node), new SplittableRandom(seed));
    }

    /** A transfer that timed out. */
    Name timeout(String id) {
        return timeout(id, "B");
    }

    Name timeout(String id, String payee) {
        return timeout(id, "A", payee);
    }

    Name timeout(String id, String payer, String payee) {
        return timeout(id, payer, payee, 1);
    }

    Name timeout(String id, String payer, String payee, long timeMicros) {
        return decided(id, payer, payee, timeMicros, List.of(Reason.TIMEOUT));
    }

    /** With an alert for each reason but a timeout. */
    Name decided(String id, Reason... reasons) {
        var transfer = decided(id, "A", "B", 1, List.of(reasons));
        Stream.of(reasons).filter(reason -> reason != Reason.TIMEOUT).forEach(reason -> alert(transfer, reason, id, 1));
        return transfer;
    }

    private Name decided(String id, String payer, String payee, long timeMicros, List<Reason> reasons) {
        var transfer = new Transfer(Name.of(id), Name.of(payer), Name.of(payee), 1, timeMicros, false, null);
        int shard = keys.shard(transfer.id());
        var decided = new Change.Decided(++rows, new Row(transfer.id(), ++position, reasons, nowMicros, 0));
        facts.write(Transfers.factsOf(shard, position, new Event.Live(transfer)));
        facts.write(RowSink.factsOf(shard, decided));
        if (!reasons.isEmpty()) {
            facts.write(Indexes.ofStop(shard, decided, format));
        }
        return transfer.id();
    }

    /** An alert on the last transfer, in the case that the account leads to. */
    Alert alert(Name transfer, Reason kind, String account, long amountMinor) {
        var alert = next(transfer, kind, account, amountMinor);
        facts.write(factsOf(alert, true));
        return alert;
    }

    /** An alert on a new transfer that closes a ring of these legs. Gives the case. */
    Name ring(String account, Name... legs) {
        var alert = closeRing(account, false, legs);
        facts.write(factsOf(alert, true));
        return Name.of(alert.caseId());
    }

    /** The alert of a ring whose legs were all saved earlier. */
    void lateRing(Name leg, Name closing) {
        long at = standing(closing, position).file().position();
        var evidence = new Evidence(Reason.RING, List.of(leg, closing), List.of(Name.of("A")), List.of(), at);
        facts.write(factsOf(new Alert(++alerts, closing, at, 1, evidence, position, 1), true));
    }

    void alertOfFormat4(Name leg, String account) {
        var alert = closeRing(account, true, leg);
        edges.announce(position, new long[0]);
        facts.write(AlertSink.factsOfWeak(keys.shard(alert.transfer()), alert));
    }

    Alert weakRing(Name leg) {
        return weakRing(leg, "A");
    }

    Alert weakRing(Name leg, String account) {
        var alert = closeRing(account, true, leg);
        edges.announce(position, new long[0]);
        facts.write(AlertSink.factsOfWeak(keys.shard(alert.transfer()), alert));
        facts.write(Mentions.factsOf(keys, keys.shard(alert.transfer()), alert));
        return alert;
    }

    /** Gives the case. */
    Name open(Alert weak) {
        facts.write(Indexes.factsOf(
                keys, ++position, Action.opening(weak, "ana", 1, "why").asKept()));
        facts.write(OpenedCases.factsOf(keys, position, weak));
        readers.onCaseChanged(OpenedCases.idOf(weak));
        return Name.of(OpenedCases.idOf(weak));
    }

    private Alert closeRing(String account, boolean weak, Name... legs) {
        var closing = timeout("closing" + position);
        var cited = Stream.concat(Stream.of(legs), Stream.of(closing)).toList();
        var evidence = new Evidence(Reason.RING, cited, List.of(Name.of(account)), List.of(), position, weak);
        return new Alert(++alerts, closing, position, 1, evidence, position, 1);
    }

    Alert next(Name transfer, Reason kind, String account, long amountMinor) {
        var evidence = new Evidence(kind, List.of(), List.of(Name.of(account)), List.of(), 0);
        return new Alert(++alerts, transfer, position, amountMinor, evidence, position, nowMicros);
    }

    List<FactStore.Fact> factsOf(Alert alert, boolean indexed) {
        var id = alert.caseId();
        int shard = AlertSink.shardOf(keys, id);
        var batch = new ArrayList<>(sink.factsOf(shard, id, alert));
        if (indexed) {
            batch.addAll(Citations.factsOf(keys, shard, id, alert));
            batch.addAll(Mentions.factsOf(keys, shard, alert));
            batch.add(Indexes.byValue(shard, id, alert));
            batch.add(Indexes.byTransfer(keys.shard(alert.transfer()), id, alert));
        }
        return batch;
    }

    /** Only their edges. */
    void legs(String payer, String payee, int count) {
        for (int i = 0; i < count; i++) {
            var leg = new Transfer(Name.of("L" + ++position), Name.of(payer), Name.of(payee), 1, position, false, null);
            Writes.addEdges(keys, edges, position, leg, _ -> true);
        }
        edges.announce(position, new long[0]);
    }

    void flag(String account) {
        flag(account, Flag.MULE, false);
    }

    void flag(String account, Flag flag, boolean remove) {
        save(new Event.Flagged(Name.of(account), flag, remove));
    }

    void save(Event reference) {
        var batch = new ArrayList<FactStore.Fact>();
        var saved = new Saved(++position, reference);
        ReferenceData.addFacts(keys, saved, _ -> true, batch);
        facts.write(batch);
        readers.caseIndexes.onSaved(saved);
    }

    Standing standing(Name id, long checkedThrough) {
        return firstStandings(List.of(id), checkedThrough).getFirst();
    }

    List<Standing> firstStandings(List<Name> ids, long checkedThrough) {
        return await(done -> readers.archive.askTransfers(
                reads,
                ids,
                files -> readers.standings.readFirst(
                        reads, files, checked(checkedThrough), moment(), Standings.Purpose.PERSON, done)));
    }

    CaseStanding caseStanding(Name id) {
        return this.<Optional<CaseStanding>>await(done -> CaseStanding.read(
                        readers.warnings, reads, id.toString(), Optional.empty(), requests, format, moment(), done))
                .orElseThrow();
    }

    AccountStanding accountStanding(String account) {
        return this.<List<AccountStanding>>await(done -> AccountStanding.read(
                        readers,
                        reads,
                        List.of(Name.of(account)),
                        _ -> true,
                        Requests.of(requests, format),
                        moment(),
                        done))
                .getFirst();
    }

    /** As the log brings it to the writer and to the front loop. */
    long save(Action action) {
        facts.write(Indexes.factsOf(keys, ++position, action));
        facts.write(Reports.factsOf(keys, position, action));
        readers.caseIndexes.onSaved(new Saved(position, new Event.Acted(action)));
        if (action.target() == Action.Target.CASE) {
            readers.onCaseChanged(action.subject().toString());
        }
        return position;
    }

    List<Ground> objectionsTo(Name id, long checkedThrough) {
        return standing(id, checkedThrough).objections().stream()
                .map(Standing.Objection::ground)
                .toList();
    }

    /** By someone who has seen all that came before. */
    long act(Action.Target target, Name subject, Action.Verb verb) {
        return save(new Action(target, subject, verb, "ana", 1, "why", position, verb.closesCase() ? alerts : 0));
    }

    void reject(Name id) {
        var action = new Action(Action.Target.TRANSFER, id, Action.Verb.REJECT, "ana", 1, "why", 0, 0)
                .forTransferAt(standing(id, position).file().position());
        save(action);
    }

    /** The bank rejects it, or returns all of it. */
    void undo(Name id, PaymentOutcome.Kind how) {
        long at = standing(id, position).file().position();
        boolean isReturn = how == PaymentOutcome.Kind.RETURNED;
        var outcome =
                new PaymentOutcome(id, at, how, isReturn ? "R1" : "", isReturn ? 1 : 0, "", true, "north", 1, 0, 0, 0);
        facts.write(OutcomeSink.factsOf(keys, ++position, outcome));
    }

    ReadMark mark() {
        return new ReadMark(position, alerts);
    }

    Listing<CaseQueue.Row> queue(CaseQueue.View view, List<Reason> reasons, long minAmount, int limit) {
        return queue(new CaseQueue.Filter(view, reasons, minAmount, "ana", ""), Rank.FIRST, limit);
    }

    Listing<CaseQueue.Row> queue(CaseQueue.Filter filter, Rank start, int limit) {
        return await(done -> readers.cases.list(reads, filter, start, alerts, limit, done));
    }

    Listing<TimeoutQueue.Row> timeouts(List<TimeoutQueue.LateCheck> checks, long checkedThrough, int limit) {
        return await(done -> readers.timeouts.list(
                reads,
                new TimeoutQueue.Filter(checks, _ -> true),
                checked(checkedThrough),
                moment(),
                limit,
                page -> done.accept(page.rows())));
    }

    /** Each query's time is up from its start. */
    Read<Results.Page<StoredTransfer>> waiting(
            String bank, long oldThrough, long after, int limit, BooleanSupplier goesOn) {
        var query = new Waiting.Query(bank, oldThrough, moment(), () -> true);
        return Waiting.firstPage(
                        after,
                        goesOn,
                        from -> CompletableFuture.completedFuture(this.<Read<Waiting.Stretch>>await(
                                done -> readers.waiting.search(reads, query, from, limit, done))))
                .join();
    }

    List<Census.Item> census(Census.Scope scope, long oldThrough) {
        var items = new ArrayList<Census.Item>();
        for (var round = readers.census.firstRound(scope, oldThrough, moment()); !round.isEmpty(); ) {
            var asked = round;
            round = await(done -> Census.ask(reads, asked, items::add, done));
        }
        return items;
    }

    Inquiries.Moment moment() {
        return new Inquiries.Moment(position, position, rows, false, alerts, announcedCutoff);
    }

    private Checked checked(long through) {
        return new Checked(through, position -> position > through, Requests.of(requests, format));
    }

    <T> T await(Consumer<Consumer<T>> query) {
        return await(reads, query);
    }

    static <T> T await(OneProcessReads reads, Consumer<Consumer<T>> query) {
        var results = new ArrayList<T>();
        query.accept(results::add);
        while (results.isEmpty()) {
            assertThat(reads.runRound()).as("the query is under way").isTrue();
        }
        return results.getFirst();
    }
}
