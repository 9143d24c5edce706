package ringwatch.model;

/** A live transfer to judge, against exactly the events at or below its position that are not forgotten. */
public record Subject(long position, Transfer transfer, Policy policy) {
    /** The transfers through this position are no legs for it. */
    public long forgottenThrough() {
        return policy.cutoff().edges();
    }
}
