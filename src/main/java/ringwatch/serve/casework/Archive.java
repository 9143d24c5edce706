package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.cluster.reads.WhileHeld;
import ringwatch.pipeline.legacy.UnnamedResolutions;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.store.Aliases;
import ringwatch.store.Erased;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.legacy.StrayIds;
import ringwatch.store.reference.FlagState;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** Reads single things from this node's shards, and answers the questions that ask for one. Any thread may call. */
final class Archive {
    /** The hub's own messages can all have a transaction with the same number. */
    private static final int STRAY_IDS_OF_A_SHARD = 16;

    /** Ninety years at 100,000 a second. A scan that ends here has a prefix long enough for the store's filters, and so opens no file in vain. */
    private static final long LAST_POSITION = (1L << 48) - 1;

    @WireId(702)
    record HistoryOf(Action.Target target, Name subject) implements Question.Query<History> {}

    @WireId(703)
    record TransferNamed(Name id) implements Question.Query<MaybeTransfer> {}

    record MaybeTransfer(@Nullable TransferFile file) {}

    @WireId(730)
    record StrayIdsEndingIn(String rest) implements Question.Query<SomeIds> {}

    @WireId(790)
    record AliasesOf(Name capitals, long position) implements Question.Query<SomeIds> {}

    record SomeIds(List<Name> ids, boolean complete) {}

    @WireId(704)
    record TransferAt(long position) implements Question.Query<TransferFile> {}

    @WireId(711)
    record FlagsOf(Name account, long position) implements Question.Query<Standing.Flags> {}

    /** On its case's shard. */
    @WireId(720)
    record AlertOf(String caseId, long number) implements Question.Query<Alert> {}

    /** The later of an account's two flags. */
    @WireId(717)
    record LastFlagOf(Name account, long position) implements Question.Query<FlagState> {}

    @WireId(748)
    record AllOutcomesOf(long position) implements Question.Query<OutcomeHistory> {}

    final Keys keys;
    final Facts facts;
    final ReferenceData reference;
    private final WhileHeld<FormerBanks> formerBanks;

    Archive(Keys keys, Facts facts, Supplier<Object> holdings) {
        this.formerBanks = new WhileHeld<>(holdings, () -> new FormerBanks(keys, facts));
        this.keys = keys;
        this.facts = facts;
        this.reference = new ReferenceData(keys, facts);
    }

    void serve(Answers answers) {
        answers.serve(HistoryOf.class, History.class, (_, ask) -> history(ask.target, ask.subject));
        answers.serve(FlagsOf.class, Standing.Flags.class, (_, ask) -> flags(ask.account, ask.position));
        answers.serve(AlertOf.class, Alert.class, (shard, ask) -> alert(shard, ask.caseId, ask.number));
        answers.serve(LastFlagOf.class, FlagState.class, (_, ask) -> {
            var account = reference.account(ask.account, Span.at(ask.position));
            return account.mule().orNewer(account.exempt());
        });
        answers.serve(TransferAt.class, TransferFile.class, (shard, ask) -> transfer(shard, ask.position));
        answers.serve(
                AllOutcomesOf.class,
                OutcomeHistory.class,
                (shard, ask) -> OutcomeHistory.read(facts, shard, ask.position, LAST_POSITION, Integer.MAX_VALUE));
        answers.serve(StrayIdsEndingIn.class, SomeIds.class, (shard, ask) -> {
            var ids = StrayIds.endingIn(facts, shard, ask.rest, STRAY_IDS_OF_A_SHARD + 1);
            return new SomeIds(ids.stream().limit(STRAY_IDS_OF_A_SHARD).toList(), ids.size() <= STRAY_IDS_OF_A_SHARD);
        });
        answers.serve(
                AliasesOf.class,
                SomeIds.class,
                (shard, ask) -> new SomeIds(Aliases.of(facts, shard, ask.capitals, ask.position), true));
        answers.serve(TransferNamed.class, MaybeTransfer.class, (shard, ask) -> {
            var position = Transfers.positionOf(facts, shard, ask.id);
            return new MaybeTransfer(position.isEmpty() ? null : transfer(shard, position.getAsLong()));
        });
    }

    /** Most accounts have never had a flag, which one scan shows. */
    private Standing.Flags flags(Name account, long position) {
        var state = reference.account(account, Span.at(position));
        boolean hadMuleFlag = state.mule().since() > 0;
        return new Standing.Flags(
                account,
                hadMuleFlag ? reference.lastMuleChange(account, position) : FlagState.NEVER_SET,
                state.exempt().since() > 0 ? reference.lastExemptionChange(account, position) : FlagState.NEVER_SET,
                hadMuleFlag ? reference.lastClearing(account, position) : 0);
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

    /** Gives the ids that each of the names leads to, if it is one of the {@link Aliases}. */
    void askAliases(Reads reads, List<Name> names, long position, Consumer<Map<Name, List<Name>>> then) {
        var aliases = names.stream().filter(Aliases::couldBe).toList();
        reads.<Name, SomeIds>askAll(
                aliases,
                keys::shard,
                alias -> new AliasesOf(alias, position),
                found -> then.accept(IntStream.range(0, aliases.size())
                        .boxed()
                        .collect(Collectors.toMap(aliases::get, i -> found.get(i).ids))));
    }

    /** The strong alerts of the transfers, and then the weak ones. */
    void askAlerts(Reads reads, List<TransferFile> files, Consumer<List<Alert>> then) {
        reads.<Indexes.Finding, Alert>askAll(
                files.stream().flatMap(file -> file.strongFindings().stream()).toList(),
                finding -> AlertSink.shardOf(keys, finding.caseId()),
                finding -> new AlertOf(finding.caseId(), finding.number()),
                strong -> then.accept(
                        Stream.concat(strong.stream(), files.stream().flatMap(file -> file.weakAlerts().stream()))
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

    void askHistories(Reads reads, List<Precondition.Thing.Actions> subjects, Consumer<List<History>> then) {
        reads.askAll(
                subjects,
                each -> keys.shard(each.subject()),
                each -> new HistoryOf(each.target(), each.subject()),
                then);
    }

    /** A transfer's id stands for the transfer that has it now, or if that is forgotten, for the one last resolved. */
    History history(Action.Target target, Name subject) {
        if (FormerBanks.isSubject(target, subject)) {
            return formerBanks.get().firstNotes();
        } else if (target != Action.Target.TRANSFER) {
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
        return withAlerts(shard, withoutAlerts(shard, position));
    }

    /** That is enough to tell whether it waits. */
    TransferFile withoutAlerts(int shard, long position) {
        return withRow(shard, withoutRow(shard, position), facts.get(shard, Table.ROWS, FactKey.of(position)));
    }

    /** That is enough to tell that its wait has ended. */
    TransferFile withoutRow(int shard, long position) {
        var payment = Transfers.at(facts, shard, position);
        return new TransferFile(
                new StoredTransfer(position, payment, null),
                List.of(),
                List.of(),
                historyOfTransfer(payment.transfer().id(), position),
                OutcomeHistory.read(facts, shard, position, LAST_POSITION, OutcomeHistory.MOST_IN_A_FILE));
    }

    TransferFile withRow(int shard, TransferFile bare, byte @Nullable [] rowNumber) {
        var row = rowNumber == null ? null : facts.get(shard, Table.ROW_FEED, rowNumber);
        return row == null
                ? bare
                : bare.with(new StoredTransfer(bare.position(), bare.stored().payment(), RowSink.rowIn(row)));
    }

    TransferFile withAlerts(int shard, TransferFile bare) {
        var weak = AlertSink.weakOf(facts, shard, bare.position(), Long.MAX_VALUE);
        var opened = weak.stream()
                .filter(alert -> bare.history().hasOpened(alert.number()))
                .map(alert ->
                        new Indexes.Finding(alert.evidence().kind(), OpenedCases.idOf(alert), alert.number(), false));
        return new TransferFile(
                bare.stored(),
                Stream.concat(findings(shard, bare.position()).stream(), opened).toList(),
                weak,
                bare.history(),
                bare.outcomes());
    }

    /** The strong alerts of the transfer at a position. */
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

    Alert alert(int shard, String caseId, long number) {
        if (OpenedCases.isId(caseId)) {
            return OpenedCases.alertOf(facts.stored(), shard, caseId).orElseThrow(Erased::new);
        }
        return AlertSink.alertIn(Objects.requireNonNull(facts.get(shard, Table.ALERTS, FactKey.of(number))));
    }

    /** The alerts of a shard's cases with numbers above one and through another, in order, for as long as the visitor returns true. */
    void alerts(int shard, long after, long through, Predicate<Alert> visitor) {
        var opened = new OpenedAlerts(shard, after);
        boolean[] goesOn = {true};
        facts.scanNumbers(shard, Table.ALERTS, FactKey.NONE, after, through, (key, value) -> {
            goesOn[0] = opened.visitThrough(FactKey.number(key), visitor) && visitor.test(AlertSink.alertIn(value));
            return goesOn[0];
        });
        if (goesOn[0]) {
            opened.visitThrough(through, visitor);
        }
    }

    /** A cursor over the weak alerts that have cases on a shard. */
    private final class OpenedAlerts {
        private final int shard;
        private Optional<Alert> next;

        OpenedAlerts(int shard, long after) {
            this.shard = shard;
            this.next = OpenedCases.firstAbove(facts, shard, after);
        }

        /** Returns false if the visitor did. */
        boolean visitThrough(long number, Predicate<Alert> visitor) {
            while (next.isPresent() && next.get().number() <= number) {
                if (!visitor.test(next.get())) {
                    return false;
                }
                next = OpenedCases.firstAbove(facts, shard, next.get().number());
            }
            return true;
        }
    }

    /** The first numbers of a case's alerts above one and through another. */
    List<Long> alertNumbers(int shard, String caseId, long after, long through, int limit) {
        if (OpenedCases.isId(caseId)) {
            return OpenedCases.alertOf(facts, shard, caseId)
                    .map(Alert::number)
                    .filter(number -> number > after && number <= through)
                    .stream()
                    .toList();
        }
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
