package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Reads;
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

    public Casework(Readers readers, Inquiries inquiries, Front front) {
        this.readers = readers;
        this.inquiries = inquiries;
        this.front = front;
        this.waits = new Waits(front.loop);
    }

    public Waits waits() {
        return waits;
    }

    public Oversight oversight() {
        return new Oversight(readers.archive.keys, inquiries);
    }

    public CompletableFuture<Read<Results.Page<OutcomeSink.Told>>> outcomes(long after, int limit) {
        return inquiries.ofShards(OutcomeFeed.page(readers.archive.keys, after, limit));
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
        return inquiries.ofShards(
                (moment, reads, done) -> readers.cases.list(reads, filter, start, moment.alerts(), limit, found(done)));
    }

    /** A transfer above {@code checkedThrough} counts as still being checked, even if its check has ended. */
    public CompletableFuture<Read<TimeoutQueue.Page>> timeouts(
            TimeoutQueue.Filter filter, long checkedThrough, int limit) {
        return afterChecks(checked -> (moment, reads, done) ->
                readers.timeouts.list(reads, filter, checked.atMost(checkedThrough), moment, limit, found(done)));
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

    /** The first of the transfers that a message's alias leads to. */
    public CompletableFuture<Read<List<Name>>> idsOfBulk(Name alias, int limit) {
        return inquiries.ofShards(Bulks.idsOf(readers.archive, alias, limit));
    }

    /** Those that lead to a transfer from before format 4. A restore by 0.2.0 wrongly gave them to later ones too. */
    public CompletableFuture<Read<List<Name>>> aliasesInUse(List<Name> aliases) {
        return inquiries.<Long, List<Name>>ofShards(
                ledger -> ledger.savedBefore(4),
                oldThrough -> (_, reads, done) -> readers.archive.askAliases(
                        reads,
                        aliases,
                        oldThrough,
                        ids -> done.accept(new Read.Found<>(aliases.stream()
                                .filter(alias ->
                                        !ids.getOrDefault(alias, List.of()).isEmpty())
                                .toList()))));
    }

    /** Of those of the transfers that exist. If very many cases cite them, the later ones are left {@link Standing#unread}. */
    public CompletableFuture<Read<List<Standing>>> standings(List<Name> ids) {
        return afterChecks(checked -> (moment, reads, done) -> readers.archive.askTransfers(reads, ids, files -> {
            // A timeout's row reaches its shard only with its notice, but its bank has been told already.
            if (moment.rowsAwaitNotice() && files.stream().anyMatch(TransferFile::lacksRow)) {
                done.accept(new Read.Unavailable<>("Newer rows wait for every shard to catch up"));
            } else {
                readers.standings.readFirst(reads, files, checked, moment, found(done));
            }
        }));
    }

    public CompletableFuture<Read<List<Premises.Premise>>> premisesOf(List<TransferFile> files) {
        return inquiries.ofShards((_, reads, done) -> Premises.read(readers.archive, reads, files, found(done)));
    }

    /** A part for each cursor, which must stand still meanwhile. */
    CompletableFuture<Read<List<DueTransfers.Part>>> due(List<Expiry.Cursor> cursors, DueTransfers.Wanted wanted) {
        return inquiries.ofShards((_, reads, done) -> reads.<Expiry.Cursor, DueTransfers.Part>askAll(
                cursors,
                cursor -> cursor.shard,
                cursor -> new DueTransfers.Scan(cursor.source, cursor.after, wanted),
                found(done)));
    }

    CompletableFuture<Read<OwnResolutions.Found<DueTransfers.Due>>> standingsOfDue(List<DueTransfers.Due> due) {
        var ids = due.stream().map(DueTransfers.Due::id).distinct().toList();
        return after(standings(ids), standings -> {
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
                        reads.<Integer, Timeouts.Part>askAll(shards, shard -> shard, scan::apply, found(done)));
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

    /** The first release or rejection after a position, of one of a case's transfers, by someone other than the asker. */
    public CompletableFuture<Read<Listing<History.Entry>>> resolvedByColleague(
            String caseId, String asker, long after) {
        return inquiries.ofShards((moment, reads, done) ->
                readers.resolutions.byColleague(reads, caseId, asker, after, moment.lastPosition(), found(done)));
    }

    /** A page of the feed of decisions, with their transfers. */
    public CompletableFuture<Read<Results.Page<DecidedTransfers.Item>>> withTransfers(
            CompletableFuture<Read<Results.Page<Row>>> decisions) {
        return next(
                decisions,
                page -> (_, reads, done) -> DecidedTransfers.read(
                        readers.archive,
                        reads,
                        page.items(),
                        items -> done.accept(new Read.Found<>(new Results.Page<>(items, page.next(), page.missed())))));
    }

    public CompletableFuture<Read<AccountStanding>> accountStanding(Name account) {
        return inquiries.ofShards(
                Requests::of,
                asked -> (moment, reads, done) -> AccountStanding.read(
                        readers.archive,
                        reads,
                        List.of(account),
                        asked,
                        ReadMark.of(moment),
                        one -> done.accept(new Read.Found<>(one.getFirst()))));
    }

    /** For each of the rows that would lift an account's protection, that account's standing. */
    public CompletableFuture<Read<Map<Event.Flagged, AccountStanding>>> loosenedBy(List<Event.Flagged> rows) {
        return inquiries.ofShards(
                Requests::of,
                asked -> (moment, reads, done) -> AccountStanding.readLoosenedBy(
                        readers.archive, reads, rows, asked, ReadMark.of(moment), found(done)));
    }

    public CompletableFuture<Read<CaseStanding>> caseStanding(String id) {
        return inquiries.ofShards(
                Requests::of,
                asked -> (moment, reads, done) -> CaseStanding.read(
                        readers.archive, reads, id, asked, ReadMark.of(moment), found -> done.accept(Read.of(found))));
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
                readers.tracer.trace(reads, origin, new Tracer.Bounds(hops, withinMicros), moment, found(done)));
        // The ledger is asked last, since a cutoff may come while the edges are read.
        return after(
                traced,
                trace -> inquiries.ofLedger(
                        ledger -> origin.keptMinor() > 0 && Tracer.mayHaveForgotten(ledger, origin, trace, withinMicros)
                                ? trace.overForgottenEdges()
                                : trace));
    }

    /** The feed of alerts without the weak ones, and with the same cursors. */
    public CompletableFuture<Read<Results.Page<Alert>>> strongAlerts(long after, int limit) {
        return inquiries.ofShards(
                (moment, reads, done) -> readers.bankAlerts.strong(reads, after, limit, moment, done));
    }

    /** A page of the strong alerts on one bank's accounts. Its cursors are those of the feed of alerts. */
    public CompletableFuture<Read<Results.Page<BankAlerts.Item>>> alertsOfBank(String bank, long after, int limit) {
        var timeIsUp = inquiries.timeToWrapUp();
        return inquiries.ofShards(
                (moment, reads, done) -> readers.bankAlerts.page(reads, bank, after, limit, moment, timeIsUp, done));
    }

    /** A page of one bank's waiting transfers, or of all if its name is empty. Nodes know its question from format 6 on. */
    public CompletableFuture<Read<Results.Page<StoredTransfer>>> waiting(String bank, long after, int limit) {
        var timeIsUp = inquiries.timeToWrapUp();
        return inquiries.<Long, Results.Page<StoredTransfer>>ofShards(
                ledger -> ledger.savedBefore(6),
                oldThrough -> (moment, reads, done) -> readers.waiting.page(
                        reads, new Waiting.Query(bank, oldThrough, moment, timeIsUp), after, limit, done));
    }

    /** Tells whether it has counted all before its time was up. Each round is a query of its own, and counts on the query loop. */
    public CompletableFuture<Read<Boolean>> count(Census.Scope scope, long patienceNanos, Consumer<Census.Item> count) {
        long endNanos = front.loop.nowNanos() + patienceNanos;
        return after(
                inquiries.<Long, List<Census.Scan>>ofShards(
                        ledger -> ledger.savedBefore(6),
                        oldThrough -> (moment, reads, done) -> Census.ask(
                                reads, readers.census.firstRound(scope, oldThrough, moment), count, found(done))),
                round -> countOn(round, endNanos, count));
    }

    private CompletableFuture<Read<Boolean>> countOn(
            List<Census.Scan> round, long endNanos, Consumer<Census.Item> count) {
        return round.isEmpty() || front.loop.nowNanos() - endNanos > 0
                ? CompletableFuture.completedFuture(new Read.Found<>(round.isEmpty()))
                : after(
                        inquiries.<List<Census.Scan>>ofShards(
                                (_, reads, done) -> Census.ask(reads, round, count, found(done))),
                        next -> countOn(next, endNanos, count));
    }

    public CompletableFuture<Read<AccountBanks>> banksOf(List<Name> accounts) {
        return inquiries.ofShards((moment, reads, done) ->
                AccountBanks.read(readers.archive.keys, reads, accounts, moment.lastPosition(), found(done)));
    }

    public CompletableFuture<Read<BankFlags>> flagsOpenTo(String bank, List<Name> accounts) {
        return inquiries.ofShards(
                (moment, reads, done) -> BankFlags.read(keys(), reads, bank, accounts, moment, found(done)));
    }

    /** What a report of a transfer tells the banks at which its money rests. */
    public CompletableFuture<Read<List<Alert.Arrival>>> arrivalsOf(TransferFile reported) {
        return after(
                trace(reported, Trace.USUAL_HOPS, Trace.USUAL_WINDOW.toNanos() / 1000),
                trace -> after(
                        banksOf(trace.resting().stream()
                                .map(Trace.Rest::account)
                                .toList()),
                        banks -> CompletableFuture.completedFuture(
                                new Read.Found<>(BankAlerts.arrivalsOf(reported, trace, banks)))));
    }

    /** Strong and weak. */
    public CompletableFuture<Read<List<CaseFile.Exhibit>>> alertsOfTransfer(Name id) {
        return inquiries.ofShards((_, reads, done) -> readers.archive.askTransfers(reads, List.of(id), files -> {
            if (files.isEmpty()) {
                done.accept(new Read.Missing<>());
            } else {
                readers.archive.askAlerts(reads, files, alerts -> readers.exhibits.read(reads, alerts, found(done)));
            }
        }));
    }

    public CompletableFuture<Read<Listing<FirstWaiting>>> firstWaitingIn(List<String> cases) {
        return inquiries.ofShards(
                (moment, reads, done) -> FirstWaiting.read(readers, reads, cases, moment.alerts(), found(done)));
    }

    public CompletableFuture<Read<AccountAlerts.Page>> alertsOfAccount(Name account) {
        return after(
                around(new Surroundings.Thing(Surroundings.Kind.ACCOUNT, account), null),
                around -> inquiries.ofShards(
                        (moment, reads, done) -> readers.accountAlerts.find(reads, around, moment, found(done))));
    }

    public CompletableFuture<Read<List<History>>> histories(Action.Target target, List<Name> subjects) {
        return inquiries.ofShards(
                (_, reads, done) -> readers.archive.askHistories(reads, target, subjects, found(done)));
    }

    /** Of the transfers of one bank, or of all if its name is empty. */
    public CompletableFuture<Read<Results.Page<History.Entry>>> resolutions(String bank, long after, int limit) {
        return inquiries.ofShards((moment, reads, done) -> {
            if (after > moment.lastPosition()) {
                done.accept(new Read.Missing<>());
            } else {
                readers.resolutions.page(reads, bank, Math.max(0, after), moment.lastPosition(), limit, found(done));
            }
        });
    }

    /** The transfer {@code via} is listed even among a hub's. */
    public CompletableFuture<Read<Surroundings>> around(Surroundings.Thing centre, @Nullable Name via) {
        return inquiries.ofShards((moment, reads, done) -> readers.neighbours.around(
                centre,
                via,
                moment,
                reads,
                around -> done.accept(around.isEmpty() ? new Read.Missing<>() : new Read.Found<>(around))));
    }

    /** All banks whose transfers a search must try. In this order, one whose token is revoked in between is among the former ones. */
    public CompletableFuture<Read<List<String>>> banks() {
        return next(
                inquiries.ofLedger(Ledger::grants),
                grants -> (_, reads, done) -> readers.archive.askHistories(
                        reads, Action.Target.ACCOUNT, List.of(FormerBanks.SUBJECT), former -> {
                            var present = grants.stream()
                                    .filter(grant -> grant.role() == Grant.Role.BANK)
                                    .map(Grant::name);
                            done.accept(new Read.Found<>(Stream.concat(present, FormerBanks.namesIn(former.getFirst()))
                                    .distinct()
                                    .toList()));
                        }));
    }

    /** The transfers from before an upgrade whose ids have this after a prefix that was no bank's then. */
    public CompletableFuture<Read<Listing<Name>>> strayIds(String rest) {
        return inquiries.ofShards((_, reads, done) -> readers.archive.askStrayIds(reads, rest, found(done)));
    }

    /** Those of the candidates that exist, in the same order. */
    public CompletableFuture<Read<List<Surroundings.Thing>>> existing(List<Surroundings.Thing> candidates) {
        return existing(candidates, around -> !around.isEmpty());
    }

    /** The same, but a flag alone makes no account. */
    public CompletableFuture<Read<List<Surroundings.Thing>>> inUse(List<Surroundings.Thing> candidates) {
        return existing(candidates, Surroundings::isInUse);
    }

    private CompletableFuture<Read<List<Surroundings.Thing>>> existing(
            List<Surroundings.Thing> candidates, Predicate<Surroundings> counts) {
        return inquiries.ofShards((moment, reads, done) -> {
            var left = new ArrayList<>(candidates);
            int[] unanswered = {candidates.size()};
            candidates.forEach(thing -> exists(thing, counts, moment, reads, exists -> {
                if (!exists) {
                    left.remove(thing);
                }
                if (--unanswered[0] == 0) {
                    done.accept(new Read.Found<>(left));
                }
            }));
        });
    }

    private void exists(
            Surroundings.Thing thing,
            Predicate<Surroundings> counts,
            Inquiries.Moment moment,
            Reads reads,
            Consumer<Boolean> then) {
        switch (thing.kind()) {
            case TRANSFER ->
                readers.archive.askTransfers(reads, List.of(thing.name()), files -> then.accept(!files.isEmpty()));
            case CASE ->
                reads.ask(
                        readers.archive.keys.shard(thing.name()),
                        new CaseFile.PageOf(thing.name().toString(), 0, moment.alerts(), 1),
                        page -> then.accept(page.state().alerts() > 0));
            case ACCOUNT, CUSTOMER, IDENTIFIER ->
                readers.neighbours.around(thing, null, moment, reads, around -> then.accept(counts.test(around)));
        }
    }

    /** Asks the ledger first which checks have ended, so that the shards then have all that those found. */
    private <T> CompletableFuture<Read<T>> afterChecks(Function<Checked, Inquiries.OfShards<T>> query) {
        return after(inquiries.ofLedger(Checked::of), checked -> inquiries.ofShards(checked::withRequests, query));
    }

    private <A, T> CompletableFuture<Read<T>> next(
            CompletableFuture<Read<A>> first, Function<A, Inquiries.OfShards<T>> query) {
        return after(first, value -> inquiries.ofShards(query.apply(value)));
    }

    private static <A, T> CompletableFuture<Read<T>> after(
            CompletableFuture<Read<A>> first, Function<A, CompletableFuture<Read<T>>> second) {
        return first.thenCompose(read -> switch (read) {
            case Read.Found<A>(A value) -> second.apply(value);
            case Read.Missing<A> _ -> CompletableFuture.<Read<T>>completedFuture(new Read.Missing<>());
            case Read.Unavailable<A>(String cause) ->
                CompletableFuture.<Read<T>>completedFuture(new Read.Unavailable<>(cause));
        });
    }

    private static <T> Consumer<T> found(Consumer<Read<T>> done) {
        return value -> done.accept(new Read.Found<>(value));
    }
}
