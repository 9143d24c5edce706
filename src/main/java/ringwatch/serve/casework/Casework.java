package ringwatch.serve.casework;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** A node's answers to analysts. Any thread may call. Every future completes, and normally. */
public final class Casework {
    /** What a node knows without asking anyone, so it can be shown during an outage too. */
    public record Overview(List<Pulse.Second> seconds, List<Member> members, long owedChecks) {}

    /** They have at least all that was saved through a position. */
    public record Files(List<TransferFile> items, Map<Name, List<Name>> aliases, long readAt, long announcedThrough) {}

    /** The front loop, with the state that it owns. */
    public record Front(Loop loop, Ledger ledger, Pulse pulse, ExpiryPause expiryPause) {}

    private final Readers readers;
    private final Inquiries inquiries;
    private final Front front;
    private final Waits waits;
    private final BankWork byBank;

    public Casework(Readers readers, Inquiries inquiries, Front front) {
        this.readers = readers;
        this.inquiries = inquiries;
        this.front = front;
        this.waits = new Waits(front.loop);
        this.byBank = new BankWork(readers, inquiries, this);
    }

    public Waits waits() {
        return waits;
    }

    public CaseIndexes caseIndexes() {
        return readers.caseIndexes;
    }

    public Oversight oversight() {
        return new Oversight(readers.archive.keys, inquiries);
    }

    public BankWork byBank() {
        return byBank;
    }

    public Lookups lookups() {
        return new Lookups(readers, inquiries);
    }

    public CompletableFuture<Read<Results.Page<OutcomeSink.Told>>> outcomes(long after, int limit) {
        return OutcomeFeed.page(inquiries, readers.archive.keys, after, limit);
    }

    public CompletableFuture<Overview> overview(long nowMicros) {
        return CompletableFuture.supplyAsync(
                () -> new Overview(
                        front.pulse.before(nowMicros),
                        front.ledger.placement().members(),
                        front.ledger.owed().size()),
                front.loop);
    }

    public CompletableFuture<Read<Listing<CaseQueue.Row>>> queue(CaseQueue.Filter filter, Rank start, int limit) {
        return inquiries.ofShards((moment, reads, done) ->
                readers.cases.list(reads, filter, start, moment.alerts(), limit, Read.found(done)));
    }

    /** A transfer above {@code checkedThrough} counts as still being checked, even if its check has ended. */
    public CompletableFuture<Read<TimeoutQueue.Page>> timeouts(
            TimeoutQueue.Filter filter, long checkedThrough, int limit) {
        return afterChecks(checked -> (moment, reads, done) ->
                readers.timeouts.list(reads, filter, checked.atMost(checkedThrough), moment, limit, Read.found(done)));
    }

    /** The rules as far as this node has followed the log. Does not wait. */
    public Rules rules() {
        return front.ledger.policy().rules();
    }

    /** As far as this node has followed the log, which is past every read that has ended. */
    public boolean isForgotten(Alert alert) {
        return alert.number() <= front.ledger.policy().cutoff().alerts();
    }

    /** The format in force. */
    public int format() {
        return front.ledger.format();
    }

    /** False for the list that an upgrade made of all admins, once no node can go back. Any thread may ask. */
    public boolean submittersCount() {
        return format() < 7 || !front.ledger.hasFirstSubmitters();
    }

    public CompletableFuture<Read<Long>> checkedThrough() {
        return inquiries.ofLedger(Ledger::checkedThrough);
    }

    public CompletableFuture<Read<Boolean>> isExpiryPaused() {
        return inquiries.ofLedger(front.expiryPause::lasts);
    }

    Keys keys() {
        return readers.archive.keys;
    }

    ExpiryPause expiryPause() {
        return front.expiryPause;
    }

    /** Only the ledger may have a timeout's row yet, so one that is known already stands. */
    public CompletableFuture<Read<TransferFile>> fileOf(StoredTransfer stored) {
        return inquiries.ofShards((_, reads, done) -> readers.archive.askTransfers(
                reads,
                List.of(stored.payment().transfer().id()),
                files -> done.accept(Read.of(files.stream()
                        .filter(file -> file.position() == stored.position())
                        .map(file -> file.lacksRow() ? file.with(stored) : file)
                        .findFirst()))));
    }

    /** Of those of the transfers that exist. */
    public CompletableFuture<Read<Files>> files(List<Name> ids) {
        return inquiries.ofShards((moment, reads, done) -> readers.archive.askTransfers(
                reads,
                ids,
                items -> done.accept(new Read.Found<>(
                        new Files(items, Map.of(), moment.lastPosition(), moment.announcedThrough())))));
    }

    /** The same, and of those that have one of the names as their alias. */
    public CompletableFuture<Read<Files>> filesWithAliases(List<Name> ids) {
        return inquiries.ofShards((moment, reads, done) -> readers.archive.askAliases(
                reads,
                ids,
                moment.lastPosition(),
                aliases -> readers.archive.askTransfers(
                        reads,
                        Stream.concat(ids.stream(), aliases.values().stream().flatMap(List::stream))
                                .distinct()
                                .toList(),
                        items -> done.accept(new Read.Found<>(
                                new Files(items, aliases, moment.lastPosition(), moment.announcedThrough()))))));
    }

    /** Of those of the transfers that exist. If very many cases cite them, the later ones are left {@link Standing#unread}. */
    public CompletableFuture<Read<List<Standing>>> standings(List<Name> ids) {
        return standings(ids, Standings.Purpose.PERSON, Long.MAX_VALUE);
    }

    /** The same, each with the warnings of these cases too. A timeout above {@code checkedThrough} counts as still being checked. */
    public CompletableFuture<Read<List<Standing>>> standings(List<Name> ids, List<String> cases, long checkedThrough) {
        return standings(ids, new Standings.Purpose(cases, true), checkedThrough);
    }

    private CompletableFuture<Read<List<Standing>>> standings(
            List<Name> ids, Standings.Purpose purpose, long checkedThrough) {
        return afterChecks(checked -> (moment, reads, done) -> readers.archive.askTransfers(reads, ids, files -> {
            // A timeout's row reaches its shard only with its notice, but its bank has been told already.
            if (moment.rowsAwaitNotice() && files.stream().anyMatch(TransferFile::lacksRow)) {
                done.accept(new Read.Unavailable<>("Newer rows wait for every shard to catch up"));
            } else {
                readers.standings.readFirst(
                        reads, files, checked.atMost(checkedThrough), moment, purpose, Read.found(done));
            }
        }));
    }

    public CompletableFuture<Read<List<Premises.Premise>>> premisesOf(List<TransferFile> files) {
        return inquiries.ofShards((_, reads, done) -> Premises.read(readers.archive, reads, files, Read.found(done)));
    }

    /** A part for each cursor, which must stand still meanwhile. */
    CompletableFuture<Read<List<DueTransfers.Part>>> due(List<Expiry.Cursor> cursors, DueTransfers.Wanted wanted) {
        return inquiries.ofShards((_, reads, done) -> reads.<Expiry.Cursor, DueTransfers.Part>askAll(
                cursors,
                cursor -> cursor.shard,
                cursor -> new DueTransfers.Scan(cursor.source, cursor.after, wanted),
                Read.found(done)));
    }

    CompletableFuture<Read<OwnResolutions.Found<DueTransfers.Due>>> standingsOfDue(List<DueTransfers.Due> due) {
        var ids = due.stream().map(DueTransfers.Due::id).distinct().toList();
        return Read.after(standings(ids, Standings.Purpose.EXPIRY, Long.MAX_VALUE), standings -> {
            var unread = Set.copyOf(Standing.unread(ids, standings));
            var left = due.stream().filter(each -> unread.contains(each.id())).toList();
            return CompletableFuture.completedFuture(new Read.Found<>(new OwnResolutions.Found<>(standings, left)));
        });
    }

    /** A part for each shard. */
    CompletableFuture<Read<List<Timeouts.Part>>> timeoutsOf(
            List<Integer> shards, Function<Integer, Timeouts.Scan> scan) {
        return inquiries.asFarAsFollowed(
                Ledger::index,
                _ -> (_, reads, done) ->
                        reads.<Integer, Timeouts.Part>askAll(shards, shard -> shard, scan::apply, Read.found(done)));
    }

    /** Their checks must have ended. */
    CompletableFuture<Read<OwnResolutions.Found<Timeouts.Timeout>>> standingsOfLate(
            List<Timeouts.Timeout> timeouts, LatelyCited cited) {
        return inquiries.asFarAsFollowed(
                ledger -> Timeouts.Known.of(ledger, cited),
                known -> (moment, reads, done) -> readers.lateChecks.standings(
                        reads,
                        timeouts,
                        known,
                        moment,
                        standings -> done.accept(new Read.Found<>(new OwnResolutions.Found<>(standings, List.of())))));
    }

    /** A page of the feed of decisions, with their transfers. */
    public CompletableFuture<Read<Results.Page<DecidedTransfers.Item>>> withTransfers(
            CompletableFuture<Read<Results.Page<Row>>> decisions) {
        return Read.after(
                decisions,
                page -> inquiries.ofShards((_, reads, done) -> DecidedTransfers.read(
                        readers.archive,
                        reads,
                        page.items(),
                        items ->
                                done.accept(new Read.Found<>(new Results.Page<>(items, page.next(), page.missed()))))));
    }

    public CompletableFuture<Read<AccountStanding>> accountStanding(Name account) {
        return withWarnings(
                Requests::of,
                asked -> (moment, reads, done) -> AccountStanding.read(
                        readers,
                        reads,
                        List.of(account),
                        _ -> true,
                        asked,
                        moment,
                        one -> done.accept(new Read.Found<>(one.getFirst()))));
    }

    /** For each of the rows that would lift an account's protection, that account's standing. */
    public CompletableFuture<Read<Map<Event.Flagged, AccountStanding>>> loosenedBy(List<Event.Flagged> rows) {
        return withWarnings(
                Requests::of,
                asked -> (moment, reads, done) ->
                        AccountStanding.readLoosenedBy(readers, reads, rows, asked, moment, Read.found(done)));
    }

    /** It also says whether its alerts name the account. */
    public CompletableFuture<Read<CaseStanding>> caseStanding(String id, Optional<Name> account) {
        return withWarnings(
                ledger -> Map.entry(ledger.approvals().snapshot(), ledger.format()),
                asked -> (moment, reads, done) -> CaseStanding.read(
                        readers.warnings,
                        reads,
                        id,
                        account,
                        asked.getKey().get(),
                        asked.getValue(),
                        moment,
                        found -> done.accept(Read.of(found))));
    }

    public CompletableFuture<Read<CaseStanding>> caseStanding(String id) {
        return caseStanding(id, Optional.empty());
    }

    public CompletableFuture<Read<Optional<CaseStanding>>> caseStandingIfAny(String id) {
        return caseStanding(id).thenApply(read -> switch (read) {
            case Read.Found<CaseStanding>(var standing) -> new Read.Found<>(Optional.of(standing));
            case Read.Missing<CaseStanding> _ -> new Read.Found<>(Optional.empty());
            case Read.Unavailable<CaseStanding>(var cause) -> new Read.Unavailable<>(cause);
        });
    }

    public CompletableFuture<Read<CaseFile>> caseFile(String id, long after, int limit) {
        return inquiries.ofShards((moment, reads, done) -> CaseFile.read(
                readers.archive,
                readers.exhibits,
                reads,
                new CaseFile.PageOf(id, after, moment.alerts(), limit),
                moment.lastPosition(),
                file -> done.accept(Read.of(file))));
    }

    /** Where a transfer's money went. */
    public CompletableFuture<Read<Trace>> trace(TransferFile origin, int hops, long withinMicros) {
        CompletableFuture<Read<Trace>> traced = inquiries.ofShards((moment, reads, done) ->
                readers.tracer.trace(reads, origin, new Tracer.Bounds(hops, withinMicros), moment, Read.found(done)));
        // The ledger is asked last, since a cutoff may come while the edges are read.
        return Read.after(
                traced,
                trace -> inquiries.ofLedger(
                        ledger -> origin.keptMinor() > 0 && Tracer.mayHaveForgotten(ledger, origin, trace, withinMicros)
                                ? trace.overForgottenEdges()
                                : trace));
    }

    /** Strong and weak. */
    public CompletableFuture<Read<List<CaseFile.Exhibit>>> alertsOfTransfer(Name id) {
        return inquiries.ofShards((_, reads, done) -> readers.archive.askTransfers(reads, List.of(id), files -> {
            if (files.isEmpty()) {
                done.accept(new Read.Missing<>());
            } else {
                readers.archive.askAlerts(
                        reads, files, alerts -> readers.exhibits.read(reads, alerts, Read.found(done)));
            }
        }));
    }

    public CompletableFuture<Read<Listing<FirstWaiting>>> firstWaitingIn(List<String> cases) {
        return inquiries.ofShards(
                (moment, reads, done) -> FirstWaiting.read(readers, reads, cases, moment.alerts(), Read.found(done)));
    }

    public CompletableFuture<Read<List<History>>> histories(List<Precondition.Thing.Actions> subjects) {
        return inquiries.ofShards((_, reads, done) -> readers.archive.askHistories(reads, subjects, Read.found(done)));
    }

    /** Of the transfers of one bank, or of all if its name is empty. */
    public CompletableFuture<Read<Results.Page<History.Entry>>> resolutions(String bank, long after, int limit) {
        return inquiries.ofShards((moment, reads, done) -> {
            if (after > moment.lastPosition()) {
                done.accept(new Read.Missing<>());
            } else {
                readers.resolutions.page(
                        reads, bank, Math.max(0, after), moment.lastPosition(), limit, Read.found(done));
            }
        });
    }

    /** Asks the ledger first which checks have ended, so that the shards then have all that those found. */
    private <T> CompletableFuture<Read<T>> afterChecks(Function<Checked, Inquiries.OfShards<T>> query) {
        return Read.after(inquiries.ofLedger(Checked::of), checked -> withWarnings(checked::withRequests, query));
    }

    private <L, T> CompletableFuture<Read<T>> withWarnings(
            Function<Ledger, L> look, Function<L, Inquiries.OfShards<T>> query) {
        return readers.caseIndexes.untilIndexed(() -> inquiries.ofShards(look, query));
    }
}
