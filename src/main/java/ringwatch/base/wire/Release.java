package ringwatch.base.wire;

/** This release. {@link Formats} says what it can read and write. */
public final class Release {
    /** The same as in {@code pom.xml}. */
    public static final String VERSION = "0.5.0";

    private Release() {}
}
