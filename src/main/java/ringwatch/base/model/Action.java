package ringwatch.base.model;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Something that an analyst did. Whether it counted follows from the earlier actions on the same subject.
 *
 * @param subject a case's id, a transfer's id as the hub sees it, or an account
 * @param by the name of the author's token
 * @param seen the position of the last action on the subject that the author had seen, or 0
 * @param alertsThrough the number of the last alert that closing or opening a case deals with. Other verbs have 0
 * @param opened the weak alert that a case is opened from. The log brings it to that case's shard. For a report, the alert that it raises
 * @param transferPosition which of the transfers that have had its id a release or rejection is for. 0 in formats 1 and 2
 * @param overruled the objections that a release was made against, as a clause. Empty if there were none
 * @param amountMinor that of the transfer which a release or rejection is for. 0 before format 4
 * @param approvedBy the second name, or empty if it needed none
 * @param objections those that {@code overruled} tells of, or the confirmation that a reopening undoes
 * @param report of a report of fraud. One from before format 6 has none, and bears on no check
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
        @Since(4) @Nullable Alert opened,
        @Since(4) long transferPosition,
        @Since(4) String overruled,
        @Since(4) long amountMinor,
        @Since(4) String approvedBy,
        @Since(6) List<Overruled> objections,
        @Since(6) @Nullable Report report) {

    private static final String DESPITE = "\nReleased although ";

    /** An objection, as it is told from all others. */
    public record Overruled(Ground ground, String subject, long position) {}

    /**
     * What {@link Reason#REPORTED} needs to know of a report: whom it is against, which case has it, and whether a bank's token made it.
     *
     * @param firstAt the position of the report from before format 6 that this repeats, or 0
     */
    public record Report(
            Name payee,
            String caseId,
            boolean isOfBank,
            @Since(7) long firstAt) {
        public Report(Name payee, String caseId, boolean isOfBank) {
            this(payee, caseId, isOfBank, 0);
        }

        /** Every verdict above this judges it, if it was saved at that position. */
        public long judgedFrom(long position) {
            return firstAt == 0 ? position : firstAt;
        }
    }

    /** What a subject is. The order is part of the stored format. */
    public enum Target {
        CASE,
        TRANSFER,
        ACCOUNT;

        public List<Verb> verbs() {
            return switch (this) {
                case CASE -> List.of(Verb.NOTE, Verb.TAKE, Verb.PUT_BACK, Verb.CONFIRM, Verb.FALSE_ALARM, Verb.REOPEN);
                case TRANSFER -> List.of(Verb.NOTE, Verb.RELEASE, Verb.REJECT);
                case ACCOUNT ->
                    List.of(
                            Verb.NOTE,
                            Verb.FLAG_MULE,
                            Verb.UNFLAG_MULE,
                            Verb.EXEMPT,
                            Verb.UNEXEMPT,
                            Verb.TRUST,
                            Verb.DISTRUST);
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
        OPEN_CASE,
        @Since(4)
        REPORT,
        /** A request to release the transfer, or from format 7 on to lift the account's protection. Only the answer to that request saves it, as it does a withdrawal. */
        @Since(6)
        DECLINE,
        @Since(6)
        WITHDRAW,
        @Since(6)
        TRUST,
        @Since(6)
        DISTRUST;

        /** Whether it lets money go, or lifts a protection. */
        public boolean loosens() {
            return this == RELEASE || this == FALSE_ALARM || this == UNFLAG_MULE || this == EXEMPT || this == TRUST;
        }

        public boolean closesCase() {
            return this == CONFIRM || this == FALSE_ALARM;
        }

        public boolean isVerdict() {
            return closesCase() || this == REOPEN;
        }

        public boolean resolvesTransfer() {
            return this == RELEASE || this == REJECT;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Format 3 had the transfer's position in the place of the last alert, and the objections at the end of the reason. */
    public Action {
        if (verb.resolvesTransfer() && alertsThrough != 0) {
            transferPosition = alertsThrough;
            alertsThrough = 0;
            int end = why.lastIndexOf(DESPITE);
            if (end >= 0 && why.endsWith(".") && !why.endsWith(DESPITE + ".")) {
                overruled = why.substring(end + DESPITE.length(), why.length() - 1);
                why = why.substring(0, end);
            }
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
        this(target, subject, verb, by, atMicros, why, seen, alertsThrough, null, 0, "", 0, "", List.of(), null);
    }

    public static Action opening(Alert weak, String by, long atMicros, String why) {
        return new Action(Target.TRANSFER, weak.transfer(), Verb.OPEN_CASE, by, atMicros, why, 0, weak.number())
                .with(draft -> draft.opened = weak);
    }

    /** As before format 6: it raises its alert, in a case of its own. */
    public static Action reporting(Transfer transfer, long position, String by, long atMicros, String why) {
        return new Action(Target.TRANSFER, transfer.id(), Verb.REPORT, by, atMicros, why, 0, 0)
                .forTransferAt(position)
                .ofAmount(transfer.amountMinor())
                .with(draft -> draft.opened = Alert.ofReport(transfer, position, false));
    }

    /** Makes a report one that counts against its payee. It raises no alert if an earlier report of its transfer has. */
    public Action counting(Report against, @Nullable Alert raised) {
        return with(draft -> {
            draft.report = against;
            draft.opened = raised;
        });
    }

    /** Whether it is on a case whose verdicts decide which reports stop payments. */
    public boolean judgesReports() {
        return target == Target.CASE && Reason.CaseKind.REPORT.has(subject.toString());
    }

    /** Actions outlive any retention, and an alert's evidence must not. */
    public Action asKept() {
        return with(draft -> draft.opened = null);
    }

    /** The reason as it is shown and exported, with any objections that were overruled. */
    public String explanation() {
        return overruled.isEmpty() ? why : why + DESPITE + overruled + ".";
    }

    public Action despite(String inWords) {
        return despite(inWords, List.of());
    }

    public Action despite(String inWords, List<Overruled> named) {
        return with(draft -> {
            draft.overruled = inWords;
            draft.objections = named;
        });
    }

    /** Whether one author asked for the same, with the same reason, in this and in a saved action on the same subject. */
    public boolean repeats(Action saved) {
        return verb == saved.verb
                && by.equals(saved.by)
                && (saved.why.equals(why) || saved.explanation().equals(why))
                && alertsThrough == saved.alertsThrough
                && transferPosition == saved.transferPosition;
    }

    public Action on(Name otherSubject) {
        return with(draft -> draft.subject = otherSubject);
    }

    public Action forTransferAt(long position) {
        return with(draft -> draft.transferPosition = position);
    }

    public Action ofAmount(long minor) {
        return with(draft -> draft.amountMinor = minor);
    }

    /** It is dated by its approval, from which it counts. */
    public Action withApproval(String name, long micros) {
        return with(draft -> {
            draft.approvedBy = name;
            draft.atMicros = micros;
        });
    }

    /** The flag that it sets or clears, which follows it in its batch. */
    public Optional<Event.Flagged> flag() {
        boolean remove = verb == Verb.UNFLAG_MULE || verb == Verb.UNEXEMPT || verb == Verb.DISTRUST;
        return switch (verb) {
            case FLAG_MULE, UNFLAG_MULE -> Optional.of(new Event.Flagged(subject, Flag.MULE, remove));
            case EXEMPT, UNEXEMPT -> Optional.of(new Event.Flagged(subject, Flag.EXEMPT_ACCOUNT, remove));
            case TRUST, DISTRUST -> Optional.of(new Event.Flagged(subject, Flag.TRUSTED, remove));
            default -> Optional.empty();
        };
    }

    public Action withAlertsThrough(long number) {
        return with(draft -> draft.alertsThrough = number);
    }

    private Action with(Consumer<Draft> change) {
        var draft = new Draft();
        change.accept(draft);
        return new Action(
                target,
                draft.subject,
                verb,
                by,
                draft.atMicros,
                why,
                seen,
                draft.alertsThrough,
                draft.opened,
                draft.transferPosition,
                draft.overruled,
                draft.amountMinor,
                draft.approvedBy,
                draft.objections,
                draft.report);
    }

    /** The fields that a copy may change. */
    private final class Draft {
        Name subject = subject();
        long atMicros = atMicros();
        long alertsThrough = alertsThrough();

        @Nullable
        Alert opened = opened();

        long transferPosition = transferPosition();
        String overruled = overruled();
        long amountMinor = amountMinor();
        String approvedBy = approvedBy();
        List<Overruled> objections = objections();

        @Nullable
        Report report = report();
    }
}
