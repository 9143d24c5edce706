package ringwatch.base.input;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The states in which a row holds, for each sort of row. {@code cleared} is good news for a payment, and the end of a flag. */
public enum States {
    /** A past payment is a leg only if its money moved. */
    SETTLED("a state in which the money has moved, such as completed"),
    /** One that is to be decided may also be on its way. */
    LIVE("a state of a payment that stands, such as pending or completed"),
    MULE("a state in which the flag holds, such as active"),
    EXEMPT("a state in which the flag holds, such as active"),
    HIGH_RISK("a state in which the row holds, such as active"),
    /** Of an identifier, whose {@code state} may be part of an address. */
    NOT_ENDED("a state in which the row holds, such as active");

    /** Each may be a column's name or its value. */
    static final String ENDED_WORDS = "inactive|disabled|deactivated|expired|ended|archived|suspended|withdrawn|lifted"
            + "|dismissed|invalid|false ?positive";

    private static final Set<String> MOVED = NonValues.words("""
            COMPLETED COMPLETE SETTLED BOOKED BOOK POSTED SUCCESS SUCCESSFUL SUCCEEDED EXECUTED PROCESSED CLEARED PAID DONE OK
            ACSC ACCC GEBUCHT AUSGEFÜHRT ABGESCHLOSSEN EXÉCUTÉ TERMINÉ COMPLETADO COMPLETATO ESEGUITO VOLTOOID""");
    private static final Set<String> ON_ITS_WAY = NonValues.words("""
            PENDING NEW CREATED INITIATED SUBMITTED RECEIVED QUEUED PROCESSING INPROGRESS ACCEPTED APPROVED AUTHORISED
            AUTHORIZED CONFIRMED SENT ACTIVE VALID PDNG RCVD ACTC ACCP ACSP ACWC ACWP ACFC ACIS ACPD PATC
            AWAITING WAITING REVIEW SCREENING HOLD HELD OPEN READY REQUESTED SCHEDULED VALIDATED PROGRESS PROCESS
            UNSETTLED UNPAID""");

    /** A name and a value in which such a word tells of a passed check, a sort of payment, or the outcome's own end. */
    private static final Pattern NO_STAGE = Pattern.compile(String.join(
            "|",
            "(?:(?:screening|sanctions?|aml|fraud|compliance|risk|vop|cop|check|validation|verification|review|approval"
                    + "|auth|authori[sz]ation) ?){1,3}(?:" + Words.STATE + "|result)"
                    + "=(?:approved|accepted|authori[sz]ed|confirmed|valid|validated)",
            "(?:(?:payment|transfer|transaction) )?type=(?:open banking|scheduled|sent|received)(?: payment| transfer)?",
            ".*=(?:settlement|return|rejection) confirmed"));

    /** With one of these, as in {@code not_accepted} or {@code return_pending}, a good word proves nothing. */
    private static final Set<String> TURNING =
            NonValues.words("NOT NO NON NICHT NIET BACK RETURN REFUND RECALL TIMEOUT");

    private static final Set<String> ACTIVE =
            NonValues.words("ACTIVE AKTIV CONFIRMED CURRENT VALID VERIFIED LISTED FLAGGED");

    private static final Pattern NOT_MOVED = saying("fail(?:ed|ure)?|reject(?:ed|ion)?|rjct|declined?|denied|refused"
            + "|canc|cancel(?:l?ed|l?ation|ad[oa])?|revers(?:ed?|al)|revert(?:ed)?|returned|refunded|void(?:ed)?"
            + "|abort(?:ed)?|error(?:s|ed)?|storn\\w+|abgelehnt|unsuccess\\w*|charge ?back|expired|blocked|deleted?"
            + "|not ?(?:settled|executed|booked|paid|completed|processed)");
    private static final Pattern NOT_YET_MOVED = saying("pending|unsettled|unpaid");
    private static final Pattern ENDED = saying(ENDED_WORDS + "|deleted?|removed?|revoked?|cancell?ed|not ?active");
    private static final Pattern ENDING = saying(
            "^d$|del|deletion|removal|drop|clear(?:ed)?|cancel|disable|deactivate|delist|lift|withdraw|expire|end|off"
                    + "|un(?!known|changed|der)\\w+|(?:un|not|no|non) (?:flag|exempt|mule|list)\\w*");

    /** Without their punctuation, so that {@code 1.0} is {@code 10}. */
    private static final Set<String> YES = NonValues.words("TRUE T YES Y 1 10 X ON ENABLED JA J WAHR OUI VRAI SI SÍ");

    private static final Set<String> NO = NonValues.words("FALSE F NO N 0 00 000 OFF NEIN FALSCH NON FAUX");

    /** What programs write for a time that has not come. */
    private static final Pattern NEVER = Pattern.compile("0000-00-00|(?:0001|1900|1970)-01-01|9999-12-31");

    private static final Set<String> NO_FAULT = NonValues.words("OK SUCCESS NOERROR NOERRORS 0000");

    private static final Set<String> DEBIT = NonValues.words("DBIT DEBIT DR D S SOLL OUT OUTGOING OUTBOUND SENT");

    private final String expected;

    States(String expected) {
        this.expected = expected;
    }

    /** For a row of flags with this in its {@code flag}. */
    public static States ofFlag(@Nullable String flag) {
        return flag != null && Names.keyword(flag).equals("exempt") ? EXEMPT : MULE;
    }

    /** Whether a row holds that has this value, which is not empty, in a column of states. */
    public boolean admit(Qualifier.Kind kind, String value) {
        var word = NonValues.bare(value);
        return switch (kind) {
            case IS_DONE -> this == LIVE ? !isKnownNotToHold(value) : !mayDeny(value);
            case HOLDS -> isOfPayment() ? !mayDeny(value) : isYes(word);
            case IS_ENABLED -> isOfPayment() || isYes(word);
            case IS_MULE -> this != MULE || !mayDeny(value);
            case IS_EXEMPT -> this != EXEMPT || !mayDeny(value);
            case IS_HIGH_RISK -> this != HIGH_RISK || !mayDeny(value);
            case IS_LISTED -> isOfPayment() || this == NOT_ENDED || !mayDeny(value);
            case LAST_DAY -> isOfPayment() || admit(Qualifier.Kind.IS_VOID, value);
            case IS_PENDING -> this != SETTLED || NO.contains(word);
            case IS_TEST -> !YES.contains(word);
            case DIRECTION -> DEBIT.contains(word);
            case FAULT -> !isOfPayment() || NO.contains(word) || NO_FAULT.contains(word);
            case IS_VOID -> NO.contains(word) || NEVER.matcher(value).lookingAt();
            case IS_ENDED -> isOfPayment() || admit(Qualifier.Kind.IS_VOID, value);
            case STATE -> isPlainlyGood(word) || (mayHold(value) && !isKnownNotToHold(value));
            case OTHER_STATE -> this == LIVE || !isKnownNotToHold(value);
            case ACTION ->
                !isKnownNotToHold(value)
                        && (isOfPayment() || !ENDING.matcher(Words.of(value)).find());
            default -> isPlainlyGood(word) || !isKnownNotToHold(value);
        };
    }

    public BadInput refusal(Qualifier column, String value, String advice) {
        var accepted = switch (column.kind()) {
            case HOLDS, IS_DONE, IS_ENABLED -> "true";
            case IS_MULE, IS_EXEMPT, IS_HIGH_RISK, IS_LISTED -> "true. To take the row away, send remove as true";
            case LAST_DAY -> "nothing: a row has no last day, and holds until it is removed";
            case IS_VOID, IS_ENDED, IS_PENDING, IS_TEST -> "false or nothing";
            case DIRECTION -> "a debit, since a credit may need payer and payee swapped";
            case FAULT -> "nothing, as in a payment that has not failed";
            default -> expected;
        };
        return new BadInput(BadInput.shown(column.name()), value, accepted + ". " + advice);
    }

    private boolean isPlainlyGood(String word) {
        return switch (this) {
            case SETTLED -> MOVED.contains(word);
            case LIVE -> MOVED.contains(word) || ON_ITS_WAY.contains(word);
            case MULE, EXEMPT, HIGH_RISK, NOT_ENDED -> ACTIVE.contains(word);
        };
    }

    /** For a live payment one good word is enough, as in {@code PENDING_REVIEW}. */
    private boolean mayHold(String value) {
        if (this != LIVE) {
            return this == NOT_ENDED;
        }
        var words = wordsOf(value);
        return words.stream().anyMatch(this::isPlainlyGood) && words.stream().noneMatch(TURNING::contains);
    }

    private boolean isKnownNotToHold(String value) {
        var words = Words.of(value);
        return (isOfPayment() ? NOT_MOVED : ENDED).matcher(words).find()
                || (this == SETTLED && NOT_YET_MOVED.matcher(words).find());
    }

    /** Any unknown word may be another language's "false". A date or a sum is none. */
    private boolean mayDeny(String value) {
        var word = NonValues.bare(value);
        return isNo(value)
                || isKnownNotToHold(value)
                || !(NonValues.hasDigit(word) || isYes(word) || isPlainlyGood(word));
    }

    /** Whether the whole value is a word which says, in any column, that the row does not hold. */
    public boolean isDeniedBy(String value) {
        var words = value.toLowerCase(Locale.ROOT).replace('_', ' ');
        return (isOfPayment() ? NOT_MOVED : ENDED).matcher(words).matches()
                || (this == SETTLED && NOT_YET_MOVED.matcher(words).matches());
    }

    static boolean isOnItsWay(Qualifier field, String value) {
        return field.kind() == Qualifier.Kind.IS_PENDING
                ? !isNo(value)
                : wordsOf(value).stream().anyMatch(ON_ITS_WAY::contains)
                        && !NO_STAGE.matcher(Words.of(field.name()) + "=" + Words.of(value))
                                .matches();
    }

    private static List<String> wordsOf(String value) {
        return List.of(Words.of(value).toUpperCase(Locale.ROOT).split(" ", -1));
    }

    static boolean isNo(String value) {
        return NO.contains(NonValues.bare(value));
    }

    private static boolean isYes(String word) {
        return YES.contains(word) || ACTIVE.contains(word);
    }

    /** Finds one of them as a whole word that is not denied: {@code irreversible} and {@code no_errors} say nothing bad. */
    private static Pattern saying(String words) {
        return Pattern.compile("\\b(?=\\w)(?<!\\b(?:no|not|non|without) )(?:" + words + ")\\b");
    }

    boolean isOfPayment() {
        return this == SETTLED || this == LIVE;
    }
}
