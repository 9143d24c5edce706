package ringwatch.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.model.Chunk;
import ringwatch.model.Cutoff;
import ringwatch.model.Event;
import ringwatch.model.Grant;
import ringwatch.model.Invariant;
import ringwatch.model.Policy;
import ringwatch.model.Saved;
import ringwatch.model.Subject;
import ringwatch.model.Transfer;

/** A pure function of the log's entries. Owned by the front loop; the placement and the tokens may be read anywhere. */
public final class Ledger {
    private Unannounced unannounced;
    private long index;
    private long term;
    private long lastPosition;
    private long lastStampMicros;
    private long announcedThrough;
    private long placementIndex;
    private long trimmedThrough;
    private OwedChecks owed;
    private Repeats repeats;
    private Conditions conditions;
    private Policy policy;
    private Aging aging;
    private Cutoff announcedCutoff;
    private volatile Map<String, Grant> grants;
    private volatile Placement placement;

    public Ledger(LedgerState state) {
        load(state);
    }

    /** Becomes another node's ledger. */
    public void load(LedgerState state) {
        index = state.index();
        term = state.term();
        lastPosition = state.lastPosition();
        lastStampMicros = state.lastStampMicros();
        announcedThrough = state.announcedThrough();
        placementIndex = state.placementIndex();
        unannounced = new Unannounced();
        unannounced.add(SavedEvents.of(state.unannounced()));
        owed = new OwedChecks(state.decisions());
        repeats = new Repeats(state.seen());
        conditions = new Conditions(state.kept());
        policy = state.policy();
        aging = new Aging(state.aging());
        announcedCutoff = state.announcedCutoff();
        grants = byHash(state.grants().stream());
        placement = state.placement();
    }

    public LedgerState state() {
        return new LedgerState(
                index,
                term,
                lastPosition,
                lastStampMicros,
                announcedThrough,
                conditions.before(unannounced.all(), announcedThrough),
                owed.state(),
                repeats.state(),
                policy,
                grants(),
                placement,
                placementIndex,
                aging.state(),
                announcedCutoff);
    }

    public List<Change> apply(Envelope.Opened entry) {
        Invariant.check(entry.index() > index, "entries come in order", entry.index());
        index = entry.index();
        var changes = new ArrayList<Change>();
        age(entry, changes);
        if (entry.term() > term && entry.format() == Envelope.FORMAT_0_1_0) {
            // That release showed a timeout for all that a change of leader found undecided.
            owed.onOverdue(lastPosition, announcedThrough, entry.wallMicros(), changes);
        }
        term = Math.max(term, entry.term());
        for (var proposal : entry.proposals()) {
            switch (proposal) {
                case Proposal.Batch batch -> save(batch, entry.wallMicros(), changes);
                case Proposal.Notice notice -> announce(notice, changes);
                case Proposal.Verdicts(int _, var verdicts) ->
                    judge(new Proposal.Judged(verdicts, List.of(), List.of()), entry.wallMicros(), changes);
                case Proposal.Judged judged -> judge(judged, entry.wallMicros(), changes);
                case Proposal.Overdue(long through) ->
                    owed.onOverdue(through, announcedThrough, entry.wallMicros(), changes);
                case Proposal.Expired(var batches) -> expire(batches, entry.wallMicros(), changes);
                case Proposal.Place(var next) -> place(next, changes);
                case Proposal.Trim(long throughIndex) -> {
                    trimmedThrough = Math.max(trimmedThrough, throughIndex);
                    changes.add(new Change.Trimmed(throughIndex));
                }
            }
        }
        return changes;
    }

    public long index() {
        return index;
    }

    public long term() {
        return term;
    }

    public long lastPosition() {
        return lastPosition;
    }

    public long announcedThrough() {
        return announcedThrough;
    }

    /** The highest trim among the entries applied here. Earlier ones lie below the state that this ledger began from. */
    public long trimmedThrough() {
        return trimmedThrough;
    }

    public OwedChecks owed() {
        return owed;
    }

    public Policy policy() {
        return policy;
    }

    public Aging aging() {
        return aging;
    }

    /** Every transfer through this position is announced, and its checks have ended. */
    public long checkedThrough() {
        return owed.through(announcedThrough)
                .findFirst()
                .map(oldest -> oldest.position() - 1)
                .orElse(announcedThrough);
    }

    public Placement placement() {
        return placement;
    }

    /** The index of the entry that set the placement. */
    public long placementIndex() {
        return placementIndex;
    }

    public List<Grant> grants() {
        return List.copyOf(grants.values());
    }

    public Optional<Grant> grant(String tokenHash) {
        return Optional.ofNullable(grants.get(tokenHash));
    }

    public List<Integer> chunksOf(String fileDigest) {
        return repeats.chunksOf(fileDigest);
    }

    private void age(Envelope.Opened entry, List<Change> changes) {
        aging.onEntry(
                entry.wallMicros(),
                entry.term() > term,
                () -> new Aging.Progress(checkedThrough(), owed.rows(), owed.alerts()));
        aging.beyond(policy.cutoff(), aging.retention(), lastPosition + 1).ifPresent(cutoff -> {
            var saved = new Saved(++lastPosition, new Event.Forgot(cutoff));
            policy = policy.after(saved);
            var events = SavedEvents.of(List.of(saved));
            unannounced.add(events);
            changes.add(new Change.Accepted(BatchId.LEDGER, events));
        });
    }

    /** Whether remembering the chunk would keep the ledger within its bound. */
    public boolean hasRoomFor(Chunk chunk) {
        return repeats.hasRoomFor(chunk);
    }

    private void save(Proposal.Batch batch, long wallMicros, List<Change> changes) {
        if (!repeats.take(batch.id())) {
            if (repeats.isAhead(batch.id())) {
                changes.add(new Change.OutOfTurn(batch.id()));
            }
            return;
        }
        boolean isNew = batch.chunk() == null || repeats.take(batch.chunk());
        var events = SavedEvents.of(
                lastPosition + 1, isNew ? stamp(batch.events(), wallMicros) : new Events.Plain(List.of()));
        lastPosition += events.size();
        events.unpacked().forEach(saved -> takeEffect(saved, batch.id()));
        unannounced.add(events);
        changes.add(new Change.Accepted(batch.id(), events));
    }

    private Events stamp(Events events, long wallMicros) {
        if (!(events instanceof Events.Plain(var plain))) {
            return events;
        }
        var stamped = new ArrayList<Event>(plain.size());
        plain.forEach(event -> stamped.add(stamp(event, wallMicros)));
        conditions.rule(lastPosition + 1, stamped);
        return new Events.Plain(stamped);
    }

    private Event stamp(Event event, long wallMicros) {
        if (event instanceof Event.Live(var transfer) && transfer.stamped()) {
            // Half the range is kept free, so that not even a clock set centuries ahead can use up the stamps.
            lastStampMicros = Math.max(lastStampMicros + 1, Math.min(wallMicros, Transfer.MAX_TIME_MICROS / 2));
            return new Event.Live(transfer.stampedAt(lastStampMicros));
        }
        return event;
    }

    private void takeEffect(Saved saved, BatchId batch) {
        switch (saved.event()) {
            case Event.Live(var transfer) ->
                owed.add(new LedgerState.Debt(new Subject(saved.position(), transfer, policy), batch, null));
            case Event.TokenGranted(var grant) -> grants = byHash(Stream.concat(grants().stream(), Stream.of(grant)));
            case Event.TokenRevoked(var hash) ->
                grants = byHash(
                        grants().stream().filter(grant -> !grant.tokenHash().equals(hash)));
            case Event.RetentionChanged(var retention) -> aging.set(retention);
            default -> policy = policy.after(saved);
        }
    }

    /** Counts only without a gap, so that a lost notice cannot turn a resend into a leg. */
    private void announce(Proposal.Notice notice, List<Change> changes) {
        if (notice.from() > announcedThrough || notice.through() <= announcedThrough) {
            return;
        }
        Invariant.check(notice.through() <= lastPosition, "only what is saved is announced", notice.through());
        long[] voids = Arrays.stream(notice.voids())
                .filter(position -> position > announcedThrough)
                .toArray();
        announcedThrough = notice.through();
        Arrays.stream(voids).filter(position -> position <= announcedThrough).forEach(owed::onVoid);
        var events = unannounced.takeThrough(announcedThrough, voids);
        var subjects = new ArrayList<Subject>();
        var timeouts = new ArrayList<Change>();
        events.unpacked().forEach(saved -> {
            if (saved.event() instanceof Event.Live) {
                subjects.add(owed.onAnnounced(saved.position(), timeouts));
            } else if (saved.event() instanceof Event.Forgot(var cutoff)) {
                announcedCutoff = cutoff;
            }
        });
        changes.add(new Change.Announced(announcedThrough, voids, events, subjects));
        changes.addAll(timeouts);
    }

    private void judge(Proposal.Judged judged, long wallMicros, List<Change> changes) {
        for (var verdict : judged.vouched()) {
            owed.onVerdict(verdict, announcedThrough, wallMicros, changes);
        }
        for (var verdict : judged.unvouched()) {
            owed.onTimedOut(verdict.position(), announcedThrough, wallMicros, changes);
            owed.onVerdict(verdict, announcedThrough, wallMicros, changes);
        }
        for (long position : judged.timedOut()) {
            owed.onTimedOut(position, announcedThrough, wallMicros, changes);
        }
    }

    private void expire(List<BatchId> batches, long wallMicros, List<Change> changes) {
        batches.forEach(batch -> owed.onExpired(batch, announcedThrough, wallMicros, changes));
    }

    private void place(Placement next, List<Change> changes) {
        if (next.version() == placement.version() + 1) {
            placement = next;
            placementIndex = index;
            changes.add(new Change.Placed(next, lastPosition));
        }
    }

    private static Map<String, Grant> byHash(Stream<Grant> grants) {
        return grants.collect(
                Collectors.toMap(Grant::tokenHash, grant -> grant, (first, _) -> first, LinkedHashMap::new));
    }
}
