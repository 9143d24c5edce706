package ringwatch.cluster.ledger;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.model.Operation;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Since;
import ringwatch.base.model.Subject;
import ringwatch.cluster.legacy.MadeUpFile;
import ringwatch.cluster.log.RestoredLog;

/**
 * The whole ledger after the entry at an index: what a checkpoint stores, and what an empty node starts from.
 *
 * @param kept the events that are not announced. Before format 4, others precede them: see {@link Preconditions}
 * @param savedBeforeFormats see {@link FormatHistory}
 * @param preconditions null before format 4, and before the first entry
 * @param parcels null where the preconditions are. Their unannounced rows are not among {@code kept}
 * @param signIns null until a provider is set
 * @param backups the ids of the last few that were begun
 * @param archives null before format 4, and before the first entry of a cluster
 */
public record LedgerState(
        long index,
        long term,
        long lastPosition,
        long lastStampMicros,
        long announcedThrough,
        List<Saved> kept,
        Decisions decisions,
        Seen seen,
        Policy policy,
        List<Grant> grants,
        Placement placement,
        long placementIndex,
        Aging.State aging,
        Cutoff announcedCutoff,
        @Since(4) long[] savedBeforeFormats,
        @Since(4) Preconditions.@Nullable State preconditions,
        @Since(4) List<Approvals.Entry> approvals,
        @Since(4) SignIns.@Nullable State signIns,
        @Since(4) List<String> backups,
        @Since(4) Parcels.@Nullable State parcels,
        @Since(4) Archives.@Nullable State archives,
        @Since(5) List<Operation> operations,
        @Since(7) List<BankMules.OfBank> bankMules) {

    /** The counts of results, and the checks still owed. */
    public record Decisions(long liveTransfers, long rows, long alerts, List<Debt> owed) {
        boolean sharesPolicies() {
            return owed.stream().anyMatch(debt -> debt.shares != Shares.NOTHING);
        }
    }

    /** A check still owed. See {@link SharedPolicies} for its policy. */
    public record Debt(
            Subject subject,
            BatchId batch,
            Recorded recorded,
            @Since(7) Shares shares) {
        public Debt(Subject subject, BatchId batch, Recorded recorded) {
            this(subject, batch, recorded, Shares.NOTHING);
        }

        Debt under(Policy policy, Shares other) {
            return new Debt(new Subject(subject.position(), subject.transfer(), policy), batch, recorded, other);
        }
    }

    /** What a debt takes from the one before it. Its own subject has a blank there. The order is part of the stored format. */
    public enum Shares {
        NOTHING,
        RULES,
        POLICY
    }

    /** What the log has of an owed check so far. The first two kinds are the bytes of older releases. Add new ones at the end. */
    public sealed interface Recorded {
        record Nothing() implements Recorded {}

        /** From format 6 the row may be an approval instead, whose weak alerts are still to come. */
        record Timeout(Row row) implements Recorded {}

        /** The same, and these reasons have raised their alerts. */
        record SomeAlerts(Row row, List<Reason> reasons) implements Recorded {}
    }

    /** The last batch of each sender, and the saved chunks and the trail of each imported file. */
    public record Seen(
            List<BatchId> batches,
            List<SeenFile> files,
            @Since(4) List<FileTrail> trails,
            @Since(7) List<String> dialects) {
        static final Seen NOTHING = new Seen(List.of(), List.of(), List.of(), List.of());

        Stream<MadeUpFile> madeUpFiles() {
            return files.stream()
                    .filter(file -> MadeUpFile.isOne(file.digest))
                    .map(file -> new MadeUpFile(file.digest, file.chunks));
        }
    }

    /** Its dialect is the one with this number in {@link Seen}, from 1 on, or else the trail's own. */
    public record FileTrail(
            String digest, ImportTrail trail, @Since(7) int dialect) {}

    /** The chunks are the bits of a {@link java.util.BitSet}. Those of format 5 or later lie at or below {@code savedThrough}. */
    public record SeenFile(
            String digest, long[] chunks, @Since(5) long savedThrough) {
        public SeenFile(String digest, long[] chunks) {
            this(digest, chunks, 0);
        }
    }

    /** An earlier cluster's log may still be replayed from its start, so it begins as it always did. */
    public static LedgerState first(ClusterConfig config) {
        var rules = Rules.first(config.firstFormat(), config.currency());
        return new LedgerState(
                0,
                0,
                0,
                0,
                0,
                List.of(),
                new Decisions(0, 0, 0, List.of()),
                Seen.NOTHING,
                new Policy(rules, List.of()),
                List.of(),
                Placement.first(config),
                0,
                Aging.State.FIRST,
                Cutoff.NONE,
                FormatHistory.beginningIn(config.firstFormat()),
                null,
                List.of(),
                null,
                List.of(),
                null,
                null,
                List.of(),
                List.of());
    }

    public List<Saved> unannounced() {
        return kept.stream()
                .filter(saved -> saved.position() > announcedThrough)
                .toList();
    }

    /** What neither an owed check nor a replay from this state can need. */
    public Cutoff erasable() {
        return decisions.owed.isEmpty()
                ? announcedCutoff
                : announcedCutoff.orEarlier(
                        decisions.owed.getFirst().subject.policy().cutoff());
    }

    /** A restored cluster needs none, since no batch that was read before the restore reaches its log. */
    public LedgerState withoutRecentWrites() {
        return with(kept, decisions, preconditions == null ? null : preconditions.withoutRecentWrites());
    }

    /** With a change made to each event that it holds. A live transfer must stay one. */
    public LedgerState withEvents(UnaryOperator<Event> change) {
        var owed = decisions.owed.stream().map(debt -> {
            var transfer = ((Event.Live) change.apply(new Event.Live(debt.subject.transfer()))).transfer();
            return new Debt(
                    new Subject(debt.subject.position(), transfer, debt.subject.policy()),
                    debt.batch,
                    debt.recorded,
                    debt.shares);
        });
        return with(
                kept.stream()
                        .map(saved -> new Saved(saved.position(), change.apply(saved.event())))
                        .toList(),
                new Decisions(decisions.liveTransfers, decisions.rows, decisions.alerts, owed.toList()),
                preconditions);
    }

    private LedgerState with(
            List<Saved> newKept, Decisions newDecisions, Preconditions.@Nullable State newPreconditions) {
        return new LedgerState(
                index,
                term,
                lastPosition,
                lastStampMicros,
                announcedThrough,
                newKept,
                newDecisions,
                seen,
                policy,
                grants,
                placement,
                placementIndex,
                aging,
                announcedCutoff,
                savedBeforeFormats,
                newPreconditions,
                approvals,
                signIns,
                backups,
                parcels,
                archives,
                operations,
                bankMules);
    }

    /** The same past as the start of a new cluster, whose log, senders and placement begin afresh, and whose tokens are disabled. */
    public LedgerState restoredInto(ClusterConfig config, Grant furtherGrant) {
        var owed = decisions.owed.stream()
                .map(debt -> new Debt(debt.subject, BatchId.INHERITED, debt.recorded, debt.shares))
                .toList();
        // Every host must make the same ledger, and 0.3.0 did not list those of a backup of format 4.
        var sessions = config.firstFormat() >= 6 || FormatHistory.formatOf(this) >= 5
                ? grants.stream().filter(Grant::isSession).map(Grant::tokenHash).toList()
                : List.<String>of();
        return new LedgerState(
                RestoredLog.BACKUP_INDEX,
                0,
                lastPosition,
                lastStampMicros,
                announcedThrough,
                kept,
                new Decisions(decisions.liveTransfers, decisions.rows, decisions.alerts, owed),
                new Seen(List.of(), seen.files, seen.trails, seen.dialects),
                policy,
                Stream.concat(grants.stream(), Stream.of(furtherGrant))
                        .filter(grant -> !grant.isSession())
                        .map(grant -> grant.withDisabled(true))
                        .toList(),
                Placement.first(config),
                0,
                aging,
                announcedCutoff,
                savedBeforeFormats,
                preconditions,
                approvals.stream()
                        .map(entry -> entry.restoredWith(furtherGrant))
                        .toList(),
                signIns == null ? null : signIns.restored(sessions),
                backups,
                parcels == null ? null : parcels.restoredOnto(Placement.first(config)),
                null,
                List.of(),
                bankMules);
    }
}
