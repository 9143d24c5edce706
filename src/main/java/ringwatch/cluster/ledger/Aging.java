package ringwatch.cluster.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Since;

/**
 * Turns a retention, which is a time, into a cutoff, which is a position. It keeps a clock of the cluster's running time,
 * and marks how far the ledger had come at some moments. Both follow from the log alone.
 */
public final class Aging {
    /** Even an idle cluster has entries closer than this, so a longer gap is an outage. */
    private static final long LONGEST_STEP_MICROS = 2_000_000;

    /** The same for the entries of older releases, which have only a wall clock. A replay must forget what they forgot. */
    private static final long LONGEST_WALL_STEP_MICROS = 120_000_000;

    private static final long MARK_EVERY_MICROS = 250_000;

    /**
     * Every transfer through a position had its row and its alerts, of which there were so many in all.
     *
     * @param announced some of those may be of later transfers, through this position
     */
    public record Progress(
            long position, long rows, long alerts, @Since(5) long announced) {
        static final Progress NONE = new Progress(0, 0, 0);

        public Progress(long position, long rows, long alerts) {
            this(position, rows, alerts, 0);
        }
    }

    /** The ledger had come so far by this time of the clock. */
    public record Mark(long clockMicros, Progress progress) {}

    /**
     * The marks come oldest first.
     *
     * @param leaderMicros the leader's own clock at the last entry
     */
    public record State(
            Retention retention,
            long clockMicros,
            long leaderMicros,
            List<Mark> marks,
            @Since(4) long earlyThrough,
            @Since(4) HistoryDates.@Nullable State dates,
            @Since(5) List<DatedAhead.Group> ahead) {
        static final State FIRST =
                new State(Retention.KEEP_ALL, 0, 0, List.of(new Mark(0, Progress.NONE)), 0, null, List.of());
    }

    private final Marks marks;
    private final DatedAhead ahead;

    /** Null until format 4 is in force. */
    private @Nullable HistoryDates dates;

    private Retention retention;
    private long clockMicros;
    private long leaderMicros;
    private volatile long earlyThrough;

    /** A payment of the present entry is dated ahead if it is later than this. Before format 5 none is noted. */
    private long aheadOfMicros = Long.MAX_VALUE;

    Aging(State state) {
        retention = state.retention;
        clockMicros = state.clockMicros;
        leaderMicros = state.leaderMicros;
        earlyThrough = state.earlyThrough;
        marks = new Marks(state.marks);
        ahead = new DatedAhead(state.ahead);
        dates = state.dates == null ? null : new HistoryDates(state.dates);
    }

    public Retention retention() {
        return retention;
    }

    /** The cutoff that a retention calls for now, if it is beyond the one in force. It would be saved at {@code position}. */
    public Optional<Cutoff> beyond(Cutoff inForce, Retention wanted, long position, int format) {
        long datedMicros =
                LogRule.RECORDS_AGE_FROM_SAVING.holdsIn(format) ? wanted.wantedEdgesMicros() : wanted.edgesMicros();
        var old = progressAtAge(wanted.recordsMicros());
        long edges = Math.max(inForce.edges(), Math.max(old.position, edgesAtAge(wanted, datedMicros)));
        long records = Math.max(inForce.records(), old.position);
        long rows = Math.max(inForce.rows(), old.rows);
        long alerts = Math.max(inForce.alerts(), old.alerts);
        if (edges == inForce.edges()
                && records == inForce.records()
                && rows == inForce.rows()
                && alerts == inForce.alerts()) {
            return Optional.empty();
        }
        // An id that is free again must go to another generation than the one that holds its last use.
        boolean turns = records > inForce.generationSince();
        return Optional.of(new Cutoff(
                position,
                edges,
                records,
                rows,
                alerts,
                inForce.generation() + (turns ? 1 : 0),
                turns ? position : inForce.generationSince(),
                Math.max(inForce.alertsAbout(), alerts > inForce.alerts() ? old.announced : 0)));
    }

    /** Where the last cutoff ended that came early, for want of room, or 0. Any thread may ask. */
    public long earlyThrough() {
        return earlyThrough;
    }

    /** The cutoff to save at {@code position}, if the wish counts. */
    Optional<Cutoff> makeRoom(Cutoff inForce, Proposal.MakeRoom wish, long position) {
        long edges = Math.min(wish.through(), mostToForget(retention));
        if (wish.after() != earlyThrough || edges <= inForce.edges()) {
            return Optional.empty();
        }
        earlyThrough = edges;
        return Optional.of(new Cutoff(
                position,
                edges,
                inForce.records(),
                inForce.rows(),
                inForce.alerts(),
                inForce.generation(),
                inForce.generationSince(),
                inForce.alertsAbout()));
    }

    /** The position through which a retention lets edges be forgotten early. */
    public long mostToForget(Retention rules) {
        return rules.forgetsEarly() ? edgesAtAge(rules, rules.shortestEdgesMicros()) : 0;
    }

    private long edgesAtAge(Retention rules, long micros) {
        long byTime = rules.historyByTime() && dates != null ? dates.positionAt(clockMicros - micros) : 0;
        return Math.max(progressAtAge(micros).position, Math.min(byTime, marks.last().progress.position));
    }

    /** After {@link #onEntry}, with the position before the entry. */
    void date(Envelope.Opened entry, Agreement agreement, long lastPosition) {
        if (dates == null && LogRule.DATES_HISTORY.holdsIn(entry.format())) {
            dates = new HistoryDates();
            if (lastPosition > 0) {
                dates.onUndated(clockMicros);
            }
        }
        if (dates != null && agreement == Agreement.AGREED) {
            dates.onAgreedTime(entry.wallMicros(), clockMicros);
        }
        aheadOfMicros = dates != null && LogRule.NOTES_DATED_AHEAD.holdsIn(entry.format())
                ? dates.wallAt(clockMicros)
                : Long.MAX_VALUE;
    }

    /** For each batch that may have transfers. */
    void onSaved(Events events, long lastPosition) {
        if (dates == null || events.size() == 0) {
            return;
        }
        ahead.onSaved(events, lastPosition - events.size() + 1, aheadOfMicros);
        switch (events) {
            case Events.History rows -> dates.onChunk(lastPosition, rows.newestMicros(), clockMicros);
            case Events.Parcelled handle -> dates.onChunk(lastPosition, handle.newestMicros(), clockMicros);
            case Events.Accounts _, Events.Identifiers _ -> {}
            case Events.Plain(var plain) when plain.stream().noneMatch(Event.Payment.class::isInstance) -> {}
            default -> dates.onUndated(clockMicros);
        }
    }

    long leaderMicros() {
        return leaderMicros;
    }

    void set(Retention next) {
        retention = next;
    }

    /** Before an entry takes effect. Two leaders' clocks cannot be compared, so the time between them does not count. */
    void onEntry(Envelope.Opened entry, boolean hasNewLeader, Supplier<Progress> progress) {
        long before = clockMicros;
        var uptime = entry.uptime();
        long entryMicros = uptime.map(Proposal.Uptime::micros).orElse(entry.wallMicros());
        long longestMicros =
                uptime.map(known -> known.isServing() ? LONGEST_STEP_MICROS : 0).orElse(LONGEST_WALL_STEP_MICROS);
        clockMicros += hasNewLeader ? 0 : Math.clamp(entryMicros - leaderMicros, 0, longestMicros);
        leaderMicros = entryMicros;
        if (clockMicros - marks.last().clockMicros >= MARK_EVERY_MICROS) {
            var mark = new Mark(before, progress.get());
            if (!mark.progress.equals(marks.last().progress)) {
                marks.add(mark, clockMicros);
            }
        }
    }

    State state() {
        return new State(
                retention,
                clockMicros,
                leaderMicros,
                marks.all(),
                earlyThrough,
                dates == null ? null : dates.state(),
                ahead.state());
    }

    /**
     * Whether one of some payers may have a payment through a position whose time is in a range. Running time is never more than the
     * wall's, so an outage errs towards doubt.
     */
    public boolean mayHavePaid(Stream<Name> payers, long through, long fromMicros, long untilMicros, long nowMicros) {
        long savedFromMicros = fromMicros - ahead.mostLeadMicros(payers, through, fromMicros, untilMicros);
        return through > progressAtAge(Math.max(0, nowMicros - savedFromMicros)).position;
    }

    /** How far the ledger had come so long ago, or a little earlier. */
    public Progress progressAtAge(long micros) {
        return marks.at(clockMicros - micros);
    }
}
