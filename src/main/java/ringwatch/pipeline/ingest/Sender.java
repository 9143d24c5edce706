package ringwatch.pipeline.ingest;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;

/** One token's traffic. Any thread may use the atomic counters and read the volatile fields. The rest belongs to the front loop. */
final class Sender {
    /** Its transfers are costly from this multiple of the others' work on. */
    static final double COSTLY = 4;

    final String name;

    // At this node since its last report, as in Load.Demand.
    final AtomicInteger offered = new AtomicInteger();
    final AtomicInteger distinct = new AtomicInteger();
    int given;
    int searched;
    int inFlight;

    /** Its transfers that wait at this node, or are in flight. */
    final AtomicInteger underWay = new AtomicInteger();

    /** Stands for the size of a request that is refused unread. */
    volatile int lastRequestSize = 1;

    /** That of one line of its last request here, until the period ends. */
    volatile @Nullable Name sampledId;

    /** How many of those lay in each space of ids, as sums that fade. A bank has only its own. */
    private final Map<String, Double> spaces = new TreeMap<>();

    private double samples;

    // In the whole cluster, as sums that fade.
    volatile double recentlyOffered;
    private double recentlyDistinct;
    private double recentlyGiven;
    private double recentlySearched;

    // The same with a longer memory, so that a sender that has been held back is still known to be costly.
    private double longOffered;
    private double longGiven;
    private double longSearched;

    /** The work that one of its transfers causes, where an ordinary one causes 1. */
    volatile double price = 1;

    /** That price beside the mean of what the others have been given. */
    double weight = 1;

    /** How much of what it sends fits its share. */
    volatile double fittingPart = 1;

    /** Some sender that wants more than its share sends far costlier transfers. */
    volatile boolean isCheap;

    /** Over the longer memory it has kept within its share, and the overload is plainly another's doing. */
    volatile boolean isBystander;

    /** It has lately had clearly more than its share. */
    volatile boolean isAhead;

    Sender(String name) {
        this.name = name;
    }

    boolean isCostly() {
        return weight >= COSTLY;
    }

    double workWanted() {
        return price * Math.max(recentlyDistinct, recentlyGiven);
    }

    double workOfferedForLong() {
        return price * longOffered;
    }

    double given() {
        return recentlyGiven;
    }

    double workGiven() {
        return price * recentlyGiven;
    }

    boolean isIdle() {
        return recentlyOffered + longSearched + offered.get() + searched < 0.1 && underWay.get() == 0;
    }

    /** What still waits is offered again, spread over so many periods. */
    Load.Demand takeDemand(int periods) {
        int again = Math.max(0, underWay.get() - inFlight + periods / 2) / periods;
        var demand = new Load.Demand(name, offered.getAndSet(0) + again, distinct.getAndSet(0), given, searched);
        given = 0;
        searched = 0;
        return demand;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the front loop writes.
    void add(Load.Demand demand) {
        recentlyOffered += demand.offered();
        recentlyDistinct += demand.distinct();
        recentlyGiven += demand.given();
        longOffered += demand.offered();
        longGiven += demand.given();
    }

    void charge(double work) {
        recentlySearched += work;
        longSearched += work;
    }

    /** About how many of its transfers lay in a space. */
    double sentIn(String space) {
        return (longGiven + 1) * (samples > 0 ? spaces.getOrDefault(space, 0.0) / samples : space.equals(name) ? 1 : 0);
    }

    private void takeSample(double kept) {
        var id = sampledId;
        if (id != null) {
            sampledId = null;
            spaces.replaceAll((_, count) -> count * kept);
            spaces.values().removeIf(count -> count < 0.1);
            spaces.merge(Subject.senderOf(id), 1.0, Double::sum);
            samples = samples * kept + 1;
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the front loop writes.
    void fade(double kept, double keptForLong) {
        takeSample(keptForLong);
        recentlyOffered *= kept;
        recentlyDistinct *= kept;
        recentlyGiven *= kept;
        recentlySearched *= kept;
        longOffered *= keptForLong;
        longGiven *= keptForLong;
        longSearched *= keptForLong;
        price = 1 + Math.max(recentlySearched / (recentlyGiven + 1), longSearched / (longGiven + 1));
    }
}
