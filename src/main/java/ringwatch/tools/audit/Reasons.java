package ringwatch.tools.audit;

import java.util.Arrays;
import java.util.List;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;

/** A set of reasons as the bits of a byte, so that one can be kept for each of many millions of transfers. */
public final class Reasons {
    private Reasons() {}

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
        return reasons;
    }

    public static List<Reason> list(int reasons) {
        return Arrays.stream(Reason.values())
                .filter(reason -> has(reasons, reason))
                .toList();
    }

    /** The reasons that a row lists and no alert was raised for. */
    public static int missingAlerts(int row, int alerted) {
        return row & ~alerted & ~bit(Reason.TIMEOUT);
    }

    /** The alerts that a row rules out. One that timed out rules out none. */
    public static int surplusAlerts(int row, int alerted) {
        return has(row, Reason.TIMEOUT) ? 0 : alerted & ~row;
    }
}
