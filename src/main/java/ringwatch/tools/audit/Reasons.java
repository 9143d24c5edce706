package ringwatch.tools.audit;

import java.util.Arrays;
import java.util.List;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;

/**
 * A set of findings as the bits of an int, so that one can be kept for each of many millions of transfers. The low half has
 * their reasons, and the high half marks those that are weak.
 */
public final class Reasons {
    private Reasons() {}

    public static int of(Reason reason, boolean weak) {
        return bit(reason) | (weak ? bit(reason) << Short.SIZE : 0);
    }

    public static int weak(int reasons) {
        return reasons >>> Short.SIZE;
    }

    /** With the watched ones, and the timeout if there is one. */
    public static int strong(int reasons) {
        return reasons & 0xFFFF & ~weak(reasons);
    }

    public static int bit(Reason reason) {
        return 1 << reason.ordinal();
    }

    public static boolean has(int reasons, Reason reason) {
        return (reasons & bit(reason)) != 0;
    }

    public static int of(JsonNode row) {
        int reasons = 0;
        for (var label : row.required("reasons")) {
            reasons |= bit(ShownAlert.reason(label));
        }
        for (var label : row.path("watched_reasons")) {
            reasons |= bit(ShownAlert.reason(label));
        }
        for (var label : row.path("weak_reasons")) {
            reasons |= of(ShownAlert.reason(label), true);
        }
        return reasons;
    }

    public static List<Reason> list(int reasons) {
        return Arrays.stream(Reason.values())
                .filter(reason -> has(reasons | weak(reasons), reason))
                .toList();
    }

    /** The reasons that a row lists and no alert of the same strength was raised for. */
    public static int missingAlerts(int row, int alerted) {
        return row & ~alerted & ~bit(Reason.TIMEOUT);
    }

    /** The alerts that a row rules out. One that timed out rules out only a weak alert for a strong finding that it lists. */
    public static int surplusAlerts(int row, int alerted) {
        return alerted & (has(row, Reason.TIMEOUT) ? strong(row) << Short.SIZE : ~row);
    }
}
