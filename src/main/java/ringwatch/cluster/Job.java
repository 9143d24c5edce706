package ringwatch.cluster;

import java.util.concurrent.atomic.AtomicBoolean;

/** Some work that reads the shards as of an entry of the log, until it is done or any thread calls it off. */
public final class Job {
    private final long index;
    private final AtomicBoolean calledOff;

    public Job(long index) {
        this(index, new AtomicBoolean());
    }

    private Job(long index, AtomicBoolean calledOff) {
        this.index = index;
        this.calledOff = calledOff;
    }

    /** The same job, as of another entry. Calling off either calls off both. */
    public Job asOf(long otherIndex) {
        return new Job(otherIndex, calledOff);
    }

    public long index() {
        return index;
    }

    public void callOff() {
        calledOff.set(true);
    }

    public boolean isCalledOff() {
        return calledOff.get();
    }
}
