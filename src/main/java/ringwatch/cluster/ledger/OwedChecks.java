package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Subject;
import ringwatch.cluster.ledger.Debts.Page;
import ringwatch.cluster.ledger.LedgerState.Debt;
import ringwatch.cluster.ledger.LedgerState.Recorded;

/**
 * The live transfers whose verdict is not in the log yet, and the rule that gives each exactly one row: a verdict or a
 * timeout, whichever the log has first. A transfer that timed out stays owed, so its alerts still come, each with the
 * first verdict that has its reason. So does one whose weak findings are known before their evidence is.
 */
public final class OwedChecks {
    private static final int TIMEOUT = Rows.bitOf(Reason.TIMEOUT);

    /** With its share of evidence, and a little on the low side. */
    private static final int USUAL_OUTCOME_BYTES = 32;

    /** The entry that is being applied: its time, how far notices reach, and where its changes go. */
    record Moment(long wallMicros, long announcedThrough, int format, List<Change> changes) {}

    private final Debts debts = new Debts();

    /** For the owed checks that have had a partial verdict, the reasons that have raised their alerts, as bits. */
    private final Long2IntOpenHashMap alerted = new Long2IntOpenHashMap();

    private long liveTransfers;
    private long rows;
    private long alerts;
    private long highestTimeout;
    private long timeouts;

    /** The rows of the proposal that is being applied. */
    private @Nullable Rows newRows;

    private int expectedRows;

    OwedChecks(LedgerState.Decisions state) {
        liveTransfers = state.liveTransfers();
        rows = state.rows();
        alerts = state.alerts();
        var policy = Policy.DEFAULT;
        for (var debt : state.owed()) {
            policy = SharedPolicies.of(debt, policy);
            var page = debts.add(Block.of(debt.under(policy, debt.shares()).subject()), debt.batch());
            switch (debt.recorded()) {
                case Recorded.Nothing _ -> {}
                case Recorded.Timeout(var row) -> restore(page, row);
                case Recorded.SomeAlerts(var row, var reasons) -> {
                    restore(page, row);
                    alerted.put(row.position(), Rows.bitsOf(reasons));
                }
            }
        }
    }

    /** Whether the log has all that the outcome at hand would add. */
    public boolean hasRecorded(Outcomes outcome) {
        long position = outcome.position();
        return switch (outcome.kind()) {
            case VOUCHED, UNVOUCHED -> !contains(position);
            case TIMED_OUT, ONLY_WEAK -> !isUndecided(position);
            case PARTIAL -> !contains(position) || (outcome.reasons() & ~alerted.get(position)) == 0;
        };
    }

    public boolean contains(long position) {
        return debts.find(position) != null;
    }

    /** Whether it is owed, and has no row yet. */
    public boolean isUndecided(long position) {
        var page = debts.find(position);
        return page != null && page.state(position) == Debts.UNDECIDED;
    }

    /** The position must be owed. */
    public Subject subject(long position) {
        return Objects.requireNonNull(debts.find(position)).block.subject(position);
    }

    /** The row of a transfer that is still owed its check. */
    public Optional<Row> rowOf(long position) {
        return Optional.ofNullable(debts.find(position)).map(page -> rowOf(page, position));
    }

    /** Visits the positions that are owed through a position, oldest first. */
    public void forEachThrough(long through, LongConsumer action) {
        debts.forEach(debts.oldest(), through, (_, position) -> action.accept(position));
    }

    /** The owed checks at or below a position, oldest first. Each is unpacked as the stream comes to it. */
    public Stream<Subject> through(long position) {
        var positions = LongStream.builder();
        forEachThrough(position, positions);
        return positions.build().mapToObj(this::subject);
    }

    /** The position of the oldest owed check, or {@link Long#MAX_VALUE}. */
    public long oldest() {
        return debts.oldest();
    }

    /**
     * Whether a transfer that is not announced yet has timed out. Its row has no place in the feed until it is. No debt
     * is settled before its notice, so the highest timeout tells.
     */
    public boolean hasTimeoutAbove(long announcedThrough) {
        return highestTimeout > announcedThrough;
    }

    /** How many this start of the node has seen in the log. It is no part of the state. */
    public long timeoutsSeen() {
        return timeouts;
    }

    /** Whether a transfer through this position could still time out. */
    public boolean hasUndecidedThrough(long position) {
        long oldest = debts.oldestUndecided();
        return oldest != Long.MAX_VALUE && oldest <= position;
    }

    public int size() {
        return debts.size();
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

    /** Takes the next place in the feed for an alert that no check has raised. */
    long nextAlert() {
        return ++alerts;
    }

    void add(Block block, BatchId batch) {
        debts.add(block, batch);
    }

    /** A transfer that timed out before its notice gets its place in the feed only now that it is known to be no resend. */
    void onAnnounced(long from, long[] voids, Moment moment) {
        for (long position : voids) {
            var page = position <= moment.announcedThrough ? debts.find(position) : null;
            if (page != null) {
                debts.settle(page, position);
            }
        }
        beginRows(0);
        debts.forEach(from, moment.announcedThrough, (page, position) -> {
            liveTransfers++;
            if (page.state(position) == Debts.HAS_ROW) {
                addRow(page, position, TIMEOUT, page.rowMicros(position), moment);
            }
        });
    }

    void onJudged(Outcomes outcome, Moment moment) {
        beginRows(outcome.packed.length / USUAL_OUTCOME_BYTES);
        while (outcome.next()) {
            long position = outcome.position();
            var page = debts.find(position);
            if (page == null) {
                continue;
            }
            switch (outcome.kind()) {
                case VOUCHED -> settle(page, outcome, moment);
                case UNVOUCHED -> {
                    timeOut(page, position, moment);
                    settle(page, outcome, moment);
                }
                case TIMED_OUT -> timeOut(page, position, moment);
                case ONLY_WEAK -> approve(page, outcome, moment);
                case PARTIAL -> settleInPart(page, outcome, moment);
            }
        }
    }

    void onOverdue(long through, Moment moment) {
        beginRows(0);
        debts.forEach(debts.oldestUndecided(), through, (page, position) -> timeOut(page, position, moment));
    }

    void onExpired(Set<BatchId> batches, Moment moment) {
        beginRows(0);
        debts.forEach(debts.oldestUndecided(), Long.MAX_VALUE, (page, position) -> {
            if (batches.contains(page.batch)) {
                timeOut(page, position, moment);
            }
        });
    }

    LedgerState.Decisions state(int format) {
        var owed = new ArrayList<Debt>(debts.size());
        debts.forEach(
                0,
                Long.MAX_VALUE,
                (page, position) ->
                        owed.add(new Debt(page.block.subject(position), page.batch, recorded(page, position))));
        return new LedgerState.Decisions(liveTransfers, rows, alerts, SharedPolicies.toStore(owed, format));
    }

    private Recorded recorded(Page page, long position) {
        var row = rowOf(page, position);
        if (row == null) {
            return new Recorded.Nothing();
        }
        return alerted.containsKey(position)
                ? new Recorded.SomeAlerts(row, Rows.reasonsOf(alerted.get(position)))
                : new Recorded.Timeout(row);
    }

    private void restore(Page page, Row row) {
        if (row.timedOut()) {
            markTimedOut(page, row.position(), row.decidedAtMicros());
        } else {
            page.giveRow(row.position(), Rows.bitsOfWeak(row.weakReasons()), row.decidedAtMicros());
        }
    }

    private void approve(Page page, Outcomes outcome, Moment moment) {
        long position = outcome.position();
        if (page.state(position) == Debts.UNDECIDED) {
            page.giveRow(position, outcome.rowBits(), moment.wallMicros);
            addRow(page, position, outcome.rowBits(), moment.wallMicros, moment);
        }
    }

    private void markTimedOut(Page page, long position, long atMicros) {
        page.giveRow(position, TIMEOUT, atMicros);
        highestTimeout = Math.max(highestTimeout, position);
    }

    private void timeOut(Page page, long position, Moment moment) {
        if (page.canTimeOut()) {
            timeOutIfUndecided(page, position, moment);
        }
    }

    private void timeOutIfUndecided(Page page, long position, Moment moment) {
        if (page.state(position) == Debts.UNDECIDED) {
            markTimedOut(page, position, moment.wallMicros);
            timeouts++;
            if (position <= moment.announcedThrough) {
                addRow(page, position, TIMEOUT, moment.wallMicros, moment);
            }
        }
    }

    private void settle(Page page, Outcomes verdict, Moment moment) {
        long position = verdict.position();
        boolean hasRow = page.state(position) != Debts.UNDECIDED;
        if (!hasRow) {
            addRow(page, position, verdict.rowBits(), moment.wallMicros, moment);
        }
        debts.settle(page, position);
        raiseAlerts(page, verdict, hasRow ? alerted.remove(position) : 0, moment);
    }

    /** Even a check with no deadline times out here, so that no alert is ever ahead of its row. */
    private void settleInPart(Page page, Outcomes verdict, Moment moment) {
        long position = verdict.position();
        timeOutIfUndecided(page, position, moment);
        int raised = alerted.get(position);
        alerted.put(position, raised | verdict.reasons());
        raiseAlerts(page, verdict, raised, moment);
    }

    private void raiseAlerts(Page page, Outcomes verdict, int raisedBefore, Moment moment) {
        while (verdict.hasFinding()) {
            if (verdict.nextIsAmong(raisedBefore)) {
                verdict.passFinding();
            } else {
                moment.changes.add(new Alerted(++alerts, page.block, verdict, moment));
            }
        }
    }

    private void beginRows(int expected) {
        newRows = null;
        expectedRows = expected;
    }

    private void addRow(Page page, long position, int reasons, long atMicros, Moment moment) {
        if (newRows == null) {
            newRows = new Rows(rows + 1, moment.format, expectedRows);
            moment.changes.add(newRows);
        }
        rows++;
        newRows.add(page.block, position, reasons, atMicros);
    }

    private static @Nullable Row rowOf(Page page, long position) {
        return page.state(position) == Debts.HAS_ROW
                ? Rows.row(page.block, position, page.rowBits(position), page.rowMicros(position))
                : null;
    }
}
