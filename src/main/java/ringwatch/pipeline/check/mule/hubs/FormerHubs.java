package ringwatch.pipeline.check.mule.hubs;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.pipeline.check.mule.filter.Filters;

/**
 * Reads again the hubs that a node kept before it stopped, so that no payment to one has to wait for that. The {@link Prober}'s
 * limits bound the work. It changes nothing but speed. Any thread may call.
 */
public final class FormerHubs {
    /** Three times what the most kept edges take. A filter that grows faster than a hub can follow must not keep a node unready. */
    private static final int MOST_SLICES = 4_500;

    private final Prober prober;
    private final Filters filters;
    private final Queue<Long> unread;
    private final AtomicBoolean isReading = new AtomicBoolean();
    private volatile @Nullable Executor background;
    private int slices;
    private long position = -1;

    public FormerHubs(Prober prober, Filters filters, List<Long> stored) {
        this.prober = prober;
        this.filters = filters;
        this.unread = new ConcurrentLinkedQueue<>(stored);
    }

    /** After the prober. */
    public void onAnnounced(Executor asOfNotice) {
        background = asOfNotice;
    }

    /** Asking sets the reading going, since an idle cluster has no notices. Ask only once the filter is warm. */
    public boolean areRead() {
        if (!unread.isEmpty() && background != null && isReading.compareAndSet(false, true)) {
            background.execute(this::readOn);
        }
        return unread.isEmpty();
    }

    /** For the next start. */
    public List<Long> toStore() {
        return Stream.concat(List.copyOf(unread).stream(), prober.wholeHubs().stream())
                .distinct()
                .toList();
    }

    private void readOn() {
        // Under load, the filter is always a few reads behind the newest position.
        position = position < 0 ? filters.flagsThrough() : position;
        var wanted = unread.isEmpty() || position < 0 ? null : filters.neighboursAt(position);
        if (wanted == null) {
            isReading.set(false);
            return;
        }
        if (++slices > MOST_SLICES || !prober.readAhead(unread.element(), wanted)) {
            unread.remove();
        }
        Objects.requireNonNull(background).execute(this::readOn);
    }
}
