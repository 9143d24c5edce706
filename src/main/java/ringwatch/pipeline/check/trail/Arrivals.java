package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Trails of one heading by the account where they end, without those that others make needless. */
final class Arrivals {
    /** Most searches end with a trail or two. */
    private final Long2ObjectOpenHashMap<Trail> newest = new Long2ObjectOpenHashMap<>(2);

    private final Dominance dominance;
    private long size;

    Arrivals(Dominance dominance) {
        this.dominance = dominance;
    }

    /** The first of the trails at an account. {@link Trail#sameAccount} leads to the others. */
    @Nullable
    Trail at(long account) {
        return newest.get(account);
    }

    /** At least the number of trails held. */
    long size() {
        return size;
    }

    /** Files new trails, and takes from the list those that are covered from the start. */
    void admit(List<Trail> trails) {
        newest.ensureCapacity(newest.size() + trails.size());
        LongLinkedOpenHashSet contested = null;
        for (var trail : trails) {
            trail.sameAccount = newest.put(trail.account, trail);
            if (trail.sameAccount != null) {
                contested = contested == null ? new LongLinkedOpenHashSet() : contested;
                contested.add(trail.account);
            }
        }
        if (contested != null) {
            contested.forEach(this::settle);
            trails.removeIf(trail -> trail.covered);
        }
        size += trails.size();
    }

    /** Forgets all accounts but the busy ones, and those too if they hold more than this many trails. */
    void forgetAllBut(long mostTrails) {
        size = 0;
        newest.values().removeIf(first -> {
            int trails = 0;
            boolean busy = false;
            for (var trail = first; trail != null; trail = trail.sameAccount) {
                trails++;
                busy |= trail.busy;
            }
            size += busy ? trails : 0;
            return !busy;
        });
        if (size > mostTrails) {
            newest.clear();
            size = 0;
        }
    }

    private void settle(long account) {
        var oldestFirst = new ArrayList<Trail>();
        for (var trail = at(account); trail != null; trail = trail.sameAccount) {
            oldestFirst.add(trail);
        }
        Collections.reverse(oldestFirst);
        dominance.sweep(oldestFirst);
        Trail head = null;
        for (var trail : oldestFirst) {
            if (!trail.covered) {
                trail.sameAccount = head;
                head = trail;
            }
        }
        newest.put(account, head);
    }
}
