package ringwatch.serve.casework;

import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Signature;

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
        BOTH,
        /** The same as {@link #LOOSENING}, but it is no news to whoever stops money. A busy case gets reports all the time. */
        REPORT;

        boolean isAgainst(Action.Verb verb) {
            return verb.loosens()
                    ? this == LOOSENING || this == BOTH || this == REPORT
                    : verb == Action.Verb.REJECT && (this == REJECTION || this == BOTH);
        }
    }

    Bearing as(Warning other) {
        return other == warning ? this : new Bearing(position, alert, by, other, text);
    }

    static Bearing ofAlert(long number, String text) {
        return new Bearing(0, number, "", Warning.NONE, text);
    }

    static Bearing of(History.Entry entry, Warning warning) {
        var action = entry.action();
        var by = action.approvedBy().isEmpty() ? action.by() : action.approvedBy();
        return new Bearing(entry.position(), 0, by, warning, entry.asCause());
    }

    /**
     * What the cluster does by itself, such as expiry, is no colleague's word.
     *
     * @param since of what came before this position, only a note, a report or a refusal is still a warning
     */
    static Stream<Bearing> allOf(History history, long since) {
        long notesEnd = history.notesAnsweredAt();
        var current = List.of(history.lastChangeAt(), history.lastVerdictAt());
        return history.entries().stream()
                .filter(entry ->
                        entry.counts() && !Signature.isOfCluster(entry.action().by()))
                .map(entry -> {
                    boolean isNews = entry.position() > since;
                    boolean stands = isNews && current.contains(entry.position());
                    return of(
                            entry,
                            switch (entry.action().verb()) {
                                case NOTE ->
                                    entry.position() < notesEnd
                                            ? Warning.NONE
                                            : isNews ? Warning.BOTH : Warning.LOOSENING;
                                case REPORT -> Warning.LOOSENING;
                                // A no to an account's flag speaks against no payment.
                                case DECLINE, WITHDRAW ->
                                    entry.action().target() == Action.Target.TRANSFER
                                            ? Warning.LOOSENING
                                            : Warning.NONE;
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
