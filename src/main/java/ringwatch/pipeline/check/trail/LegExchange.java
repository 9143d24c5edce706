package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport.Way;

/**
 * Lets all nodes profit from the legs that any of them learns. Each tells the others its news once a second, and
 * one that starts copies what they know, page by page. A lost message costs only speed. Owned by its loop.
 */
public final class LegExchange {
    private static final long NEWS_NANOS = Nanos.seconds(1);

    /** About 160 KB for each peer, so that a cluster that knows nothing yet is not swamped by what it learns. */
    private static final int MAX_NEWS_AT_ONCE = 4096;

    private static final long PATIENCE_NANOS = Nanos.seconds(1);

    /** A rest after each page, which has up to 160 KB, leaves the links free for checks. */
    private static final long REST_NANOS = Nanos.millis(5);

    @WireId(400)
    record News(List<CachedLeg> legs) {}

    @WireId(401)
    record PageWanted(int from) {}

    /** The first page that has anything, of those wanted. */
    @WireId(402)
    record Page(int number, List<CachedLeg> legs) {}

    private final Loop loop;
    private final Mesh mesh;
    private final LegCache cache;
    private final Supplier<List<Integer>> checkers;
    private final IntPredicate isUp;
    private int nextPage;
    private int source;
    private long askedNanos;

    /** The checkers are all the nodes that run checks. */
    public LegExchange(Loop loop, Mesh mesh, RingCheck check, Supplier<List<Integer>> checkers, IntPredicate isUp) {
        this.loop = loop;
        this.mesh = mesh;
        this.cache = check.cache;
        this.checkers = checkers;
        this.isUp = isUp;
        mesh.listen(News.class, loop, (_, news) -> cache.add(news.legs));
        mesh.listen(PageWanted.class, loop, (from, wanted) -> mesh.send(from, pageFrom(wanted.from), Way.BACKGROUND));
        mesh.listen(Page.class, loop, (_, page) -> onPage(page));
    }

    public void start() {
        loop.execute(this::askForPage);
        loop.every(NEWS_NANOS, () -> {
            tellNews();
            if (loop.nowNanos() - askedNanos >= PATIENCE_NANOS) {
                source++;
                askForPage();
            }
        });
    }

    private void tellNews() {
        var news = new News(cache.takeNews(MAX_NEWS_AT_ONCE));
        if (!news.legs.isEmpty()) {
            byte[] frame = mesh.frame(news);
            peers().forEach(peer -> mesh.sendFrame(peer, frame, Way.BACKGROUND));
        }
    }

    private void askForPage() {
        askedNanos = loop.nowNanos();
        var peers = peers().filter(isUp::test).toList();
        if (nextPage < LegCache.PAGES && !peers.isEmpty()) {
            mesh.send(peers.get(Math.floorMod(mesh.self() + source, peers.size())), new PageWanted(nextPage));
        }
    }

    private Page pageFrom(int first) {
        int number = first;
        while (number < LegCache.PAGES - 1 && cache.changesOf(number) == 0) {
            number++;
        }
        return new Page(number, cache.page(number));
    }

    private void onPage(Page page) {
        cache.add(page.legs);
        if (page.number >= nextPage) {
            nextPage = page.number + 1;
            loop.after(REST_NANOS, this::askForPage);
        }
    }

    private Stream<Integer> peers() {
        return checkers.get().stream().filter(node -> node != mesh.self());
    }
}
