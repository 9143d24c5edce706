package ringwatch.base.wire;

/**
 * A range of formats. One number covers all that a cluster stores and sends: 1 was release 0.1.0's, 2 that of build fd837d6,
 * 3 that of build 842b30a7, and 4 to 7 those of releases 0.2.0 to 0.5.0. Every release reads all formats up to its newest.
 */
public record Formats(int oldest, int newest) {
    /** Its records, which are also those of the formats before it, carry no {@link FormatTag}. */
    public static final int LAST_UNTAGGED = 3;

    public static final int NEWEST = 7;

    /** Those in which this release serves. It replays earlier ones, and the first entry that it writes ends them. */
    public static final Formats WRITTEN = new Formats(6, NEWEST);

    /** Throws {@link NewerFormat}, naming {@code what}, if a later release brought the format. */
    public static int requireKnown(int format, String what) {
        if (format > NEWEST) {
            throw new NewerFormat(what, format);
        }
        return format;
    }

    public boolean overlaps(Formats other) {
        return oldest <= other.newest && other.oldest <= newest;
    }

    @Override
    public String toString() {
        return oldest == newest ? "format " + newest : "formats " + oldest + " to " + newest;
    }
}
