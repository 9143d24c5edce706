package ringwatch.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * All the {@link KnownLegs} of a node, in pages for copying and storing. Legs learnt under the default rules would mostly
 * lead through exempt hubs, so {@code ring_skips_exempt} has its own. For any thread.
 */
final class Lore {
    static final int PAGES = 2 * KnownLegs.SHELVES;

    /** What this node learns beyond this, before it has told the others, it keeps to itself. */
    private static final int MAX_NEWS = 1 << 15;

    private final Queue<Lesson> news = new LinkedBlockingQueue<>(MAX_NEWS);
    private final List<KnownLegs> byRules = List.of(newLegs(false), newLegs(true));

    KnownLegs legs(boolean aroundExempt) {
        return byRules.get(aroundExempt ? 1 : 0);
    }

    /** Takes what another node, or an earlier start of this one, has learnt. */
    void add(List<Lesson> lessons) {
        lessons.forEach(lesson -> legs(lesson.aroundExempt()).add(lesson.heading(), lesson.leg(), lesson.uses()));
    }

    /** The oldest of what this node's own searches have learnt, each lesson once. For one thread. */
    List<Lesson> takeNews(int most) {
        var taken = new ArrayList<Lesson>();
        while (taken.size() < most && !news.isEmpty()) {
            taken.add(news.remove());
        }
        return taken;
    }

    List<Lesson> page(int number) {
        var shelf = shelf(number);
        var lessons = new ArrayList<Lesson>();
        shelf.forEach((leg, uses) -> lessons.add(new Lesson(number >= KnownLegs.SHELVES, shelf.heading, leg, uses)));
        return lessons;
    }

    /** Rises whenever a page gains or loses a leg. */
    long changesOf(int page) {
        return shelf(page).changes();
    }

    void forgetThrough(long position) {
        byRules.forEach(legs -> legs.forgetThrough(position));
    }

    void tidy(Consumer<Runnable> background) {
        byRules.forEach(legs -> legs.tidy(background));
    }

    private Shelf shelf(int page) {
        return legs(page >= KnownLegs.SHELVES).shelf(page % KnownLegs.SHELVES);
    }

    private KnownLegs newLegs(boolean aroundExempt) {
        return new KnownLegs((heading, leg, uses) -> news.offer(new Lesson(aroundExempt, heading, leg, uses)));
    }
}
