package ringwatch.base.model;

/**
 * Which first transfers a transfer may be a resend of, by how far their times lie after its own, and by their keys.
 *
 * @param fromMicros at least this far; negative for before it
 * @param toMicros at most this far
 * @param needsKey a first transfer with no resend key is known to be another payment
 */
public record Resend(long fromMicros, long toMicros, boolean needsKey) {}
