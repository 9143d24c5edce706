package ringwatch.base.wire;

/** Sound bytes that a later release wrote. They are no damage, and must be left as they are. */
public final class NewerFormat extends IllegalArgumentException {

    private final int format;

    NewerFormat(String what, int format) {
        super(what + " is in format " + format + ", and this release reads formats 1 to " + Formats.NEWEST
                + ". Use the release that wrote it, or a later one");
        this.format = format;
    }

    /** The same, said of the whole that the bytes were part of. */
    public NewerFormat of(String whole) {
        return new NewerFormat(whole, format);
    }
}
