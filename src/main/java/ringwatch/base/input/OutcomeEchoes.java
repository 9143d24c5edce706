package ringwatch.base.input;

import java.util.regex.Pattern;
import ringwatch.base.input.Qualifier.Kind;
import ringwatch.base.model.PaymentOutcome;

/** Knows the fields that only say an outcome again, as {@code "status":"RJCT"} does. A payment could not have them. */
record OutcomeEchoes(Pattern values, Pattern names) {
    private static final OutcomeEchoes SETTLED = saying("settled", "settle(?:d|ment)");
    private static final OutcomeEchoes REJECTED = saying("rejected|rjct", "reject(?:ed|ion)?");
    private static final OutcomeEchoes RETURNED = saying("returned", "return(?:ed)?");

    static OutcomeEchoes of(PaymentOutcome.Kind kind) {
        return switch (kind) {
            case SETTLED -> SETTLED;
            case REJECTED -> REJECTED;
            case RETURNED -> RETURNED;
        };
    }

    boolean include(Qualifier field, String value) {
        return switch (field.kind()) {
            case STATE, SOME_STATE, OTHER_STATE, ACTION ->
                !NonValues.hasDigit(value) && values.matcher(Words.of(value)).matches();
            // Only a code. Prose, an array or an object could say anything more.
            case FAULT -> !value.contains(" ") && isOfThisOutcome(field, value);
            case IS_VOID -> isOfThisOutcome(field, value) && States.SETTLED.admit(Kind.IS_DONE, value);
            default -> false;
        };
    }

    private boolean isOfThisOutcome(Qualifier field, String value) {
        return names.matcher(Words.of(field.name())).find() && !States.isOnItsWay(field, value);
    }

    private static OutcomeEchoes saying(String done, String stem) {
        return new OutcomeEchoes(
                Pattern.compile(
                        "(?:outcome |payment |transfer |transaction )?(?:" + done + "|confirmed)|outcome created"),
                Pattern.compile(stem));
    }
}
