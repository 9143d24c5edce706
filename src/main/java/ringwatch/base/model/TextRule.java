package ringwatch.base.model;

/**
 * A rule whose value is no number. The API checks it, and the ledger only keeps it.
 *
 * @param json its value, as {@code /v1/rules} shows it
 * @param position where it came into force, or 0 if it is not saved
 * @param fromFile it comes from the cluster's folder, by which the nodes went already
 */
public record TextRule(String name, String json, long position, boolean fromFile) {
    public static final String FIELD_NAMES = "field_names";
    public static final String SUBMITTERS = "submitters";
    public static final TextRule NO_FIELD_NAMES = new TextRule(FIELD_NAMES, "{}");

    public TextRule(String name, String json) {
        this(name, json, 0, false);
    }

    public long digest() {
        return Fingerprint.longDigest(json);
    }

    TextRule at(long inForceFrom) {
        return new TextRule(name, json, inForceFrom, fromFile);
    }
}
