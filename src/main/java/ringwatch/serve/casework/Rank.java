package ringwatch.serve.casework;

/** A place in a list that is spread over the shards. Lower comes first, and no two items of a list share one. */
public record Rank(long major, long minor) implements Comparable<Rank> {
    public static final Rank FIRST = new Rank(0, 0);

    static Rank of(long number) {
        return new Rank(number, 0);
    }

    @Override
    public int compareTo(Rank other) {
        return major != other.major ? Long.compare(major, other.major) : Long.compare(minor, other.minor);
    }
}
