package ringwatch.cluster.ledger;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Signature;
import ringwatch.cluster.legacy.Proviso;

/** Whether a batch that is sent under conditions lapses, waits for a second name, or is saved and signed. Owned by the front loop. */
public final class LedgerAmendments {
    private final Ledger ledger;
    private final Grants grants;
    private final Preconditions preconditions;
    private final ImportedFiles files;
    private final BankMules bankMules;

    LedgerAmendments(
            Ledger ledger, Grants grants, Preconditions preconditions, ImportedFiles files, BankMules bankMules) {
        this.bankMules = bankMules;
        this.ledger = ledger;
        this.grants = grants;
        this.preconditions = preconditions;
        this.files = files;
    }

    /** Why no such batch may be saved now. The token must be in force, or null for that of the cluster's folder. */
    public Optional<String> objectionTo(
            Events events, @Nullable Chunk chunk, @Nullable String tokenHash, Precondition precondition) {
        var judged = toJudge(events);
        return ledger.approvals()
                .objectionTo(judged, chunk != null, tokenHash, guard(precondition))
                .or(() -> grants.wantOfRoom(judged).filter(_ -> hasBounds()))
                .or(() -> flaggingBank(tokenHash, precondition).flatMap(bank -> bankMules.wantOfRoom(bank, judged)));
    }

    private boolean hasBounds() {
        return LogRule.BOUNDS_TOKENS_AND_MULES.holdsIn(ledger.format());
    }

    /** A bank flags only on the premise that the accounts' rows name it. A switch's token does not say for which it acts. */
    private Optional<String> flaggingBank(@Nullable String tokenHash, Precondition precondition) {
        if (tokenHash != null && hasBounds() && !grants.of(tokenHash).role().isStaff()) {
            for (var read : precondition.reads()) {
                if (read instanceof Precondition.Thing.Row(Event.Account row)) {
                    return Optional.ofNullable(row.bank());
                }
            }
        }
        return Optional.empty();
    }

    /** Whoever sends it. */
    public Predicate<Event> needsSecondName(Precondition precondition) {
        var guard = guard(precondition);
        return event -> guard.of(event, grants.sign(null, 0)).isPresent();
    }

    /** Rows in columns are unpacked only if one may need a second name. */
    private List<Event> toJudge(Events events) {
        return events instanceof Events.Plain(var plain)
                ? plain
                : ledger.policy().rules().hasSecondApprovals()
                                && !events.isHistory()
                                && !(events instanceof Events.Parcelled)
                        ? events.asList()
                        : List.of();
    }

    private Guard guard(Precondition precondition) {
        return new Guard(
                ledger.format(),
                ledger.policy().rules(),
                ledger.aging().retention(),
                grants,
                new HashSet<>(precondition.reads()));
    }

    private boolean holds(Permit permit) {
        return permit.term() == ledger.term()
                && ledger.aging().leaderMicros() <= permit.untilMicros()
                && (permit.tokenHash() == null
                        || ledger.grant(permit.tokenHash()).isPresent());
    }

    boolean holds(Proviso old, Proposal.Batch batch) {
        return holds(new Permit(old.term(), old.untilMicros(), old.tokenHash()))
                && ledger.holds(Precondition.at(old.since()), batch.events(), batch.chunk())
                && old.premiseHolds(
                        ledger.aging().retention(),
                        premise -> ledger.holds(premise, new Events.Plain(List.of()), null));
    }

    void amendOrLapse(
            Proposal.Batch batch, Permit permit, Precondition precondition, long wallMicros, List<Change> changes) {
        if (!holds(permit)) {
            ledger.lapse(batch.id(), changes);
            return;
        }
        // Before the batch, so that it approves no request of a rotated token, and after it, for its own requests.
        ledger.approvals().onFolderToken(permit.folderTokenId(), ledger.lastPosition());
        if (ledger.holds(precondition, batch.events(), batch.chunk())
                && objectionTo(batch.events(), batch.chunk(), permit.tokenHash(), precondition)
                        .isEmpty()) {
            var bank = flaggingBank(permit.tokenHash(), precondition);
            var saved = amend(batch, precondition, grants.sign(permit.tokenHash(), wallMicros), changes);
            bank.ifPresent(name ->
                    bankMules.onFlagged(name, saved.stream().map(Saved::event).toList()));
            ledger.approvals().onFolderToken(permit.folderTokenId(), ledger.lastPosition());
        } else {
            ledger.lapse(batch.id(), changes);
        }
    }

    /** A file is signed once, and not its rows. */
    private List<Saved> amend(
            Proposal.Batch batch, Precondition precondition, Signature signature, List<Change> changes) {
        preconditions.endConditions();
        var rules = ledger.policy().rules();
        var provider = ledger.provider();
        var tokens = grants.byHash();
        var chunk = batch.chunk();
        boolean isOfNewFile = chunk != null && !files.hasChunkOf(chunk.fileDigest());
        var saved = ledger.save(
                batch,
                events -> events instanceof Events.Plain(var plain)
                        ? new Events.Plain(ledger.approvals()
                                .holdBack(
                                        plain,
                                        signature,
                                        guard(precondition),
                                        ledger.lastPosition() + 1,
                                        ledger.owed().alerts()))
                        : events,
                events -> WriteSet.of(events, precondition, ledger.format()),
                changes);
        if (chunk == null && !saved.isEmpty()) {
            var signed = ledger.approvals().sign(saved, signature);
            changes.add(new Change.Signed(signed, rules));
            saved.forEach(each -> raiseIfReport(each.event(), signature.atMicros(), changes));
            saved.forEach(each -> noteIfOpening(each, changes));
            if (LogRule.SIGNS_DISPLACED_OUT.holdsIn(ledger.format())) {
                grants.displacedBy(saved, tokens.values())
                        .forEach(session -> ledger.saveOwn(
                                new Event.SignedOut(session.tokenHash()),
                                signed.getFirst().signature(),
                                changes));
            }
        } else if (chunk != null && isOfNewFile && files.hasChunkOf(chunk.fileDigest())) {
            ledger.saveOwn(new Event.FileImported(chunk.fileDigest(), chunk.fileName()), signature, changes);
        }
        if (LogRule.ENDS_ORPHANED_REQUESTS.holdsIn(ledger.format())
                && !ledger.provider().equals(provider)) {
            ledger.approvals().endOrphans(ledger.lastPosition());
        }
        return saved;
    }

    private static void noteIfOpening(Saved saved, List<Change> changes) {
        if (saved.event() instanceof Event.Acted(var action) && action.verb() == Action.Verb.OPEN_CASE) {
            changes.add(new Change.Opened(saved.position(), action.alertsThrough()));
        }
    }

    private void raiseIfReport(Event event, long wallMicros, List<Change> changes) {
        if (event instanceof Event.Acted(var action)
                && action.verb() == Action.Verb.REPORT
                && action.opened() != null) {
            changes.add(new Change.Reported(
                    action.opened().raisedAs(ledger.owed().nextAlert(), ledger.announcedThrough(), wallMicros),
                    ledger.format()));
        }
    }
}
