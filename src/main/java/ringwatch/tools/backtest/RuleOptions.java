package ringwatch.tools.backtest;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The rules to try. The nodes judge the values, as they do those of a real change. */
final class RuleOptions {
    private static final String NO_WINDOW = "none";

    @Option(
            names = "--ring-window",
            paramLabel = "DURATION",
            description = "The most time from a ring's first leg to its last, such as P2D or PT90M, or none.")
    private @Nullable String ringWindow;

    @Option(names = "--flow-window", paramLabel = "DURATION", description = "The same for a high-risk flow.")
    private @Nullable String flowWindow;

    @Option(names = "--flow-min-legs", paramLabel = "N", description = "The fewest legs of a high-risk flow: 2 to 8.")
    private @Nullable Integer flowMinLegs;

    @Option(
            names = "--ring-skips-exempt",
            arity = "0..1",
            fallbackValue = "true",
            paramLabel = "true|false",
            description = "Whether no ring runs through an exempt account.")
    private @Nullable Boolean ringSkipsExempt;

    /** As {@code POST /v1/rules} would take it: what is not given stays as it is in force. */
    ObjectNode change() {
        var change = JsonNodeFactory.instance.objectNode();
        putWindow(change, "ring_window", ringWindow);
        putWindow(change, "flow_window", flowWindow);
        return change.put("flow_min_legs", flowMinLegs).put("ring_skips_exempt", ringSkipsExempt);
    }

    private static void putWindow(ObjectNode change, String field, @Nullable String window) {
        if (window != null) {
            change.put(field, window.equals(NO_WINDOW) ? null : window);
        }
    }
}
