package ringwatch.pipeline.ingest;

import java.util.concurrent.atomic.AtomicInteger;

/** One token's traffic. Any thread may use the counters and read the share. The rates belong to the front loop. */
final class Sender {
    /** How it stands against the others, in the whole cluster. */
    enum Share {
        /** It offers no more than its fair share. */
        WITHIN,
        OVER,
        /** It is over, and has lately had more let in than the others that are. */
        AHEAD
    }

    final String name;

    // At this node. The first two are since its last report.
    final AtomicInteger offered = new AtomicInteger();
    final AtomicInteger admitted = new AtomicInteger();
    final AtomicInteger underWay = new AtomicInteger();

    /** Those under way, and those that are answered but still owed their check. */
    final AtomicInteger unfinished = new AtomicInteger();

    /** Stands for the size of a request that is refused unread. */
    volatile int lastRequestSize = 1;

    volatile Share share = Share.WITHIN;

    // In the whole cluster, as sums that fade.
    double recentlyOffered;
    double recentlyAdmitted;

    Sender(String name) {
        this.name = name;
    }
}
