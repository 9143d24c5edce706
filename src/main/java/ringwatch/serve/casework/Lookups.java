package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.BankNotes;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;

/** Finds what a name stands for, and what lies around it. Any thread may call. Every future completes, and normally. */
public final class Lookups {
    private final Readers readers;
    private final Inquiries inquiries;

    Lookups(Readers readers, Inquiries inquiries) {
        this.readers = readers;
        this.inquiries = inquiries;
    }

    public CompletableFuture<Read<AccountAlerts.Page>> alertsOfAccount(Name account) {
        return Read.after(
                around(new Surroundings.Thing(Surroundings.Kind.ACCOUNT, account), null),
                around -> inquiries.ofShards(
                        (moment, reads, done) -> readers.accountAlerts.find(reads, around, moment, Read.found(done))));
    }

    /** A file as it is read lists only the last of very many. */
    public CompletableFuture<Read<TransferFile>> withAllOutcomes(TransferFile file) {
        return file.outcomes().listsAll()
                ? CompletableFuture.completedFuture(new Read.Found<>(file))
                : inquiries.ofShards((_, reads, done) -> reads.ask(
                        readers.archive.keys.shard(file.transfer().id()),
                        new Archive.AllOutcomesOf(file.position()),
                        all -> done.accept(new Read.Found<>(file.with(all)))));
    }

    /** It asks only the log, and reads no shard. */
    public CompletableFuture<Read<List<Row>>> mayHaveEnded(List<Row> rows, Waits waits) {
        return inquiries.ofLedger(_ ->
                rows.stream().filter(row -> waits.mayHaveEnded(row.position())).toList());
    }

    /** The returns that wait for a second approval. Whoever takes them goes through the requests, and not the front loop. */
    public CompletableFuture<Read<Stream<PaymentOutcome>>> waitingReturns() {
        return inquiries.ofLedger(ledger -> ledger.approvals()
                .waitingAbove(0)
                .flatMap(request -> request.outcome().stream())
                .filter(outcome -> outcome.kind() == PaymentOutcome.Kind.RETURNED));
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
        return Read.after(
                inquiries.ofLedger(Ledger::grants),
                grants -> inquiries.ofShards((_, reads, done) -> readers.archive.askHistories(
                        reads, Action.Target.ACCOUNT, List.of(BankNotes.SUBJECT), former -> {
                            var present = grants.stream()
                                    .filter(grant -> grant.role() == Grant.Role.BANK)
                                    .map(Grant::name);
                            done.accept(new Read.Found<>(Stream.concat(present, FormerBanks.namesIn(former.getFirst()))
                                    .distinct()
                                    .toList()));
                        })));
    }

    /** The transfers from before an upgrade whose ids have this after a prefix that was no bank's then. */
    public CompletableFuture<Read<Listing<Name>>> strayIds(String rest) {
        return inquiries.ofShards((_, reads, done) -> readers.archive.askStrayIds(reads, rest, Read.found(done)));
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
}
