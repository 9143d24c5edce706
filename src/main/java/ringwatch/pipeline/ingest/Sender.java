package ringwatch.pipeline.ingest;

import java.util.concurrent.atomic.AtomicInteger;

/** One token's traffic. Any thread may use the atomic counters and read the volatile fields. The rest belongs to the front loop. */
final class Sender {
    final String name;

    // At this node. The first two are since its last report.
    final AtomicInteger offered = new AtomicInteger();
    int given;
    final AtomicInteger underWay = new AtomicInteger();

    /** Stands for the size of a request that is refused unread. */
    volatile int lastRequestSize = 1;

    // In the whole cluster, as sums that fade.
    volatile double recentlyOffered;
    double recentlyGiven;

    /** What {@link #recentlyGiven} was in the seconds before the rationing. */
    double usuallyGiven;

    /** It is offering about as much as ever, while others have grown or are dear. */
    volatile boolean isBystander;

    /** Many of its transfers need hard searches, so their number says nothing of its share. */
    volatile boolean isDear;

    /** When it last had a hard search. */
    long hardNanos;

    /** How much of the window it may fill: the more, the less it has been given beside the others who are over their share. */
    volatile double windowPart = 1;

    Sender(String name) {
        this.name = name;
    }

    /** With the head of a flood, which no report has told of yet. */
    double demand() {
        return recentlyOffered + offered.get();
    }

    double growth() {
        return Math.max(0, demand() - usuallyGiven);
    }

    boolean hasGrown() {
        return demand() > 2 * usuallyGiven;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the front loop writes.
    void add(Load.Demand demand) {
        recentlyOffered += demand.offered();
        recentlyGiven += demand.given();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the front loop writes.
    void fade(double kept, double keptOfUsual) {
        usuallyGiven = keptOfUsual * usuallyGiven + (1 - keptOfUsual) * recentlyGiven;
        recentlyOffered *= kept;
        recentlyGiven *= kept;
    }
}
