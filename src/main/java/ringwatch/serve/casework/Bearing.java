package ringwatch.serve.casework;

import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.model.Action;

/**
 * One thing in a standing, and when it came about. A standing has changed since a view if it has one that the view does not reach.
 *
 * @param position 0 for an alert, which has none
 * @param alert the alert's number, or else 0
 * @param by who knows of it without being shown it, or empty
 */
public record Bearing(long position, long alert, String by, Warning warning, String text) {
    /** What it speaks against. Only a person can tell what a note means, so that is always a warning. */
    public enum Warning {
        NONE,
        /** Letting money go, or lifting a protection. */
        LOOSENING,
        REJECTION,
        BOTH;

        boolean isAgainst(Action.Verb verb) {
            return verb.loosens()
                    ? this == LOOSENING || this == BOTH
                    : verb == Action.Verb.REJECT && (this == REJECTION || this == BOTH);
        }
    }

    Bearing withoutWarning() {
        return new Bearing(position, alert, by, Warning.NONE, text);
    }

    static Bearing ofAlert(long number, String text) {
        return new Bearing(0, number, "", Warning.NONE, text);
    }

    static Bearing of(History.Entry entry, Warning warning) {
        var action = entry.action();
        var by = action.approvedBy().isEmpty() ? action.by() : action.approvedBy();
        return new Bearing(entry.position(), 0, by, warning, entry.asCause());
    }

    /** @param since of what came before this position, only a note is still a warning */
    static Stream<Bearing> allOf(History history, long since) {
        long notesEnd = history.notesAnsweredAt();
        var current = List.of(history.lastChangeAt(), history.lastVerdictAt());
        return history.entries().stream().filter(History.Entry::counts).map(entry -> {
            boolean isNews = entry.position() > since;
            boolean stands = isNews && current.contains(entry.position());
            return of(
                    entry,
                    switch (entry.action().verb()) {
                        case NOTE ->
                            entry.position() < notesEnd ? Warning.NONE : isNews ? Warning.BOTH : Warning.LOOSENING;
                        case REPORT, DECLINE, WITHDRAW -> Warning.LOOSENING;
                        case TAKE, REOPEN -> stands ? Warning.BOTH : Warning.NONE;
                        case FALSE_ALARM -> stands ? Warning.REJECTION : Warning.NONE;
                        // A confirmation and a flag are objections, or are weighed as flags.
                        case PUT_BACK,
                                CONFIRM,
                                RELEASE,
                                REJECT,
                                OPEN_CASE,
                                FLAG_MULE,
                                UNFLAG_MULE,
                                EXEMPT,
                                UNEXEMPT,
                                TRUST,
                                DISTRUST -> Warning.NONE;
                    });
        });
    }
}
