package ringwatch.base.model;

import org.jspecify.annotations.Nullable;

/**
 * Which first transfers a transfer may be a resend of, by how far their times lie after its own, and by their keys.
 *
 * @param fromMicros at least this far; negative for before it
 * @param toMicros at most this far
 * @param needsKey a first transfer with no resend key is known to be another payment
 * @param keylessTimes further times that a first transfer may have if it has no resend key
 */
public record Resend(
        long fromMicros,
        long toMicros,
        boolean needsKey,
        @Nullable Stretch keylessTimes) {
    /** In microseconds since 1970, with both ends. */
    public record Stretch(long firstMicros, long lastMicros) {
        public boolean includes(long micros) {
            return micros >= firstMicros && micros <= lastMicros;
        }
    }
}
