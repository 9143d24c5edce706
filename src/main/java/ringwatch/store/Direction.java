package ringwatch.store;

/** Which of an account's two lists an edge stands in. */
public enum Direction {
    /** The account paid. */
    OUT,
    /** The account was paid. */
    IN;

    public Direction opposite() {
        return this == OUT ? IN : OUT;
    }
}
