package ringwatch.store.reference;

/** A range of positions, ends included. A read over it gives whatever held at any of them. */
public record Span(long from, long through) {
    public static Span at(long position) {
        return new Span(position, position);
    }
}
