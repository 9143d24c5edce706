package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.input.Times;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.pipeline.sink.Closings;

/** The actions on one subject in the order of their positions, and what they add up to. */
public record History(List<Entry> entries) {
    static final History EMPTY = new History(List.of());

    private static final int RECENT = 500;
    private static final long RESEND_MICROS = 60_000_000;

    /** A saved action. One that lost a race with a colleague's stays on record, and has no effect. */
    public record Entry(long position, Action action, boolean counts) {
        /** For telling someone that this stands in her way. */
        public String asCause() {
            return "%s chose %s on %s %s at %s%s"
                    .formatted(
                            action.by(),
                            action.verb().label(),
                            action.target().name().toLowerCase(Locale.ROOT),
                            action.subject(),
                            Times.format(action.atMicros()),
                            action.why().isEmpty() ? "" : ": “" + action.why() + "”");
        }
    }

    /** Of two that open the same case at once, the second is left out, as it would have been answered with the first. */
    History with(long position, Action action) {
        if (action.verb() == Action.Verb.OPEN_CASE && hasOpened(action.alertsThrough())) {
            return this;
        }
        var longer = new ArrayList<>(entries);
        longer.add(new Entry(position, action, clashOf(action).isEmpty()));
        return new History(longer.size() % RECENT == 0 ? withoutSettledPast(longer) : longer);
    }

    /**
     * A case or account can be worked for years. Of what is not recent, a closing goes together with the reopening that undid it,
     * and only so many of each other kind stay. The feed of changes has them all.
     */
    private static List<Entry> withoutSettledPast(List<Entry> all) {
        var past = all.subList(0, all.size() - RECENT);
        var closings = Set.copyOf(new History(past).closings());
        var counts = new EnumMap<Action.Verb, Integer>(Action.Verb.class);
        var kept = past.reversed().stream()
                .filter(entry -> entry.counts && (!isVerdict(entry.action) || closings.contains(entry)))
                .filter(entry -> counts.merge(entry.action.verb(), 1, Integer::sum) <= RECENT)
                .toList();
        return Stream.concat(kept.reversed().stream(), all.stream().skip(past.size()))
                .toList();
    }

    /**
     * The action that stands in the way of a new one. A transfer is resolved once and for all. A case is changed only by
     * someone who has seen what colleagues did to it, which may be the second name. Notes, flags and new cases get in nobody's way.
     */
    public Optional<Entry> clashOf(Action next) {
        if (next.verb() == Action.Verb.NOTE
                || next.verb() == Action.Verb.OPEN_CASE
                || next.verb() == Action.Verb.REPORT
                || (next.verb().isVerdict() && !next.approvedBy().isEmpty())) {
            return Optional.empty();
        }
        return switch (next.target()) {
            case TRANSFER -> resolution();
            case CASE -> changeByColleague(next.by(), next.seen());
            case ACCOUNT -> Optional.empty();
        };
    }

    /** The last thing but a note that someone else did after a position. */
    public Optional<Entry> changeByColleague(String author, long seen) {
        return last(action -> action.verb() != Action.Verb.NOTE && !author.equals(action.by()))
                .filter(entry -> entry.position > seen);
    }

    /** The position of the last thing but a note, or 0. */
    long lastChangeAt() {
        return positionOfLast(action -> action.verb() != Action.Verb.NOTE);
    }

    /** The position of a case's last closing or reopening, which no taking or putting back undoes, or 0. */
    public long lastVerdictAt() {
        return positionOfLast(History::isVerdict);
    }

    private static boolean isVerdict(Action action) {
        return action.verb().isVerdict();
    }

    /**
     * Earlier notes stand no longer: whoever found the case a false alarm, or cleared the account, was shown them. Confirming fraud
     * ends none, and those on a transfer always stand.
     */
    long notesAnsweredAt() {
        return Math.max(
                falseAlarmAt(),
                positionOfLast(
                        action -> action.flag().filter(Event.Flagged::loosens).isPresent()));
    }

    /** The last that no reopening has undone. */
    Optional<Entry> falseAlarm() {
        return closings().reversed().stream()
                .filter(entry -> entry.action.verb() == Action.Verb.FALSE_ALARM)
                .findFirst();
    }

    /** Its position, or 0. */
    long falseAlarmAt() {
        return falseAlarm().map(Entry::position).orElse(0L);
    }

    History withoutResolutions() {
        return new History(entries.stream()
                .filter(entry -> !entry.action.verb().resolvesTransfer())
                .toList());
    }

    Set<Long> positionsOf(Action.Verb verb) {
        return entries.stream()
                .filter(entry -> entry.action.verb() == verb)
                .map(Entry::position)
                .collect(Collectors.toSet());
    }

    /** Those since the last closing or change of a flag. */
    public long latestNotes() {
        long after = positionOfLast(
                action -> action.verb().closesCase() || action.flag().isPresent());
        return positionsOf(Action.Verb.NOTE).stream()
                .filter(position -> position > after)
                .count();
    }

    boolean hasUnansweredNote() {
        return positionOfLast(action -> action.verb() == Action.Verb.NOTE) > notesAnsweredAt();
    }

    /**
     * The last change after {@code seen}, whoever made it, which the next action would undo or repeat. Only the author's own
     * taking of a case leads on to closing it. This judges new actions only: what counts among saved ones is {@link #clashOf}.
     */
    public Optional<Entry> unseenChange(Action next, long seen) {
        Predicate<Action> leadsOn = action -> action.verb() == Action.Verb.TAKE
                && action.by().equals(next.by())
                && next.verb().closesCase();
        return last(action -> action.verb() != Action.Verb.NOTE && !leadsOn.test(action))
                .filter(entry -> entry.position > seen);
    }

    /**
     * What an action on a case would undo if it had been held up on its way, which one with no view may have been. A reopening
     * cannot be older than the first closing, nor a putting back than the first taking.
     */
    public Optional<Entry> undoneIfLate(Action next) {
        long sentAfter = entries.stream()
                .filter(entry -> entry.counts && presupposes(next.verb(), entry.action.verb()))
                .mapToLong(Entry::position)
                .findFirst()
                .orElse(0);
        return last(action -> undoes(next.verb(), action.verb()))
                .filter(entry -> entry.position > sentAfter)
                .or(() -> takingAfterTwinOf(next));
    }

    /** Any other taking leads on to a closing. */
    private Optional<Entry> takingAfterTwinOf(Action next) {
        return last(action -> action.verb().closesCase()
                        && next.withAlertsThrough(action.alertsThrough()).repeats(action))
                .flatMap(twin -> last(action -> action.verb() == Action.Verb.TAKE)
                        .filter(entry -> entry.position > twin.position));
    }

    private static boolean presupposes(Action.Verb next, Action.Verb earlier) {
        return next == Action.Verb.REOPEN
                ? earlier.closesCase()
                : next == Action.Verb.PUT_BACK && earlier == Action.Verb.TAKE;
    }

    private static boolean undoes(Action.Verb next, Action.Verb earlier) {
        return switch (next) {
            case TAKE -> earlier == Action.Verb.PUT_BACK;
            case PUT_BACK -> earlier == Action.Verb.TAKE;
            case REOPEN -> earlier.closesCase() || earlier == Action.Verb.TAKE;
            case CONFIRM -> earlier == Action.Verb.REOPEN || earlier == Action.Verb.FALSE_ALARM;
            case FALSE_ALARM -> earlier == Action.Verb.REOPEN;
            default -> false;
        };
    }

    /** The action that set or cleared the flag at a position, which lies just below it. */
    Optional<Entry> setterOfFlagAt(long position) {
        return entries.stream()
                .filter(entry ->
                        entry.position == position - 1 && entry.action.flag().isPresent())
                .findFirst();
    }

    /**
     * The action of which this is a resend. A flag is not known for one here, since other events change flags too. The same note is one
     * only for a minute, and only if its author had not seen the first. Whoever repeats what she has seen done to a case
     * means it anew: it must stand above a request of hers that is still on its way, and a second reopening undoes the closing before.
     */
    public Optional<Entry> originalOf(Action next) {
        Predicate<Action> isSame = next::repeats;
        if (next.verb() == Action.Verb.NOTE) {
            return last(isSame)
                    .filter(entry ->
                            entry.position > next.seen() && next.atMicros() - entry.action.atMicros() < RESEND_MICROS);
        }
        return (next.target() == Action.Target.TRANSFER && next.verb().resolvesTransfer()
                        ? resolution()
                        : last(action -> action.verb() != Action.Verb.NOTE && action.verb() != Action.Verb.REPORT))
                .filter(entry -> next.target() != Action.Target.ACCOUNT && isSame.test(entry.action))
                .filter(entry -> next.target() != Action.Target.CASE || entry.position > next.seen());
    }

    /**
     * The closing of which one that names no last alert is a resend. Where it would close further alerts, it is one only if its
     * author had not seen the first, and for a minute if she sent no view at all.
     */
    public Optional<Action> closingResentBy(Action next, boolean hasView, boolean hasOpenAlerts) {
        return last(action -> action.verb() != Action.Verb.NOTE)
                .filter(entry ->
                        next.withAlertsThrough(entry.action.alertsThrough()).repeats(entry.action))
                .filter(entry -> !hasOpenAlerts
                        || (hasView
                                ? entry.position > next.seen()
                                : next.atMicros() - entry.action.atMicros() < RESEND_MICROS))
                .map(Entry::action);
    }

    /** What the author of the next action has seen, having seen this. */
    public long lastPosition() {
        return entries.isEmpty() ? 0 : entries.getLast().position;
    }

    /** A transfer's release or rejection. */
    public Optional<Entry> resolution() {
        return last(action -> action.verb().resolvesTransfer());
    }

    /** Whether a case was opened from a transfer's weak alert with this number. */
    boolean hasOpened(long alert) {
        return openingOf(alert).isPresent();
    }

    Optional<Entry> openingOf(long alert) {
        return last(action -> action.verb() == Action.Verb.OPEN_CASE && action.alertsThrough() == alert);
    }

    /** Who has taken a case, and has neither closed it nor put it back. */
    public Optional<String> owner() {
        return last(action -> action.verb() != Action.Verb.NOTE)
                .filter(entry -> entry.action.verb() == Action.Verb.TAKE)
                .map(entry -> entry.action.by());
    }

    /** The action that last closed a case, unless the case was reopened since. */
    public Optional<Action> closing() {
        return last(History::isVerdict)
                .map(Entry::action)
                .filter(action -> action.verb().closesCase());
    }

    /** What a case is once no alert is open. Confirmed fraud stays so, whatever is said of later alerts. */
    Optional<Action.Verb> outcome() {
        return closing().map(last -> confirmation().isPresent() ? Action.Verb.CONFIRM : last.verb());
    }

    /** The position of a case's last reopening, or 0. */
    long reopenedAt() {
        return positionOfLast(action -> action.verb() == Action.Verb.REOPEN);
    }

    /** The position of a case's last closing, whether or not that stands, or 0. */
    long closedAt() {
        return positionOfLast(action -> action.verb().closesCase());
    }

    /** The closings that stand, oldest first. */
    List<Entry> closings() {
        return Closings.among(entries.stream().filter(Entry::counts).toList(), Entry::action);
    }

    /** The confirmation of fraud that stands. Closing later alerts as a false alarm does not undo it. */
    public Optional<Entry> confirmation() {
        return closings().stream()
                .filter(entry -> entry.action.verb() == Action.Verb.CONFIRM)
                .max(Comparator.comparingLong((Entry entry) -> entry.action.alertsThrough())
                        .thenComparingLong(Entry::position));
    }

    /**
     * A case is open as long as it has an alert with a higher number than this. A reopened one stays closed for what earlier closings cover,
     * but is always open.
     */
    long closedThrough(LongPredicate hasAlertAbove) {
        return closing()
                .map(Action::alertsThrough)
                .orElseGet(() -> closings().reversed().stream()
                        .mapToLong(entry -> entry.action.alertsThrough())
                        .filter(hasAlertAbove)
                        .findFirst()
                        .orElse(0));
    }

    private long positionOfLast(Predicate<Action> wanted) {
        return last(wanted).map(Entry::position).orElse(0L);
    }

    private Optional<Entry> last(Predicate<Action> wanted) {
        return entries.reversed().stream()
                .filter(entry -> entry.counts && wanted.test(entry.action))
                .findFirst();
    }
}
