package ringwatch.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import ringwatch.model.Action;

/** The actions on one subject in the order of their positions, and what they add up to. */
public record History(List<Entry> entries) {
    static final History EMPTY = new History(List.of());

    /** A saved action. One that lost a race with a colleague's stays on record, and has no effect. */
    public record Entry(long position, Action action, boolean counts) {}

    History with(long position, Action action) {
        var longer = new ArrayList<>(entries);
        longer.add(new Entry(position, action, clashOf(action).isEmpty()));
        return new History(longer);
    }

    /**
     * The action that stands in the way of a new one. A transfer is resolved once and for all. A case is changed only by
     * someone who has seen what colleagues did to it. Notes and flags get in nobody's way.
     */
    public Optional<Entry> clashOf(Action next) {
        if (next.verb() == Action.Verb.NOTE) {
            return Optional.empty();
        }
        return switch (next.target()) {
            case TRANSFER -> resolution();
            case CASE ->
                last(action -> action.verb() != Action.Verb.NOTE && !action.by().equals(next.by()))
                        .filter(entry -> entry.position > next.seen());
            case ACCOUNT -> Optional.empty();
        };
    }

    /** The action of which this is a resend. A flag is never one, since other events change flags too. */
    public Optional<Entry> originalOf(Action next) {
        boolean isNote = next.verb() == Action.Verb.NOTE;
        return last(action -> (action.verb() == Action.Verb.NOTE) == isNote)
                .filter(_ -> isNote || next.target() != Action.Target.ACCOUNT)
                .filter(entry -> entry.action.verb() == next.verb()
                        && entry.action.by().equals(next.by())
                        && entry.action.why().equals(next.why())
                        && entry.action.alertsThrough() == next.alertsThrough());
    }

    /** What the author of the next action has seen, having seen this. */
    public long lastPosition() {
        return entries.isEmpty() ? 0 : entries.getLast().position;
    }

    /** A transfer's release or rejection. */
    public Optional<Entry> resolution() {
        return last(action -> action.verb().resolvesTransfer());
    }

    /** Who has taken a case, and has neither closed it nor put it back. */
    public Optional<String> owner() {
        return last(action -> action.verb() != Action.Verb.NOTE)
                .filter(entry -> entry.action.verb() == Action.Verb.TAKE)
                .map(entry -> entry.action.by());
    }

    /** The action that last closed a case, unless the case was reopened since. */
    public Optional<Action> closing() {
        return last(action -> action.verb().closesCase() || action.verb() == Action.Verb.REOPEN)
                .map(Entry::action)
                .filter(action -> action.verb().closesCase());
    }

    /** A case is open as long as it has an alert with a higher number than this. */
    public long closedThrough() {
        return closing().map(Action::alertsThrough).orElse(0L);
    }

    private Optional<Entry> last(Predicate<Action> wanted) {
        return entries.reversed().stream()
                .filter(entry -> entry.counts && wanted.test(entry.action))
                .findFirst();
    }
}
