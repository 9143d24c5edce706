package ringwatch.base.model;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Something that an analyst did. Whether it counted follows from the earlier actions on the same subject.
 *
 * @param subject a case's id, a transfer's id as the hub sees it, or an account
 * @param by the name of the author's token
 * @param seen the position of the last action on the subject that the author had seen, or 0
 * @param alertsThrough the number of the last alert that closing a case deals with. A release or rejection has its
 *     {@link #transferPosition} here, opening a case has its one alert's, and other verbs have 0
 * @param opened the weak alert that a case is opened from. The log brings it to that case's shard
 */
public record Action(
        Target target,
        Name subject,
        Verb verb,
        String by,
        long atMicros,
        String why,
        long seen,
        long alertsThrough,
        @Since(4) @Nullable Alert opened) {

    private static final String DESPITE = "\nReleased although ";

    /** What a subject is. The order is part of the stored format. */
    public enum Target {
        CASE,
        TRANSFER,
        ACCOUNT;

        public List<Verb> verbs() {
            return switch (this) {
                case CASE -> List.of(Verb.NOTE, Verb.TAKE, Verb.PUT_BACK, Verb.CONFIRM, Verb.FALSE_ALARM, Verb.REOPEN);
                case TRANSFER -> List.of(Verb.NOTE, Verb.RELEASE, Verb.REJECT);
                case ACCOUNT -> List.of(Verb.NOTE, Verb.FLAG_MULE, Verb.UNFLAG_MULE, Verb.EXEMPT, Verb.UNEXEMPT);
            };
        }
    }

    /** What was done. The order is part of the stored format: add at the end. */
    public enum Verb {
        NOTE,
        TAKE,
        PUT_BACK,
        CONFIRM,
        FALSE_ALARM,
        REOPEN,
        RELEASE,
        REJECT,
        FLAG_MULE,
        UNFLAG_MULE,
        EXEMPT,
        UNEXEMPT,
        @Since(4)
        OPEN_CASE;

        public boolean closesCase() {
            return this == CONFIRM || this == FALSE_ALARM;
        }

        public boolean resolvesTransfer() {
            return this == RELEASE || this == REJECT;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Action(
            Target target,
            Name subject,
            Verb verb,
            String by,
            long atMicros,
            String why,
            long seen,
            long alertsThrough) {
        this(target, subject, verb, by, atMicros, why, seen, alertsThrough, null);
    }

    public static Action opening(Alert weak, String by, long atMicros, String why) {
        return new Action(Target.TRANSFER, weak.transfer(), Verb.OPEN_CASE, by, atMicros, why, 0, weak.number(), weak);
    }

    /** Actions outlive any retention, and an alert's evidence must not. */
    public Action asKept() {
        return new Action(target, subject, verb, by, atMicros, why, seen, alertsThrough);
    }

    /** A release that overrules objections says so in its reason, wherever that is shown or exported. */
    public Action despite(String objections) {
        return new Action(target, subject, verb, by, atMicros, why + DESPITE + objections + ".", seen, alertsThrough);
    }

    /** Whether one author asked for the same, with the same reason, in this and in a saved action on the same subject. */
    public boolean repeats(Action saved) {
        return verb == saved.verb
                && by.equals(saved.by)
                && (saved.why.equals(why) || saved.why.startsWith(why + DESPITE))
                && alertsThrough == saved.alertsThrough;
    }

    /** Which of the transfers that have had its id a release or rejection is for. It is 0 in those of older releases. */
    public long transferPosition() {
        return verb.resolvesTransfer() ? alertsThrough : 0;
    }

    public Action forTransferAt(long position) {
        return withAlertsThrough(position);
    }

    public Action withAlertsThrough(long number) {
        return new Action(target, subject, verb, by, atMicros, why, seen, number);
    }
}
