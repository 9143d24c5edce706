package ringwatch.tools.export;

import tools.jackson.databind.JsonNode;

/** What is exported. Each feed has a table or a topic named by its label. */
enum Feed {
    DECISIONS("decisions", "decisions", "decided_at", 10_000),
    /** The same items and cursors, with each transfer's payer, payee and amount. */
    DECIDED_TRANSFERS("decisions", "decided-transfers", "decided_at", 10_000),
    /** Once more from the start, for the rows that a table got before it had all its columns. */
    BACKFILL("backfill", "decided-transfers", "decided_at", 10_000),
    ALERTS("alerts", "alerts", "made_at", 2_500),
    CASES("cases", "cases", "opened_at", 1_500),
    RESOLUTIONS("resolutions", "resolutions", "at", 2_500),
    OUTCOMES("outcomes", "outcomes", "at", 10_000),
    CHANGES("changes", "changes", "at", 5_000);

    private final String label;
    private final String path;
    private final String timeField;
    private final int pageSize;

    Feed(String label, String path, String timeField, int pageSize) {
        this.label = label;
        this.path = path;
        this.timeField = timeField;
        this.pageSize = pageSize;
    }

    String label() {
        return label;
    }

    /** Under {@code /v1/}. */
    String path() {
        return path;
    }

    /** They are read in step, so their sizes follow the mix of a day with many alerts. */
    int pageSize() {
        return pageSize;
    }

    /** Its cursors are positions, which have gaps. Those of the others count their items. */
    boolean goesByPosition() {
        return this == RESOLUTIONS || this == OUTCOMES || this == CHANGES;
    }

    /** Items with one key keep their order in a topic. */
    String keyOf(JsonNode item) {
        var field = switch (this) {
            case OUTCOMES -> "transfer";
            case CHANGES -> "kind";
            default -> "id";
        };
        return item.required(field).asString();
    }

    /** Tells an item from any of another cluster, which would have to record the same id in the same microsecond. */
    String fingerprint(JsonNode item) {
        return keyOf(item) + " at " + item.required(timeField).asString();
    }
}
