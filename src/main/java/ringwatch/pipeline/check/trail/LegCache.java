package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * All the {@link KnownLegs} of a node, in pages for copying and storing. Legs learnt under the default rules would mostly
 * lead through exempt hubs, so {@code ring_skips_exempt} has its own. For any thread.
 */
final class LegCache {
    static final int PAGES = 2 * KnownLegs.TABLES;

    /** What this node learns beyond this, before it has told the others, it keeps to itself. */
    private static final int MAX_NEWS = 1 << 15;

    private final Queue<CachedLeg> news = new LinkedBlockingQueue<>(MAX_NEWS);
    private final List<KnownLegs> byRules = List.of(newLegs(false), newLegs(true));

    KnownLegs legs(boolean aroundExempt) {
        return byRules.get(aroundExempt ? 1 : 0);
    }

    /** Takes what another node, or an earlier start of this one, has learnt. */
    void add(List<CachedLeg> legs) {
        legs.forEach(cached -> legs(cached.aroundExempt()).add(cached.heading(), cached.leg(), cached.uses()));
    }

    /** The oldest of what this node's own searches have learnt, each leg once. For one thread. */
    List<CachedLeg> takeNews(int most) {
        var taken = new ArrayList<CachedLeg>();
        while (taken.size() < most && !news.isEmpty()) {
            taken.add(news.remove());
        }
        return taken;
    }

    List<CachedLeg> page(int number) {
        var table = table(number);
        var legs = new ArrayList<CachedLeg>();
        table.forEach((leg, uses) -> legs.add(new CachedLeg(number >= KnownLegs.TABLES, table.heading, leg, uses)));
        return legs;
    }

    /** Rises whenever a page gains or loses a leg. */
    long changesOf(int page) {
        return table(page).changes();
    }

    void forgetThrough(long position) {
        byRules.forEach(legs -> legs.forgetThrough(position));
    }

    void tidy(Consumer<Runnable> background) {
        byRules.forEach(legs -> legs.tidy(background));
    }

    private LegTable table(int page) {
        return legs(page >= KnownLegs.TABLES).table(page % KnownLegs.TABLES);
    }

    private KnownLegs newLegs(boolean aroundExempt) {
        return new KnownLegs((heading, leg, uses) -> news.offer(new CachedLeg(aroundExempt, heading, leg, uses)));
    }
}
