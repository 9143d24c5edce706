package ringwatch.pipeline.check.mule.hubs;

import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.pipeline.check.mule.filter.Filters;

/**
 * Reads the largest hubs of a node's shards before a payment to one has to wait for that. The {@link Prober}'s limits bound the work,
 * and each hub is tried once, so none pushes another out. It changes nothing but speed. Any thread may call.
 */
public final class LargeHubs {
    /** Three times what the most kept edges take. A filter that grows faster than a hub can follow must not keep a node unready. */
    private static final int MOST_SLICES = 4_500;

    private final Prober prober;
    private final Filters filters;
    private final Supplier<Object> holdings;
    private final Supplier<LongStream> largest;
    private final Deque<Long> unread = new ConcurrentLinkedDeque<>();
    private final AtomicBoolean isReading = new AtomicBoolean();
    private volatile @Nullable Executor background;
    private volatile @Nullable Object surveyedHoldings;
    private volatile boolean mayHaveGrown;
    private volatile boolean wereRead;

    // Owned by whoever is reading.
    private final Set<Long> tried = new HashSet<>();
    private int slices;
    private long position;

    public LargeHubs(Prober prober, Filters filters, Supplier<Object> holdings, Supplier<LongStream> largest) {
        this.prober = prober;
        this.filters = filters;
        this.holdings = holdings;
        this.largest = largest;
    }

    /** After the prober. */
    public void onAnnounced(Executor asOfNotice) {
        background = asOfNotice;
    }

    /** Only the edges that a checkpoint has sealed count towards the largest. */
    public void lookAgain() {
        mayHaveGrown = true;
    }

    /** Those of the start. Asking sets the reading going, since an idle cluster has no checks. Ask only once the filter is warm. */
    public boolean wereRead() {
        if (!wereRead && isReading.compareAndSet(false, true)) {
            wereRead = !hasWork();
            isReading.set(false);
            wake();
        }
        return wereRead;
    }

    /** For each check. An import alone starts no reading, since its hubs are still growing and may yet be exempted. */
    public void wake() {
        var lane = background;
        if (lane != null && !isReading.get() && hasWork() && isReading.compareAndSet(false, true)) {
            lane.execute(this::readOn);
        }
    }

    private boolean hasWork() {
        return !unread.isEmpty() || (isSurveyDue() && prober.isLongWork(filters.flagsThrough()));
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the holdings gives another object.
    private boolean haveHoldingsChanged() {
        return holdings.get() != surveyedHoldings;
    }

    private boolean isSurveyDue() {
        return mayHaveGrown || haveHoldingsChanged();
    }

    private void readOn() {
        boolean goesOn;
        try {
            if (isSurveyDue()) {
                survey();
            }
            goesOn = readSlice();
        } finally {
            isReading.set(false);
        }
        if (goesOn) {
            wake();
        }
    }

    private void survey() {
        if (haveHoldingsChanged()) {
            surveyedHoldings = holdings.get();
            tried.clear();
            unread.clear();
        }
        mayHaveGrown = false;
        slices = unread.isEmpty() ? 0 : slices;
        // Under load, the filter is always a few reads behind the newest position.
        position = filters.flagsThrough();
        largest.get()
                .filter(key -> prober.isLargeHub(key) && filters.table().isOrdinary(key, position) && tried.add(key))
                .forEach(unread::add);
    }

    private boolean readSlice() {
        var wanted = unread.isEmpty() ? null : filters.neighboursAt(position);
        if (wanted == null) {
            return false;
        }
        long hub = unread.remove();
        if (++slices <= MOST_SLICES && prober.readAhead(hub, wanted)) {
            unread.addFirst(hub);
        }
        return true;
    }
}
