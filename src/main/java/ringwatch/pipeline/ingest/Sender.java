package ringwatch.pipeline.ingest;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;

/** One token's traffic. Any thread may use the atomic counters and read the volatile fields. The rest belongs to the front loop. */
final class Sender {
    /** A sender's transfers are costly from this multiple of the others' work on. */
    static final double COSTLY = 4;

    /** What it wants is estimated from a sample, which can miss it all. So it counts as at least this part of what it sends. */
    private static final double LEAST_NEW = 0.1;

    /** How many there are in {@link ClusterLoad#MEMORY_NANOS} in the whole cluster: lately, and as a mean over a longer time. */
    private static final class Count {
        static final int LONGER = 5;

        double recent;
        double lasting;

        void add(double transfers) {
            recent += transfers;
            lasting += transfers / LONGER;
        }

        void fade(double kept) {
            recent *= kept;
            lasting *= Math.pow(kept, 1.0 / LONGER);
        }
    }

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

    /** That of one line of its last request here. */
    volatile @Nullable Name sampledId;

    private final Count sent = new Count();
    private final Count wanted = new Count();
    private final Count letIn = new Count();
    private final Count searches = new Count();

    /** The work that one of its transfers causes, where an ordinary one causes 1. */
    double price = 1;

    /** That price beside the mean of what the others have been given. */
    double weight = 1;

    /** How many more than it lately has it may send, and still be within its share. */
    double spare = Intake.MAX_UNPACED / 2.0;

    /** One sender is asking for a large part of the cluster. */
    boolean isBesideFlood;

    /** How much of what it sends fits its share. */
    volatile double fittingPart = 1;

    /** It has lately had more than its share. */
    volatile boolean isAhead;

    Sender(String name) {
        this.name = name;
    }

    boolean isWithinShare() {
        return offered.get() < spare;
    }

    double wanted() {
        return Math.max(Math.max(wanted.recent, letIn.recent), LEAST_NEW * sent.recent);
    }

    /** What it wants in the long run, unless the last moments differ from that by more than chance. */
    double steadilyWanted() {
        double chance = Math.sqrt(2 * lastRequestSize * wanted.lasting);
        return Math.clamp(wanted.lasting, wanted() - chance, wanted() + chance);
    }

    /** The work that it wants, without what chance may have added. */
    double surelyWantedWork() {
        return price * Math.max(LEAST_NEW * sent.recent, wanted() - Math.sqrt(lastRequestSize * wanted()));
    }

    double sentWork() {
        return price * sent.recent;
    }

    double given() {
        return letIn.recent;
    }

    /** The same, but less for a sender that has only just begun. */
    double usuallyGiven() {
        return Math.min(letIn.recent, 2 * letIn.lasting);
    }

    boolean isIdle() {
        return sent.lasting + searches.lasting + offered.get() + searched < 0.1 && underWay.get() == 0;
    }

    /** A bank has only its own space of ids, but an admin's token sends in any. */
    boolean sendsIn(String space) {
        var id = sampledId;
        return space.equals(id == null ? name : Subject.senderOf(id));
    }

    Load.Demand takeDemand() {
        var demand = new Load.Demand(name, offered.getAndSet(0), distinct.getAndSet(0), given, searched);
        given = 0;
        searched = 0;
        return demand;
    }

    void add(Load.Demand demand) {
        sent.add(demand.offered());
        wanted.add(demand.distinct());
        letIn.add(demand.given());
    }

    void charge(double work) {
        searches.add(work);
    }

    /** By the longer mean too, so that a sender that has been held back is still known to be costly. */
    void fade(double kept) {
        List.of(sent, wanted, letIn, searches).forEach(count -> count.fade(kept));
        price = 1 + Math.max(searches.recent / (letIn.recent + 1), searches.lasting / (letIn.lasting + 1));
    }
}
