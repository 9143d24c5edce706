package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Operation;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Signature;
import ringwatch.base.model.Subject;
import ringwatch.cluster.ledger.OwedChecks.Moment;

/** A pure function of the log's entries. Owned by the front loop; the placement, the policy and the tokens may be read anywhere. */
public final class Ledger {
    private static final int KEPT_BACKUPS = 16;

    private Announcements announcements;
    private long index;
    private long term;
    private long lastPosition;
    private volatile Stamps stamps;
    private long placementIndex;
    private OwedChecks owed;
    private Repeats repeats;
    private ImportedFiles files;
    private FormatHistory formats;
    private Preconditions preconditions;
    private volatile Parcels parcels;
    private volatile Policy policy;
    private Aging aging;
    private Approvals approvals;
    private LedgerAmendments amendments;
    private List<String> backups;
    private Archives archives;
    private Operations operations;
    private BankMules bankMules;
    private volatile Grants grants;
    private volatile Placement placement;
    private volatile long appliedThrough;
    private volatile int format;
    private volatile boolean hasFirstSubmitters;

    public Ledger(LedgerState state) {
        load(state);
    }

    /** Becomes another node's ledger. */
    public void load(LedgerState state) {
        index = state.index();
        term = state.term();
        lastPosition = state.lastPosition();
        stamps = new Stamps(state.lastStampMicros());
        placementIndex = state.placementIndex();
        announcements = new Announcements(state);
        parcels = new Parcels(state.parcels());
        owed = new OwedChecks(state.decisions());
        repeats = new Repeats(state.seen().batches());
        files = new ImportedFiles(state.seen());
        formats = new FormatHistory(state);
        format = formats.inForce();
        preconditions = new Preconditions(state);
        appliedThrough = lastPosition;
        policy = state.policy();
        aging = new Aging(state.aging());
        grants = new Grants(state.grants(), state.signIns());
        approvals = new Approvals(state.approvals(), grants, format);
        bankMules = new BankMules(state.bankMules());
        amendments = new LedgerAmendments(this, grants, preconditions, files, bankMules);
        backups = state.backups();
        archives = new Archives(state.archives());
        operations = new Operations(state.operations());
        placement = state.placement();
        hasFirstSubmitters = FirstSubmitters.areInForce(policy, settings());
    }

    public LedgerState state() {
        return new LedgerState(
                index,
                term,
                lastPosition,
                stamps.lastMicros(),
                announcedThrough(),
                announcements.waiting().withoutHandles(),
                owed.state(format),
                files.state(repeats.state(), format),
                policy,
                grants(),
                placement,
                placementIndex,
                aging.state(),
                announcements.cutoff(),
                formats.state(),
                preconditions.state(format),
                approvals.state(),
                grants.signIns.state(),
                backups,
                parcels.state(announcements.waiting().handles()),
                archives.state(),
                operations.state(),
                bankMules.state());
    }

    public List<Change> apply(Envelope.Opened entry) {
        return apply(entry, Ending.NEVER);
    }

    /** For a restore that ends before its archive does. */
    public List<Change> apply(Envelope.Opened entry, Ending ending) {
        Invariant.check(entry.index() > index, "entries come in order", entry.index());
        index = entry.index();
        var changes = new ArrayList<Change>();
        enterFormatOf(entry);
        policy = policy.inFormat(format);
        archives.onEntry(entry, placement, format);
        if (!ending.isReached(lastPosition)) {
            age(entry, changes);
        }
        long wallMicros = entry.wallMicros();
        var agreement = entry.uptime().map(Proposal.Uptime::agreement).orElse(Agreement.UNCHECKED);
        stamps.onEntry(wallMicros, agreement);
        aging.date(entry, agreement, lastPosition);
        if (agreement != Agreement.UNHEARD && !ending.isReached(lastPosition)) {
            endTokens(wallMicros, changes);
        }
        if (entry.term() > term && entry.format() == 1) {
            // Release 0.1.0 showed a timeout for all that a change of leader found undecided.
            owed.onOverdue(lastPosition, new Moment(wallMicros, announcedThrough(), format, changes));
        }
        term = Math.max(term, entry.term());
        for (var proposal : entry.proposals()) {
            var moment = new Moment(wallMicros, announcedThrough(), format, changes);
            switch (ending.cut(proposal, lastPosition)) {
                case null -> {}
                case Proposal.Transfers(var packed) -> save(packed, ending, changes);
                case Proposal.Amended(var batch, var permit, var precondition) ->
                    amendments.amendOrLapse(batch, permit, precondition, wallMicros, changes);
                case Proposal.Batch batch -> save(batch, this::asOnceSaved, WriteSet::of, changes);
                case Proposal.Provided(var batch, var proviso)
                when amendments.holds(proviso, batch) -> save(batch, this::asOnceSaved, WriteSet::of, changes);
                case Proposal.Provided provided -> lapse(provided.batch().id(), changes);
                case Proposal.Turn turn -> lapse(turn.id(), changes);
                case Proposal.Notice notice -> announce(notice, wallMicros, changes);
                case Proposal.Judged judged -> judge(judged, moment);
                case Proposal.Overdue(long through) -> owed.onOverdue(through, moment);
                case Proposal.Verdicts verdicts -> judge(verdicts.asVouched(), moment);
                case Proposal.Expired(var batches) -> owed.onExpired(Set.copyOf(batches), moment);
                case Proposal.Place(var next) -> place(next, changes);
                case Proposal.Ordered order -> obey(order, wallMicros, changes);
                case Proposal.MakeRoom wish ->
                    aging.makeRoom(policy.cutoff(), wish, lastPosition + 1)
                            .ifPresent(cutoff -> saveOwn(new Event.Forgot(cutoff), changes));
                case Proposal.ResetStamps(long seenMicros) -> stamps.reset(seenMicros);
                case Proposal.Uptime _ -> {} // It has aged the ledger already.
                case Proposal.Archival(var note) -> archives.note(note);
                case Proposal.Trim(long allowedIndex) -> {
                    long throughIndex = archives.trim(allowedIndex);
                    parcels.onTrimmed(throughIndex);
                    changes.add(new Change.Trimmed(throughIndex));
                }
            }
        }
        hasFirstSubmitters = FirstSubmitters.areInForce(policy, settings());
        appliedThrough = lastPosition;
        return changes;
    }

    private void enterFormatOf(Envelope.Opened entry) {
        int before = format;
        if (format < 6 && entry.format() >= 6) {
            policy = FirstSubmitters.in(policy, grants(), lastPosition + 1);
        }
        formats.reach(entry.format(), lastPosition);
        format = formats.inForce();
        if (format > before) {
            approvals.onFormat(format);
        }
        if (LogRule.SHARES_RECENT_ALERTS.beginsBetween(before, format)) {
            preconditions.beginAlertsAfter(owed.alerts());
        }
        if (LogRule.ENDS_ORPHANED_REQUESTS.beginsBetween(before, format)) {
            approvals.endAllOfFolders(lastPosition);
        }
        if (LogRule.ENDS_ORPHANED_REQUESTS.holdsIn(format) && (format > before || entry.term() > term)) {
            approvals.endOrphans(lastPosition);
        }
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

    /** The last position of the last whole entry. Any thread may ask. */
    public long appliedThrough() {
        return appliedThrough;
    }

    /** The format in force, which is that of the last entry: no node writes a later one. Any thread may ask. */
    public int format() {
        return format;
    }

    /** The last position that was saved before a format came into force. It must be 3 or later. */
    public long savedBefore(int laterFormat) {
        return formats.savedBefore(laterFormat, lastPosition);
    }

    public SettingHistory settings() {
        return preconditions.settings();
    }

    /** See {@link FirstSubmitters}. Any thread may ask. */
    public boolean hasFirstSubmitters() {
        return hasFirstSubmitters;
    }

    public long announcedThrough() {
        return announcements.through();
    }

    /** The highest trim among the entries applied here. Earlier ones lie below the state that this ledger began from. */
    public long trimmedThrough() {
        return parcels.floorIndex();
    }

    public OwedChecks owed() {
        return owed;
    }

    public Policy policy() {
        return policy;
    }

    public Stamps stamps() {
        return stamps;
    }

    public Aging aging() {
        return aging;
    }

    /** Every transfer through this position is announced, and its checks have ended. */
    public long checkedThrough() {
        return Math.min(announcedThrough(), owed.oldest() - 1);
    }

    public Placement placement() {
        return placement;
    }

    /** The index of the entry that set the placement. */
    public long placementIndex() {
        return placementIndex;
    }

    public List<Grant> grants() {
        return grants.all();
    }

    /** It never changes. The ledger takes a new one instead. */
    public Map<String, Grant> grantsByHash() {
        return grants.byHash();
    }

    public Optional<Grant> grant(String tokenHash) {
        return grants.inForce(tokenHash);
    }

    /** Any thread may ask. */
    public Optional<SignIns.Setting> provider() {
        return grants.signIns.setting();
    }

    public Approvals approvals() {
        return approvals;
    }

    public Archives archives() {
        return archives;
    }

    public Operations operations() {
        return operations;
    }

    public boolean hasBegunBackup(String id) {
        return backups.contains(id);
    }

    public List<Integer> chunksOf(String fileDigest) {
        return files.chunksOf(fileDigest);
    }

    /** True only if the retention has forgotten all that was saved of a file. */
    public boolean hasForgotten(String fileDigest) {
        return Math.max(files.savedThrough(fileDigest), savedBefore(5))
                <= policy.cutoff().records();
    }

    public Optional<ImportTrail> trailOf(String fileDigest) {
        return files.of(fileDigest);
    }

    /** True only if nobody else has saved a row of the same kind as these since their file's import began. */
    public boolean isAloneIn(String fileDigest, Events rows) {
        return files.isAlone(fileDigest, rows);
    }

    /** One that ends this long after the last entry was made, and so no later than this long from now. */
    public Permit permit(long lifeMicros, @Nullable String tokenHash) {
        return new Permit(term, aging.leaderMicros() + lifeMicros, tokenHash);
    }

    public boolean holds(Precondition precondition, Events events, @Nullable Chunk chunk) {
        return preconditions.holds(precondition, events, chunk, policy.cutoff())
                && (!(events instanceof Events.Parcelled handle)
                        || (parcels.admits(handle.parcel(), placement) && knowsAllMules(handle.mulesThrough())));
    }

    /** Any thread may ask it how far they are released. */
    public Parcels parcels() {
        return parcels;
    }

    /** Whether a handle would count now, from a node that knows the flags through a position. */
    public boolean takesParcels(long mulesThrough) {
        return parcels.hasRoom() && knowsAllMules(mulesThrough);
    }

    /** Ledgers that were stored in earlier formats do not know their last flag. */
    private boolean knowsAllMules(long through) {
        return through >= Math.max(parcels.lastFlagPosition(), savedBefore(4));
    }

    public LedgerAmendments amendments() {
        return amendments;
    }

    private void judge(Proposal.Judged judged, Moment moment) {
        var changes = moment.changes();
        int before = changes.size();
        owed.onJudged(new Outcomes(judged), moment);
        for (var change : changes.subList(before, changes.size())) {
            if (change instanceof Alerted alerted) {
                preconditions.note(alerted);
            }
        }
    }

    /** It keeps its place in its sender's order, and saves nothing. */
    void lapse(BatchId id, List<Change> changes) {
        if (isInTurn(id.sender(), id.sequence(), changes)) {
            changes.add(new Change.Lapsed(id));
        }
    }

    private void age(Envelope.Opened entry, List<Change> changes) {
        aging.onEntry(
                entry,
                entry.term() > term,
                () -> new Aging.Progress(
                        checkedThrough(),
                        owed.rows(),
                        owed.alerts(),
                        LogRule.NOTES_WHAT_IS_FORGOTTEN.holdsIn(format) ? announcedThrough() : 0));
        preconditions.forgetThrough(() -> aging.progressAtAge(RecentWrites.KEPT_MICROS));
        aging.beyond(policy.cutoff(), aging.retention(), lastPosition + 1, format)
                .ifPresent(cutoff -> saveOwn(new Event.Forgot(cutoff), changes));
        preconditions
                .uuids()
                .forgetThrough(() -> Math.max(
                        aging.progressAtAge(RecentUuids.KEPT_MICROS).position(),
                        policy.cutoff().records()));
    }

    private Saved saveOwn(Event event, List<Change> changes) {
        var saved = new Saved(++lastPosition, event);
        takeEffect(saved, BatchId.LEDGER);
        var events = SavedEvents.of(List.of(saved));
        announcements.onSaved(events);
        changes.add(new Change.Accepted(BatchId.LEDGER, events));
        return saved;
    }

    void saveOwn(Event event, Signature signature, List<Change> changes) {
        changes.add(new Change.Signed(approvals.sign(List.of(saveOwn(event, changes)), signature), policy.rules()));
    }

    private void endTokens(long wallMicros, List<Change> changes) {
        for (var hash : grants.signIns.takeEndedByRestore()) {
            saveOwn(
                    new Event.SignedOut(hash),
                    new Signature(Signature.RESTORE, null, wallMicros, null, false),
                    changes);
        }
        for (var grant : grants.expiredAt(wallMicros)) {
            var expiry = new Signature(Signature.EXPIRY, null, wallMicros, null, false);
            if (grant.role() == Grant.Role.BANK && LogRule.NOTES_FORMER_BANKS.holdsIn(format)) {
                saveOwn(BankNotes.of(grant.name(), Signature.EXPIRY, wallMicros), expiry, changes);
            }
            var hash = grant.tokenHash();
            saveOwn(grant.isSession() ? new Event.SignedOut(hash) : new Event.TokenRevoked(hash), expiry, changes);
        }
    }

    private void obey(Proposal.Ordered order, long wallMicros, List<Change> changes) {
        if (order.tokenHash() != null && grant(order.tokenHash()).isEmpty()) {
            return;
        }
        boolean counts = order.placement() != null
                ? place(order.placement(), changes)
                : switch (order.event()) {
                    case Event.BackupBegan(var id) -> !hasBegunBackup(id);
                    case Event.Operated(Operation.ClockReset(long seenMicros)) -> stamps.reset(seenMicros);
                    case Event.Operated(var operation) -> !operations.has(operation);
                    case Event.Payment _,
                            Event.Reference _,
                            Event.Numbered _,
                            Event.Setting _,
                            Event.Access _,
                            Event.Handling _,
                            Event.Condition _,
                            Event.Traced _,
                            Event.ImportBegan _,
                            Event.ImportEnded _,
                            Event.FileImported _,
                            Event.MemberChanged _ -> false;
                };
        if (counts) {
            saveOwn(order.event(), grants.sign(order.tokenHash(), wallMicros), changes);
        }
    }

    /** Whether remembering the chunk would keep the ledger within its bound. */
    public boolean hasRoomFor(Chunk chunk) {
        return files.hasRoomFor(chunk, format);
    }

    /** The position for a batch of transfers to cite as it leaves, so that the log can tell its age wherever it lies meanwhile. */
    public long positionToCite() {
        return LogRule.GIVES_UP_STALE_TRANSFERS.holdsIn(format) ? lastPosition : Proposal.Transfers.NO_LOOK_UP;
    }

    /** Whether a copy may have been saved and forgotten since. No retention, however short, makes a prompt batch stale. */
    private boolean isStale(long cited) {
        return LogRule.GIVES_UP_STALE_TRANSFERS.holdsIn(format)
                && cited < policy.cutoff().records()
                && cited < aging.progressAtAge(Proposal.Transfers.LIFE_MICROS).position();
    }

    private void save(byte[] packed, Ending ending, List<Change> changes) {
        var accepted = new AcceptedTransfers(packed, lastPosition, stamps, ending);
        for (var batch = new LiveBatches(packed); batch.nextBatch(); ) {
            accepted.read(
                    batch,
                    isInTurn(batch.sender, batch.sequence, changes),
                    preconditions.uuids().knowsAllAfter(batch.lookedUpAt) && !isStale(batch.lookedUpAt));
        }
        var transfers = new SavedEvents.Batch(
                LogRule.JOINS_SPELLINGS.holdsIn(format)
                        ? preconditions.uuids().inFirstSpellings(accepted.transfers(), lastPosition + 1)
                        : accepted.transfers());
        var events = SavedEvents.of(lastPosition + 1, transfers);
        if (!events.isEmpty()) {
            owed.add(new Block(lastPosition + 1, transfers, policy), BatchId.ANY);
            announcements.onSaved(events);
            lastPosition += events.size();
            aging.onSaved(transfers.events, lastPosition);
        }
        changes.add(accepted.savedAs(events));
    }

    private boolean isInTurn(long sender, long sequence, List<Change> changes) {
        if (repeats.isAhead(sender, sequence)) {
            changes.add(new Change.OutOfTurn(new BatchId(sender, sequence)));
        }
        return repeats.take(sender, sequence);
    }

    List<Saved> save(
            Proposal.Batch batch,
            UnaryOperator<Events> asSaved,
            Function<Events, WriteSet> writes,
            List<Change> changes) {
        if (!isInTurn(batch.id().sender(), batch.id().sequence(), changes)) {
            return List.of();
        }
        boolean isNew = batch.chunk() == null || files.take(batch.chunk());
        var taken = isNew ? asSaved.apply(batch.events()) : new Events.Plain(List.of());
        var events = SavedEvents.of(lastPosition + 1, taken);
        files.note(taken, batch.chunk(), lastPosition);
        lastPosition += events.size();
        aging.onSaved(taken, lastPosition);
        if (LogRule.NOTES_WHAT_IS_FORGOTTEN.holdsIn(format) && isNew && batch.chunk() != null) {
            files.onSaved(batch.chunk().fileDigest(), lastPosition, format);
        }
        events.forEachHandle((handle, last) -> parcels.onSaved(handle.parcel(), last));
        preconditions.note(writes.apply(taken), batch.chunk(), events, lastPosition);
        events.forEachPlain(saved -> takeEffect(saved, batch.id()));
        announcements.onSaved(events);
        changes.add(new Change.Accepted(batch.id(), events));
        return events;
    }

    /** The events of a batch from before format 4. */
    private Events asOnceSaved(Events events) {
        return events instanceof Events.Plain(var plain)
                ? preconditions.underConditions(
                        plain.stream().map(this::stamp).toList(), lastPosition + 1, policy.cutoff())
                : events;
    }

    /** Only 0.1.0 sent live transfers among other events. */
    private Event stamp(Event event) {
        if (event instanceof Event.Live(var transfer) && transfer.stamped()) {
            return new Event.Live(transfer.stampedAt(stamps.next()));
        }
        return event;
    }

    private void takeEffect(Saved saved, BatchId batch) {
        grants.note(saved);
        approvals.note(saved, format);
        policy = policy.after(saved);
        switch (saved.event()) {
            case Event.Live(var transfer) -> owed.add(Block.of(new Subject(saved.position(), transfer, policy)), batch);
            case Event.BackupBegan(var id) -> {
                archives.onBackupBegan();
                backups = Stream.concat(Stream.of(id), backups.stream())
                        .limit(KEPT_BACKUPS)
                        .toList();
            }
            case Event.Flagged(var account, var flag, boolean remove)
            when flag == Flag.MULE -> {
                parcels.onFlagged(saved.position());
                if (remove) {
                    bankMules.onCleared(account);
                }
            }
            case Event.TokenRevoked(var hash)
            when LogRule.ENDS_ORPHANED_REQUESTS.holdsIn(format) -> approvals.onRevoked(hash, saved.position());
            case Event.Operated(var operation) -> operations.add(operation);
            case Event.RetentionChanged(var retention) -> aging.set(retention);
            case Event.ImportBegan began -> files.begin(began, saved.position(), format);
            case Event.ImportEnded(var digest) -> files.end(digest);
            case Event.History _,
                    Event.Account _,
                    Event.Identifier _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.RulesChanged _,
                    Event.Forgot _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Event.SignedIn _,
                    Event.SignedOut _,
                    Event.Handling _,
                    Event.Condition _,
                    Event.Traced _,
                    Event.FileImported _,
                    Event.MemberChanged _ -> {}
        }
    }

    private void announce(Proposal.Notice notice, long wallMicros, List<Change> changes) {
        if (announcements.counts(notice)) {
            Invariant.check(notice.through() <= lastPosition, "only what is saved is announced", notice.through());
            long from = announcedThrough() + 1;
            var announced = announcements.take(notice);
            parcels.onAnnounced(announced.through(), index);
            changes.add(announced);
            owed.onAnnounced(from, announced.voids(), new Moment(wallMicros, announced.through(), format, changes));
        }
    }

    private boolean place(Placement next, List<Change> changes) {
        boolean isNext = next.version() == placement.version() + 1;
        if (isNext) {
            placement = next;
            placementIndex = index;
            changes.add(new Change.Placed(next, lastPosition));
        }
        return isNext;
    }
}
