package ringwatch.store;

/** A question needs something that is forgotten and gone from this copy. It gets no answer, and nothing is damaged. */
public final class Erased extends RuntimeException {
    public Erased() {
        super("It has outlived the retention", null, false, false);
    }
}
