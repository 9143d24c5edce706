package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Guarded;
import ringwatch.base.model.Operation;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Signature;
import ringwatch.base.model.SignedChange;
import ringwatch.base.model.Since;

/**
 * The changes that wait for a second name. Every batch passes here at its place in the log, under the rules in force there, so no
 * call and no race can go round it. Owned by the front loop.
 *
 * <p>The bounds decide which batches are saved, so they are part of the format.
 */
public final class Approvals {
    /** For each name, so that nobody can crowd out the others. */
    public static final int MAX_WAITING = 1000;

    /** So many are remembered after their end, for answers that come again or late. */
    private static final int MAX_ENDED = 1000;

    private static final int MAX_LARGE_ENDED = 8;
    private static final long MAX_WAITING_BYTES_OF_ONE = 8 << 20;

    /** Every node holds them on its heap, and in each checkpoint. */
    private static final long MAX_WAITING_BYTES = 32 << 20;

    /** The order is part of the stored format. */
    public enum Status {
        WAITING,
        APPROVED,
        DECLINED,
        /** Its transfer was released or rejected in another way, or its case has had another verdict. */
        OVERTAKEN,
        /** The token that asked for it was revoked or rotated, or has expired. */
        REVOKED,
        @Since(6)
        WITHDRAWN;

        /** What an answer makes of a request. */
        public static Status after(ApprovalRequest request, String answerer, boolean approves) {
            return approves ? APPROVED : request.signature().isBy(answerer) ? WITHDRAWN : DECLINED;
        }
    }

    /**
     * A request, and unless it waits, who answered it or resolved its transfer, and at which position.
     *
     * @param folderTokenId which token of the cluster's folder it rests on, while it waits and once that is known
     * @param isOnRecord it ended in a format that saves every no on its subject
     */
    public record Entry(
            ApprovalRequest request,
            Status status,
            String endedBy,
            long endedAt,
            @Since(5) String folderTokenId,
            @Since(7) boolean isOnRecord) {
        public Entry(ApprovalRequest request, Status status, String endedBy, long endedAt, String folderTokenId) {
            this(request, status, endedBy, endedAt, folderTokenId, false);
        }

        /** A no to lifting an account's protection, which no shard knows of. */
        boolean isOnlyRecordOfANo() {
            return !isOnRecord
                    && (status == Status.DECLINED || status == Status.WITHDRAWN)
                    && request.subject()
                            .filter(on -> on.target() == Action.Target.ACCOUNT)
                            .isPresent();
        }

        public Entry(ApprovalRequest request, Status status, String endedBy, long endedAt) {
            this(request, status, endedBy, endedAt, "");
        }

        /** The token of the earlier cluster's folder is now a grant like any other, and what it asked for depends on that. */
        Entry restoredWith(Grant formerFolderToken) {
            var asker = request.signature();
            if (!asker.isOfFolder()) {
                return this;
            }
            var signature = new Signature(
                    asker.who(), Grant.idOf(formerFolderToken.tokenHash()), asker.atMicros(), null, false);
            return new Entry(
                    new ApprovalRequest(
                            request.id(), request.position(), request.alertsThrough(), signature, request.change()),
                    status,
                    endedBy,
                    endedAt,
                    "",
                    isOnRecord);
        }
    }

    private final Grants grants;

    /** Ranked by their positions. */
    private RequestList waiting = RequestList.EMPTY;

    private RequestList ended = RequestList.EMPTY;
    /** Those that {@linkplain Entry#isOnlyRecordOfANo must not be forgotten}. No further one comes from format 7 on. */
    private RequestList refused = RequestList.EMPTY;

    private boolean recordsRefusals;
    private long endings;
    private boolean boundsBytes;

    /** What the batch that is being saved answers. Its change may end so many others that this one is forgotten meanwhile. */
    private Optional<Entry> answered = Optional.empty();

    Approvals(List<Entry> state, Grants grants, int format) {
        this.grants = grants;
        for (var entry : state) {
            if (entry.status == Status.WAITING) {
                keepWaiting(entry);
            } else {
                ended = ended.with(++endings, entry);
            }
        }
        onFormat(format);
    }

    void onFormat(int format) {
        boundsBytes = LogRule.BOUNDS_REQUESTS_IN_BYTES.holdsIn(format);
        recordsRefusals = LogRule.REMARKS_ARE_WRITTEN.holdsIn(format);
        for (var item : List.copyOf(ended.items(new RequestList.Key.All()))) {
            if (recordsRefusals && item.entry().isOnlyRecordOfANo()) {
                refused = refused.with(item.rank(), item.entry());
                ended = ended.without(item.entry().request().id());
            }
        }
        forgetEnded();
    }

    /** Those that wait now above a position, oldest first. Any thread may go through them. */
    public Stream<ApprovalRequest> waitingAbove(long position) {
        return waiting.above(position).map(Entry::request);
    }

    /** The releases and outcomes that wait for the transfer at a position, oldest first. */
    public Stream<ApprovalRequest> waitingOn(long transferPosition) {
        return waiting(new RequestList.Key.Transfer(transferPosition));
    }

    /** Gives those on a subject that wait now, and then those that have lately ended. Any thread may ask it. */
    public Function<Thing.Actions, List<Entry>> bySubject() {
        var lists = List.of(waiting, refused, ended);
        return subject -> lists.stream()
                .flatMap(list -> list.under(new RequestList.Key.Subject(subject)))
                .toList();
    }

    public Optional<Entry> find(String id) {
        return waiting.find(id).or(() -> ended.find(id)).or(() -> refused.find(id));
    }

    /** Those that wait, and then those that have lately ended. */
    public List<Entry> state() {
        return snapshot().get();
    }

    /** The same as of now, which any thread may list later. */
    public Supplier<List<Entry>> snapshot() {
        var lists = List.of(waiting, refused, ended);
        return () -> lists.stream()
                .flatMap(list -> list.under(new RequestList.Key.All()))
                .toList();
    }

    /** Why a batch may not be saved at all. Its token must be in force. */
    Optional<String> objectionTo(List<Event> events, boolean isChunk, @Nullable String tokenHash, Guard guard) {
        var rules = guard.rules();
        var unsound =
                events.stream().flatMap(event -> flawOf(event, rules).stream()).findFirst();
        var answer = answerIn(events);
        if (unsound.isPresent()) {
            return unsound;
        } else if (answer != null) {
            return objectionTo(answer, events, grants.of(tokenHash), guard.format());
        }
        var signature = grants.sign(tokenHash, 0);
        var asked = events.stream()
                .flatMap(event -> guard.of(event, signature).stream())
                .toList();
        if (asked.isEmpty()) {
            return Optional.empty();
        } else if (isChunk) {
            return Optional.of("an import cannot save what needs a second approval");
        }
        var further = asked.stream()
                .map(change -> new ApprovalRequest("", 0, 0, signature, change))
                .filter(request -> !LogRule.KNOWS_REPEATED_REQUESTS.holdsIn(guard.format())
                        || firstCopyOf(request).isEmpty())
                .limit(MAX_WAITING + 1)
                .toList();
        return wantOfRoom(signature, further);
    }

    private Optional<String> wantOfRoom(Signature asker, List<ApprovalRequest> further) {
        var hers = waiting.items(new RequestList.Key.Person(asker.person()));
        if (hers.size() + further.size() > MAX_WAITING) {
            return Optional.of("at most " + MAX_WAITING + " changes of one name can wait for a second approval");
        } else if (!boundsBytes || further.isEmpty()) {
            return Optional.empty();
        }
        long bytes = further.stream().mapToLong(RequestList::bytesOf).sum();
        if (hers.stream().mapToLong(RequestList.Item::bytes).sum() + bytes > MAX_WAITING_BYTES_OF_ONE) {
            return Optional.of("at most %d MiB of one name's changes can wait for a second approval. Have some answered"
                    .formatted(MAX_WAITING_BYTES_OF_ONE >> 20));
        }
        return waiting.bytes() + bytes > MAX_WAITING_BYTES
                ? Optional.of("at most %d MiB of changes can wait for a second approval. Have some answered"
                        .formatted(MAX_WAITING_BYTES >> 20))
                : Optional.empty();
    }

    /** What a batch saves from a position on: a request in the place of each change that needs a second name. */
    List<Event> holdBack(List<Event> events, Signature signature, Guard guard, long firstPosition, long alerts) {
        answered = Optional.ofNullable(answerIn(events)).flatMap(answer -> waiting.find(answer.requestId()));
        if (events.size() == 1 && events.getFirst() instanceof Event.SignedIn signIn) {
            return List.of(grants.named(signIn, guard.format()));
        } else if (!guard.rules().hasSecondApprovals() || answerIn(events) != null) {
            return events;
        }
        var saved = new ArrayList<Event>(events.size());
        for (var each = events.iterator(); each.hasNext(); ) {
            var event = each.next();
            var change = guard.of(event, signature).orElse(null);
            if (change != null) {
                saved.add(new Event.Requested(requestFor(change, signature, firstPosition + saved.size(), alerts)));
                if (change instanceof Event.Acted(var action) && action.flag().isPresent() && each.hasNext()) {
                    each.next();
                }
            } else {
                saved.add(event);
            }
        }
        return saved;
    }

    /** An approved change is that of the name which asked for it, and a sign-in that of its session. */
    List<SignedChange> sign(List<Saved> batch, Signature sender) {
        var ofChanges = switch (batch.getLast().event()) {
            case Event.Answered answer
            when answer.approves() ->
                approved(find(answer.requestId()).orElseThrow().request.signature(), sender);
            case Event.SignedIn signIn -> grants.sign(signIn.session().tokenHash(), sender.atMicros());
            case Event.Payment _,
                    Event.Reference _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Event.SignedOut _,
                    Event.Acted _,
                    Event.OutcomeTold _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.Upkeep _ -> sender;
        };
        return batch.stream()
                .map(saved -> new SignedChange(
                        saved.position(), saved.event() instanceof Event.Answered ? sender : ofChanges, saved.event()))
                .toList();
    }

    void note(Saved saved, int format) {
        long position = saved.position();
        switch (saved.event()) {
            case Event.Requested(var request)
            when request.isResend()
                    && !vouchesForAllBefore(request.change())
                    && !(LogRule.KNOWS_REPEATED_REQUESTS.holdsIn(format) && isAskedAnew(request)) -> {}
            case Event.Requested(var request) -> keepWaiting(new Entry(request, Status.WAITING, "", 0));
            case Event.Answered(var id, boolean approves, var by, long _, boolean _) -> {
                var request = find(id).or(() -> answered).orElseThrow().request;
                end(request, Status.after(request, by, approves), by, position);
            }
            case Event.Acted(var action)
            when action.verb().resolvesTransfer() ->
                endAll(releasesOf(action.transferPosition()), Status.OVERTAKEN, action.by(), position);
            case Event.Acted(var action)
            when action.verb().isVerdict() ->
                endAll(
                        waiting(new RequestList.Key.Subject(new Thing.Actions(action.target(), action.subject()))),
                        Status.OVERTAKEN,
                        action.by(),
                        position);
            case Event.OutcomeTold(var outcome)
            when LogRule.OUTCOMES_END_REQUESTS.holdsIn(format) ->
                endAll(
                        Stream.concat(
                                releasesOf(outcome.transferPosition()),
                                requestsFor(outcome).filter(_ -> LogRule.OUTCOMES_WAIT_AS_ASKED.holdsIn(format))),
                        Status.OVERTAKEN,
                        outcome.by(),
                        position);
            case Event.TokenRevoked(var hash) ->
                endAll(waiting(new RequestList.Key.AskedWith(Grant.idOf(hash))), Status.REVOKED, "", position);
            case Event.Operated(Operation.Rotation rotation) -> onFolderToken(rotation.tokenId(), position);
            case Event.Payment _,
                    Event.Reference _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.TokenGranted _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Event.SignedIn _,
                    Event.SignedOut _,
                    Event.Acted _,
                    Event.OutcomeTold _,
                    Event.Condition _,
                    Event.Traced _,
                    Event.ImportBegan _,
                    Event.ImportEnded _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.MemberChanged _,
                    Event.Operated _ -> {}
        }
    }

    private ApprovalRequest requestFor(Guarded change, Signature signature, long position, long alerts) {
        var own = new ApprovalRequest(ApprovalRequest.idAt(position, signature), position, alerts, signature, change);
        return firstCopyOf(own)
                .map(first -> new ApprovalRequest(first.id(), position, alerts, signature, change))
                .orElse(own);
    }

    private Optional<ApprovalRequest> firstCopyOf(ApprovalRequest request) {
        return waiting(RequestList.Key.Wish.of(request))
                .filter(request::repeats)
                .findFirst();
    }

    private Stream<ApprovalRequest> waiting(RequestList.Key key) {
        return waiting.under(key).map(Entry::request);
    }

    private void keepWaiting(Entry entry) {
        waiting = waiting.with(entry.request.position(), entry);
    }

    /** A sign-in's request rests on the provider as it was set then. A restore switches that off. */
    void endOrphans(long position) {
        var provider = grants.signIns.setting().filter(now -> now.provider().enabled());
        long lastOrphan = provider.map(SignIns.Setting::position).orElse(Long.MAX_VALUE);
        endAll(
                waiting(new RequestList.Key.BySession()).takeWhile(request -> request.position() <= lastOrphan),
                Status.REVOKED,
                "",
                position);
    }

    /** Format 4 did not say which token of a folder had asked, so any may have been rotated since. */
    void endAllOfFolders(long position) {
        endAll(waitingAbove(0).filter(request -> request.signature().mayBeOfAFolder()), Status.REVOKED, "", position);
    }

    /** Ends the requests of any other token of the cluster's folder. Those that name none yet are of this one. */
    void onFolderToken(String id, long position) {
        if (id.isEmpty()) {
            return;
        }
        // All that name a token name the same.
        var known = new RequestList.Key.OfFolder(true);
        if (waiting.under(known).limit(1).anyMatch(entry -> !entry.folderTokenId.equals(id))) {
            endAll(waiting(known), Status.REVOKED, "", position);
        }
        waiting(new RequestList.Key.OfFolder(false))
                .forEach(request -> keepWaiting(new Entry(request, Status.WAITING, "", 0, id)));
    }

    /** Ends the requests that would put a revoked token in force. */
    void onRevoked(String tokenHash, long position) {
        endAll(waiting(new RequestList.Key.Granting(tokenHash)), Status.REVOKED, "", position);
    }

    private Optional<String> flawOf(Event event, Rules rules) {
        if (event instanceof Event.SignedIn signIn) {
            return grants.byHash().containsKey(signIn.session().tokenHash())
                    ? Optional.of("this token has a session already")
                    : grants.signIns.objectionTo(signIn);
        }
        if (!(event instanceof Event.RulesChanged change)) {
            return Optional.empty();
        }
        var after = rules.after(change, 0);
        if (change.fields().contains(Rules.Field.SECOND_APPROVAL_FROM)
                && after.hasSecondApprovals()
                && !grants.hasTwoAdmins()) {
            return Optional.of("second_approval_from needs two admins' names. Create a token for another admin first");
        }
        return after.hasHalfAnExpiry() ? Optional.of("hold_for and on_expiry are set together") : Optional.empty();
    }

    private Optional<String> objectionTo(Event.Answered answer, List<Event> batch, Grant sender, int format) {
        var entry = waiting.find(answer.requestId()).orElse(null);
        if (entry == null) {
            return Optional.of("it waits no longer");
        } else if (answer.approves() && grants.isDisabled(entry.request.signature())) {
            return Optional.of("the token that asked for it has not been enabled since the restore");
        }
        return batch.equals(entry.request.answeredBy(sender.name(), answer.approves(), answer.atMicros(), format))
                ? entry.request
                        .barTo(sender.name(), sender.role(), answer.approves(), format)
                        .or(() -> grants.signIns
                                .barToPairing(entry.request.signature(), sender)
                                .filter(_ -> answer.approves()))
                : Optional.of("it is not the change that was asked for");
    }

    private void endAll(Stream<ApprovalRequest> which, Status status, String by, long position) {
        which.forEach(request -> end(request, status, by, position));
    }

    /** An approved release has ended its own request already, as any release does. */
    private void end(ApprovalRequest request, Status status, String by, long position) {
        waiting = waiting.without(request.id());
        ended = ended.with(++endings, new Entry(request, status, by, position, "", recordsRefusals));
        forgetEnded();
    }

    /** Large ones have a bound of their own, so that they push no others out. */
    private void forgetEnded() {
        ended = (boundsBytes ? ended.withLast(MAX_LARGE_ENDED, new RequestList.Key.Large()) : ended)
                .withLast(MAX_ENDED, new RequestList.Key.All());
    }

    /**
     * Whether it is saved only if its sender has seen all that would stop its approval. Any other may be a late copy, and keeps its
     * first position: an action may come with no view, and an exemption's view does not cover the mule flag.
     */
    private static boolean vouchesForAllBefore(Guarded change) {
        return switch (change) {
            case Event.Acted _ -> false;
            case Event.Flagged flagged -> flagged.flag() != Flag.EXEMPT_ACCOUNT && flagged.flag() != Flag.TRUSTED;
            case Event.RulesChanged _,
                    Event.TokenGranted _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Guarded.Data _ -> true;
        };
    }

    /** A release or a verdict whose author has seen its first request is no late copy of that. */
    private boolean isAskedAnew(ApprovalRequest request) {
        return request.change() instanceof Event.Acted(var action)
                && action.target() != Action.Target.ACCOUNT
                && find(request.id())
                        .filter(first -> first.request.position() <= action.seen())
                        .isPresent();
    }

    private Stream<ApprovalRequest> requestsFor(PaymentOutcome saved) {
        return waitingOn(saved.transferPosition())
                .filter(request -> request.outcome()
                        .filter(asked -> asked.kind() == saved.kind() && asked.isOfSameReturn(saved))
                        .isPresent());
    }

    private Stream<ApprovalRequest> releasesOf(long transferPosition) {
        return waitingOn(transferPosition).filter(request -> request.change() instanceof Event.Acted);
    }

    private static Signature approved(Signature asker, Signature approver) {
        return new Signature(asker.who(), asker.tokenId(), approver.atMicros(), approver.who(), asker.bySession());
    }

    private static Event.@Nullable Answered answerIn(List<Event> batch) {
        return !batch.isEmpty() && batch.getLast() instanceof Event.Answered answer ? answer : null;
    }
}
