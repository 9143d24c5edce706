package ringwatch.base.model;

/**
 * Which first transfers a transfer may be a resend of, by how far their times lie after its own.
 *
 * @param fromMicros at least this far; negative for before it
 * @param toMicros at most this far
 */
public record Resend(long fromMicros, long toMicros) {
    public static final Resend AT_ANY_TIME = new Resend(Long.MIN_VALUE, Long.MAX_VALUE);

    boolean allows(long laterMicros) {
        return laterMicros >= fromMicros && laterMicros <= toMicros;
    }
}
