package ringwatch.base.input;

import java.util.Set;
import java.util.regex.Pattern;

/** The states in which a row holds, for each sort of row. {@code cleared} is good news for a payment, and the end of a flag. */
public enum States {
    /** A past payment is a leg only if its money moved. */
    SETTLED("a state in which the money has moved, such as completed"),
    /** One that is to be decided may also be on its way. */
    LIVE("a state of a payment that stands, such as pending or completed"),
    /** Of a flag or a country. */
    IN_FORCE("a state in which the row holds, such as active"),
    /** Of an identifier, whose {@code state} may be part of an address. */
    NOT_ENDED("a state in which the row holds, such as active");

    private static final Set<String> MOVED = NonValues.words("""
            COMPLETED COMPLETE SETTLED BOOKED BOOK POSTED SUCCESS SUCCESSFUL SUCCEEDED EXECUTED PROCESSED CLEARED PAID DONE OK
            ACSC ACCC GEBUCHT AUSGEFÜHRT ABGESCHLOSSEN EXÉCUTÉ TERMINÉ COMPLETADO COMPLETATO ESEGUITO VOLTOOID""");
    private static final Set<String> ON_ITS_WAY = NonValues.words("""
            PENDING NEW CREATED INITIATED SUBMITTED RECEIVED QUEUED PROCESSING INPROGRESS ACCEPTED APPROVED AUTHORISED
            AUTHORIZED CONFIRMED SENT ACTIVE VALID PDNG RCVD ACTC ACCP ACSP""");
    private static final Set<String> ACTIVE =
            NonValues.words("ACTIVE AKTIV CONFIRMED CURRENT VALID VERIFIED LISTED FLAGGED");

    private static final Pattern NOT_MOVED =
            Pattern.compile("FAIL|REJECT|RJCT|DECLIN|DENIED|REFUSED|CANCEL|^CANC$|REVER[ST]"
                    + "|RETURNED|(?<!NOT)REFUNDED|VOID|ABORT|ERROR|STORN|ABGELEHNT|UNSETTLED|UNSUCCESS|CHARGEBACK"
                    + "|EXPIRED|(?<!UN|NOT)BLOCKED|UNPAID|NOT(?:SETTLED|EXECUTED|BOOKED|PAID|COMPLETED|PROCESSED)");
    private static final Pattern ENDED =
            Pattern.compile("INACTIVE|DELETED|REMOVED|REVOKED|INVALID|FALSEPOSITIVE|DISMISSED");

    private static final Set<String> NO = NonValues.words("FALSE F NO N 0 00 000 NEIN FALSCH NON FAUX");

    private static final Set<String> NO_FAULT = NonValues.words("OK SUCCESS NOERROR 0000");

    private final String expected;

    States(String expected) {
        this.expected = expected;
    }

    /** Whether a row holds that has this value, which is not empty, in a column of states. */
    public boolean admit(Qualifier.Kind kind, String value) {
        var word = NonValues.bare(value);
        return switch (kind) {
            case HOLDS -> !NO.contains(word) && !isKnownNotToHold(word);
            case IS_PENDING -> this != SETTLED || NO.contains(word);
            case FAULT -> !isOfPayment() || NO.contains(word) || NO_FAULT.contains(word);
            case IS_VOID -> NO.contains(word);
            case STATE -> isKnownToHold(word);
            default -> !isKnownNotToHold(word);
        };
    }

    public BadInput refusal(Qualifier column, String value, String advice) {
        var accepted = switch (column.kind()) {
            case HOLDS -> "true";
            case IS_VOID, IS_PENDING -> "false or nothing";
            case FAULT -> "nothing, as in a payment that has not failed";
            default -> expected;
        };
        return new BadInput(BadInput.shown(column.name()), value, accepted + ". " + advice);
    }

    private boolean isKnownToHold(String word) {
        return switch (this) {
            case SETTLED -> MOVED.contains(word);
            case LIVE -> MOVED.contains(word) || ON_ITS_WAY.contains(word);
            case IN_FORCE -> ACTIVE.contains(word);
            case NOT_ENDED -> !isKnownNotToHold(word);
        };
    }

    private boolean isKnownNotToHold(String word) {
        return (isOfPayment() ? NOT_MOVED : ENDED).matcher(word).find() || (this == SETTLED && word.equals("PENDING"));
    }

    private boolean isOfPayment() {
        return this == SETTLED || this == LIVE;
    }
}
