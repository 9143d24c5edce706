package ringwatch.export;

import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** What is exported. Each feed has a table or a topic of its name. */
enum Feed {
    DECISIONS("decided_at", 10_000),
    ALERTS("made_at", 2_500),
    CASES("opened_at", 1_500);

    private final String timeField;
    private final int pageSize;

    Feed(String timeField, int pageSize) {
        this.timeField = timeField;
        this.pageSize = pageSize;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The three are read in step, so their sizes follow the mix of a day with many alerts. */
    int pageSize() {
        return pageSize;
    }

    /** Tells an item from any of another cluster, which would have to record the same id in the same microsecond. */
    String fingerprint(JsonNode item) {
        return item.required("id").asString() + " at "
                + item.required(timeField).asString();
    }
}
