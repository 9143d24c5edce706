package ringwatch.cluster.legacy;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Action;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;

/** Rules on each {@link Event.Condition} in a log of format 3, as its release did. */
public final class Conditions {
    /** A condition that is older than so many changes of cases and flags fails. */
    public static final int KEPT = 256;

    /** Among a condition's names, it stands for every case. */
    private static final Name ANY_CASE = Name.of("any case");

    /** Likewise, but only a confirmation of fraud changes it. */
    private static final Name ANY_CONFIRMATION = Name.of("any confirmation");

    /** It asks that no transfer which the events act on is forgotten. */
    private static final Name KEPT_TRANSFER = Name.of("kept transfer");

    private final ArrayDeque<Saved> changes = new ArrayDeque<>();

    public Conditions(List<Saved> past) {
        past.forEach(saved -> note(saved.position(), saved.event()));
    }

    /** Takes a batch's events before they are saved, and overwrites those whose condition fails with copies of it. */
    public void rule(long firstPosition, List<Event> events, Cutoff cutoff) {
        for (int i = 0; i < events.size(); i++) {
            if (events.get(i) instanceof Event.Condition condition) {
                var covered = events.subList(i, Math.min(events.size(), i + 1 + condition.events()));
                if (!holds(condition) || actsOnForgotten(condition, covered, cutoff)) {
                    Collections.fill(covered, condition);
                    i += covered.size() - 1;
                }
            } else {
                note(firstPosition + i, events.get(i));
            }
        }
    }

    public List<Saved> state() {
        return List.copyOf(changes);
    }

    public void clear() {
        changes.clear();
    }

    private boolean holds(Event.Condition condition) {
        for (var change : changes.reversed()) {
            if (change.position() <= condition.readAt()) {
                return true;
            } else if (changedBy(change.event())
                            .filter(condition.unchanged()::contains)
                            .isPresent()
                    || isAmongAnyCases(change.event(), condition.unchanged())) {
                return false;
            }
        }
        return changes.size() < KEPT;
    }

    /** What spoke against such a transfer may have been forgotten while it was being read. */
    private static boolean actsOnForgotten(Event.Condition condition, List<Event> covered, Cutoff cutoff) {
        return condition.unchanged().contains(KEPT_TRANSFER)
                && covered.stream()
                        .anyMatch(event -> event instanceof Event.Acted(var action)
                                && action.transferPosition() <= cutoff.records());
    }

    private static boolean isAmongAnyCases(Event change, List<Name> names) {
        return change instanceof Event.Acted(var action)
                && action.target() == Action.Target.CASE
                && (names.contains(ANY_CASE)
                        || (action.verb() == Action.Verb.CONFIRM && names.contains(ANY_CONFIRMATION)));
    }

    private void note(long position, Event event) {
        if (changedBy(event).isPresent()) {
            changes.add(new Saved(position, event));
            if (changes.size() > KEPT) {
                changes.remove();
            }
        }
    }

    private static Optional<Name> changedBy(Event event) {
        return switch (event) {
            case Event.Flagged flagged -> Optional.of(flagged.subject());
            case Event.Acted(var action)
            when action.target() == Action.Target.CASE && action.verb() != Action.Verb.NOTE ->
                Optional.of(action.subject());
            case Event.Payment _,
                    Event.Account _,
                    Event.Identifier _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Acted _,
                    Event.OutcomeTold _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.Upkeep _ -> Optional.empty();
        };
    }
}
