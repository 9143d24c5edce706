package ringwatch.serve.casework;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a reason that turns away a copy of a message. What came first then stands.
 *
 * @param ownCodes those that an admin has listed for a scheme. Null until she has
 */
public record Duplicates(@Nullable List<String> ownCodes) {
    /** Whether an outcome is about a copy. */
    public enum Sign {
        NONE,
        COPY,
        /** One of its reasons is a scheme's own code, and nobody has said which of those mean a duplicate. */
        UNKNOWN_CODE;

        String refusal(String reason, String thing) {
            var doubt = this == COPY
                    ? " may undo only a copy of a " + thing + " that stands"
                    : " is a scheme's own, and may mean a duplicate. Have an admin list the codes that do in the rule duplicate_codes, or set it to []";
            return "the reason " + reason + doubt + ". If it is about the " + thing
                    + " itself, send it as JSON without that reason";
        }
    }

    /** ISO 20022's reason codes for a payment, a return, a message or an id that has come before. */
    private static final String CODES = "AM05|DUPL|DU0[1-5]|RF01|\\b(?:AB12|APAR|ARDT)\\b";

    /** One of those, also within a longer reason, or a node's own. */
    private static final Pattern IN_REASON = Pattern.compile("(?i)" + CODES + "|^conflict$");

    /** In free text, a code's letters may be part of a name or a reference. */
    private static final Pattern IN_WORDS =
            Pattern.compile("(?i)(?<![\\p{L}\\d])(?:" + CODES + ")(?![\\p{L}\\d])|dupli[ckq]");

    public Sign in(String reason) {
        return areMeantBy(reason) ? Sign.COPY : Sign.NONE;
    }

    public boolean areMeantBy(String reason) {
        var code = reason.strip();
        return IN_REASON.matcher(code).find()
                || (ownCodes != null && ownCodes.stream().anyMatch(code::equalsIgnoreCase));
    }

    public static boolean areToldOfIn(String explanation) {
        return IN_WORDS.matcher(explanation).find();
    }
}
