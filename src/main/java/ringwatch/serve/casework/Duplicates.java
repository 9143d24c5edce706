package ringwatch.serve.casework;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells a reason that turns away a copy of a message. What came first then stands.
 *
 * @param ownCodes those that an admin has listed for a scheme
 */
public record Duplicates(List<String> ownCodes) {
    /** ISO 20022's reason codes for a payment, a message or an id that has come before. */
    private static final String CODES = "AM05|DUPL|DU0[1-5]|RF01";

    /** One of those, also within a longer reason, or a node's own. */
    private static final Pattern IN_REASON = Pattern.compile("(?i)" + CODES + "|^conflict$");

    /** In free text, a code's letters may be part of a name or a reference. */
    private static final Pattern IN_WORDS =
            Pattern.compile("(?i)(?<![\\p{L}\\d])(?:" + CODES + ")(?![\\p{L}\\d])|dupli[ckq]");

    public boolean areMeantBy(String reason) {
        var code = reason.strip();
        return IN_REASON.matcher(code).find() || ownCodes.stream().anyMatch(code::equalsIgnoreCase);
    }

    public static boolean areToldOfIn(String explanation) {
        return IN_WORDS.matcher(explanation).find();
    }
}
