package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Trails of one heading by the account where they end, without those that others make needless. */
final class Arrivals {
    /** Most searches end with a trail or two. */
    private final Long2ObjectOpenHashMap<Trail> newest = new Long2ObjectOpenHashMap<>(2);

    private final Dominance dominance;
    private long size;

    /** The accounts with many trails. Each gets its crowd when a join first needs it. */
    private @Nullable Long2ObjectOpenHashMap<@Nullable Crowd> crowds;

    Arrivals(Dominance dominance) {
        this.dominance = dominance;
    }

    /** Tries a trail of the other heading against those that end where it does. */
    Optional<Join> join(Trail opposite, Scope scope) {
        var first = newest.get(opposite.account);
        if (first == null || crowds == null || !crowds.containsKey(opposite.account)) {
            return Join.find(opposite, first, scope);
        }
        var crowd = crowds.get(opposite.account);
        if (crowd == null) {
            crowd = new Crowd(trailsAt(opposite.account));
            crowds.put(opposite.account, crowd);
        }
        return crowd.join(opposite, scope);
    }

    boolean has(long account) {
        return newest.containsKey(account);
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
            trails.removeIf(Trail::isCovered);
        }
        size += trails.size();
    }

    /** Forgets all accounts but the busy ones, and those too if they hold more than this many trails. */
    void forgetAllBut(long mostTrails) {
        size = 0;
        crowds = null;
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
        var oldestFirst = trailsAt(account);
        Collections.reverse(oldestFirst);
        dominance.sweep(oldestFirst);
        Trail head = null;
        for (var trail : oldestFirst) {
            if (!trail.isCovered()) {
                trail.sameAccount = head;
                head = trail;
            }
        }
        newest.put(account, head);
        if (oldestFirst.size() >= Crowd.LEAST_TRAILS) {
            crowds = crowds == null ? new Long2ObjectOpenHashMap<>() : crowds;
            crowds.put(account, null);
        } else if (crowds != null) {
            crowds.remove(account);
        }
    }

    private List<Trail> trailsAt(long account) {
        var trails = new ArrayList<Trail>();
        for (var trail = newest.get(account); trail != null; trail = trail.sameAccount) {
            trails.add(trail);
        }
        return trails;
    }
}
