package ringwatch.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.ledger.LedgerState.Debt;
import ringwatch.model.Alert;
import ringwatch.model.Evidence;
import ringwatch.model.Reason;
import ringwatch.model.Row;
import ringwatch.model.Subject;

/**
 * The live transfers whose verdict is not in the log yet, and the rule that gives each exactly one row: a verdict or an
 * expiry, whichever the log has first. A transfer that timed out stays owed, so its alerts still come.
 */
public final class OwedChecks {
    private static final List<Reason> TIMEOUT = List.of(Reason.TIMEOUT);

    /** In the order of positions. */
    private final Long2ObjectLinkedOpenHashMap<Debt> owed = new Long2ObjectLinkedOpenHashMap<>();

    /** The batches that have transfers with no row. */
    private final LinkedHashMap<BatchId, Undecided> undecided = new LinkedHashMap<>();

    private long liveTransfers;
    private long rows;
    private long alerts;
    private long highestTimeout;

    private static final class Undecided {
        final LongArrayList positions = new LongArrayList(4);
        int count;
    }

    OwedChecks(LedgerState.Decisions state) {
        liveTransfers = state.liveTransfers();
        rows = state.rows();
        alerts = state.alerts();
        state.owed().forEach(this::add);
    }

    public boolean contains(long position) {
        return owed.containsKey(position);
    }

    /** The row of a transfer that timed out and is still owed its check. */
    public Optional<Row> timeoutRow(long position) {
        return Optional.ofNullable(owed.get(position)).map(Debt::timeout);
    }

    /** The owed checks at or below a position, oldest first. */
    public Stream<Subject> through(long position) {
        return owed.values().stream().map(Debt::subject).takeWhile(subject -> subject.position() <= position);
    }

    /**
     * Whether a transfer that is not announced yet has timed out. Its row has no place in the feed until it is. No debt
     * is settled before its notice, so the highest timeout tells.
     */
    public boolean hasTimeoutAbove(long announcedThrough) {
        return highestTimeout > announcedThrough;
    }

    /** Whether it is owed, and has no row yet. */
    public boolean isUndecided(long position) {
        var debt = owed.get(position);
        return debt != null && debt.timeout() == null;
    }

    /** Whether a transfer through this position could still time out. */
    public boolean hasUndecidedThrough(long position) {
        return !undecided.isEmpty()
                && undecided.firstEntry().getValue().positions.getLong(0) <= position;
    }

    /** The position must be owed. */
    public Subject subject(long position) {
        return Objects.requireNonNull(owed.get(position)).subject();
    }

    public int size() {
        return owed.size();
    }

    /** How many live transfers are announced and are the first with their id. */
    public long liveTransfers() {
        return liveTransfers;
    }

    public long rows() {
        return rows;
    }

    public long alerts() {
        return alerts;
    }

    void add(Debt debt) {
        put(debt);
        if (debt.canTimeOut()) {
            var batch = undecided.computeIfAbsent(debt.batch(), _ -> new Undecided());
            batch.positions.add(debt.subject().position());
            batch.count++;
        }
    }

    /** A transfer that timed out before its notice gets its place in the feed only now that it is known to be no resend. */
    Subject onAnnounced(long position, List<Change> changes) {
        var debt = Objects.requireNonNull(owed.get(position));
        liveTransfers++;
        if (debt.timeout() != null) {
            changes.add(new Change.Decided(++rows, debt.timeout()));
        }
        return debt.subject();
    }

    void onVoid(long position) {
        settle(position);
    }

    void onVerdict(Verdict verdict, long announcedThrough, long wallMicros, List<Change> changes) {
        var debt = settle(verdict.position());
        if (debt == null) {
            return;
        }
        var transfer = debt.subject().transfer();
        if (debt.timeout() == null) {
            var reasons = verdict.findings().isEmpty()
                    ? List.<Reason>of()
                    : verdict.findings().stream().map(Evidence::kind).toList();
            changes.add(new Change.Decided(++rows, row(debt.subject(), reasons, wallMicros)));
        }
        for (var evidence : verdict.findings()) {
            changes.add(new Change.Alerted(new Alert(
                    ++alerts,
                    transfer.id(),
                    verdict.position(),
                    transfer.amountMinor(),
                    evidence,
                    announcedThrough,
                    wallMicros)));
        }
    }

    void onTimedOut(long position, long announcedThrough, long wallMicros, List<Change> changes) {
        var debt = owed.get(position);
        if (debt != null && debt.canTimeOut()) {
            var row = row(debt.subject(), TIMEOUT, wallMicros);
            put(new Debt(debt.subject(), debt.batch(), row));
            onRow(debt);
            if (position <= announcedThrough) {
                changes.add(new Change.Decided(++rows, row));
            }
        }
    }

    void onExpired(BatchId id, long announcedThrough, long wallMicros, List<Change> changes) {
        var batch = undecided.get(id);
        if (batch != null) {
            batch.positions.forEach(position -> onTimedOut(position, announcedThrough, wallMicros, changes));
        }
    }

    void onOverdue(long through, long announcedThrough, long wallMicros, List<Change> changes) {
        while (hasUndecidedThrough(through)) {
            onExpired(undecided.firstEntry().getKey(), announcedThrough, wallMicros, changes);
        }
    }

    LedgerState.Decisions state() {
        return new LedgerState.Decisions(liveTransfers, rows, alerts, List.copyOf(owed.values()));
    }

    private void put(Debt debt) {
        long position = debt.subject().position();
        owed.put(position, debt);
        if (debt.timeout() != null) {
            highestTimeout = Math.max(highestTimeout, position);
        }
    }

    private @Nullable Debt settle(long position) {
        var debt = owed.remove(position);
        if (debt != null && debt.canTimeOut()) {
            onRow(debt);
        }
        return debt;
    }

    private void onRow(Debt debt) {
        if (--Objects.requireNonNull(undecided.get(debt.batch())).count == 0) {
            undecided.remove(debt.batch());
        }
    }

    private static Row row(Subject subject, List<Reason> reasons, long wallMicros) {
        return new Row(
                subject.transfer().id(),
                subject.position(),
                reasons,
                wallMicros,
                subject.policy().rules().version());
    }
}
