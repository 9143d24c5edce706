package ringwatch.store;

/** One entry of an account's list: the key at its far end, and its transfer's amount, time and {@link Ref}. */
public record Edge(Direction direction, long other, long amountMinor, long timeMicros, long ref) {}
