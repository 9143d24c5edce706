package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.sink.UnnamedResolutions;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.StrayIds;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.reference.FlagState;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** Reads single things from this node's shards, and answers the questions that ask for one. Any thread may call. */
final class Archive {
    /** The hub's own messages can all have a transaction with the same number. */
    private static final int STRAY_IDS_OF_A_SHARD = 16;

    @WireId(702)
    record HistoryOf(Action.Target target, Name subject) implements Question.Query<History> {}

    @WireId(703)
    record TransferNamed(Name id) implements Question.Query<MaybeTransfer> {}

    record MaybeTransfer(@Nullable TransferFile file) {}

    @WireId(730)
    record StrayIdsEndingIn(String rest) implements Question.Query<SomeIds> {}

    record SomeIds(List<Name> ids, boolean complete) {}

    @WireId(704)
    record TransferAt(long position) implements Question.Query<TransferFile> {}

    @WireId(711)
    record MuleFlagOf(Name account, long position) implements Question.Query<MuleFlag> {}

    record MuleFlag(FlagState state, long lastClearing) {}

    /** The later of an account's two flags. */
    @WireId(717)
    record LastFlagOf(Name account, long position) implements Question.Query<FlagState> {}

    final Keys keys;
    final Facts facts;
    final ReferenceData reference;

    Archive(Keys keys, Facts facts) {
        this.keys = keys;
        this.facts = facts;
        this.reference = new ReferenceData(keys, facts);
    }

    void serve(Answers answers) {
        answers.serve(HistoryOf.class, History.class, (_, ask) -> history(ask.target, ask.subject));
        answers.serve(
                MuleFlagOf.class,
                MuleFlag.class,
                (_, ask) -> new MuleFlag(
                        reference.account(ask.account, Span.at(ask.position)).mule(),
                        reference.lastClearing(ask.account, ask.position)));
        answers.serve(LastFlagOf.class, FlagState.class, (_, ask) -> {
            var account = reference.account(ask.account, Span.at(ask.position));
            return account.mule().orNewer(account.exempt());
        });
        answers.serve(TransferAt.class, TransferFile.class, (shard, ask) -> transfer(shard, ask.position));
        answers.serve(StrayIdsEndingIn.class, SomeIds.class, (shard, ask) -> {
            var ids = StrayIds.endingIn(facts, shard, ask.rest, STRAY_IDS_OF_A_SHARD + 1);
            return new SomeIds(ids.stream().limit(STRAY_IDS_OF_A_SHARD).toList(), ids.size() <= STRAY_IDS_OF_A_SHARD);
        });
        answers.serve(TransferNamed.class, MaybeTransfer.class, (shard, ask) -> {
            var position = Transfers.positionOf(facts, shard, ask.id);
            return new MaybeTransfer(position.isEmpty() ? null : transfer(shard, position.getAsLong()));
        });
    }

    /** Gives the files of those transfers that exist. */
    void askTransfers(Reads reads, List<Name> ids, Consumer<List<TransferFile>> then) {
        reads.<Name, MaybeTransfer>askAll(
                ids,
                keys::shard,
                TransferNamed::new,
                found -> then.accept(found.stream()
                        .map(MaybeTransfer::file)
                        .filter(Objects::nonNull)
                        .toList()));
    }

    /** The {@link StrayIds} that have this after their prefix. */
    void askStrayIds(Reads reads, String rest, Consumer<Listing<Name>> then) {
        reads.askEveryShard(
                keys.shards(),
                new StrayIdsEndingIn(rest),
                found -> then.accept(new Listing<>(
                        found.stream()
                                .flatMap(some -> some.ids.stream())
                                .sorted()
                                .toList(),
                        found.stream().allMatch(SomeIds::complete))));
    }

    void askHistories(Reads reads, Action.Target target, List<Name> subjects, Consumer<List<History>> then) {
        reads.askAll(subjects, keys::shard, subject -> new HistoryOf(target, subject), then);
    }

    /** A transfer's id stands for the transfer that has it now, or if that is forgotten, for the one last resolved. */
    History history(Action.Target target, Name subject) {
        if (target != Action.Target.TRANSFER) {
            return fold(target, subject, 0, _ -> true);
        }
        return historyOfTransfer(
                subject,
                Transfers.positionOf(facts, keys.shard(subject), subject).orElseGet(() -> lastResolved(subject)));
    }

    /**
     * The release or rejection at a position, if it was its transfer's first. One whose transfer is not recorded is taken
     * to be for the one that has the id now, unless that came later. Then it is for the first that had the id.
     */
    Optional<History.Entry> resolutionAt(Name id, long position) {
        long transfer = action(Action.Target.TRANSFER, id, position).transferPosition();
        if (transfer == 0) {
            transfer = UnnamedResolutions.transferOf(facts, keys.shard(id), position);
        }
        if (transfer == 0) {
            long present = Transfers.positionOf(facts, keys.shard(id), id).orElse(0);
            transfer = present < position ? present : 0;
        }
        return historyOfTransfer(id, transfer).resolution().filter(entry -> entry.position() == position);
    }

    Action action(Action.Target target, Name subject, long position) {
        var key = FactKey.of(Indexes.actionsPrefix(keys, target, subject), position);
        return Indexes.ACTION.decode(Objects.requireNonNull(facts.get(keys.shard(subject), Table.ACTIONS, key)));
    }

    /** What was done to a forgotten transfer does not pass to the next with its id. */
    private History historyOfTransfer(Name id, long position) {
        return fold(
                Action.Target.TRANSFER,
                id,
                position,
                action -> action.transferPosition() == 0 || action.transferPosition() == position);
    }

    private long lastResolved(Name id) {
        return fold(Action.Target.TRANSFER, id, 0, _ -> true).entries().stream()
                .map(History.Entry::action)
                .filter(action -> action.verb().resolvesTransfer())
                .reduce((_, later) -> later)
                .map(Action::transferPosition)
                .orElse(0L);
    }

    private History fold(Action.Target target, Name subject, long after, Predicate<Action> belongs) {
        History[] history = {History.EMPTY};
        var prefix = Indexes.actionsPrefix(keys, target, subject);
        facts.scanNumbers(keys.shard(subject), Table.ACTIONS, prefix, after, Long.MAX_VALUE, (key, value) -> {
            var action = Indexes.ACTION.decode(value);
            if (belongs.test(action)) {
                history[0] = history[0].with(FactKey.number(key), action);
            }
            return true;
        });
        return history[0];
    }

    TransferFile transfer(int shard, long position) {
        var payment = Transfers.at(facts, shard, position);
        var number = facts.get(shard, Table.ROWS, FactKey.of(position));
        var row = number == null ? null : facts.get(shard, Table.ROW_FEED, number);
        return new TransferFile(
                new StoredTransfer(position, payment, row == null ? null : RowSink.rowIn(row)),
                findings(shard, position),
                historyOfTransfer(payment.transfer().id(), position));
    }

    /** The alerts of the transfer at a position. */
    List<Indexes.Finding> findings(int shard, long position) {
        var findings = new ArrayList<Indexes.Finding>();
        facts.scan(
                shard,
                Table.TRANSFER_ALERTS,
                FactKey.of(position),
                FactKey.NONE,
                (_, value) -> findings.add(Indexes.Finding.CODEC.decode(value)));
        return findings;
    }

    Alert alert(int shard, long number) {
        return AlertSink.alertIn(Objects.requireNonNull(facts.get(shard, Table.ALERTS, FactKey.of(number))));
    }

    /** A shard's alerts with numbers above one and through another, for as long as the visitor returns true. */
    void alerts(int shard, long after, long through, Predicate<Alert> visitor) {
        facts.scanNumbers(
                shard,
                Table.ALERTS,
                FactKey.NONE,
                after,
                through,
                (_, value) -> visitor.test(AlertSink.alertIn(value)));
    }

    /** As {@link #alertNumbers}, with those that are forgotten but still stored, since the transfers that they cite may be kept. */
    List<Long> storedAlertNumbers(int shard, String caseId, long after, long through, int limit) {
        return alertNumbers(facts.stored(), shard, caseId, after, through, limit);
    }

    /** The first numbers of a case's alerts above one and through another. */
    List<Long> alertNumbers(int shard, String caseId, long after, long through, int limit) {
        return alertNumbers(facts, shard, caseId, after, through, limit);
    }

    private static List<Long> alertNumbers(Facts facts, int shard, String caseId, long after, long through, int limit) {
        var numbers = new ArrayList<Long>();
        facts.scanNumbers(
                shard,
                Table.CASE_ALERTS,
                AlertSink.prefix(caseId),
                after,
                through,
                (key, _) -> numbers.add(FactKey.number(key)) && numbers.size() < limit);
        return numbers;
    }
}
