package ringwatch.pipeline.check.mule.filter;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;

/**
 * What a full {@link LinkGraph} has no room for, from the neighbours outwards: a mark for each name's key and level, and nothing of how
 * it was reached. So it grows with the accounts, and not with their transfers. It changes under the lock, and any thread may look at it.
 *
 * <p>A mark may be there by chance, so it never excuses a read. A name's relatives are read in each pass that reaches it, unless it is
 * remembered by name as a crowd. One pass follows its names out to the last level, and relies on no other stage's reads.
 */
final class Overflow {
    record Reached(Level level, Name name) {}

    record Image(Marks.Image neighbours, Marks.Image links, List<Reached> unread, boolean lacksLinks) {}

    /** A name with more relatives is read only once. */
    private static final int CROWD = 16;

    /** The names that wait, and the crowds, may each be one for so many bytes of the graph's room. */
    private static final int BYTES_FOR_A_NAME = 256;

    private static final int MOST_NAMES = 1 << 16;

    /** A pass remembers so many of the names that it has read. */
    private static final int LONG_PASS_NAMES = 4_096;

    /** Long reads elsewhere rest while this part of the most names waits. */
    private static final int BEHIND_DIVISOR = 8;

    /** A tier errs about once in a million. Each edge of a payee is tried, and an error costs two questions. */
    private static final int BYTES_FOR_A_NEIGHBOUR = 5;

    /** A tier errs about once in 500. Only the payee is tried, and an error has its links listed. */
    private static final int BYTES_FOR_A_LINK = 2;

    /** Even beside a full table, either kind of mark may take this part of what the entries do. */
    private static final int LEAST_ROOM_DIVISOR = 4;

    private static final long LEVEL_SALT = 0x9E3779B97F4A7C15L;

    final LevelReads reads;
    final RecentKeys newNeighbours;

    /** Set for good if events brought names faster than they were read. The neighbours are still all marked. */
    volatile boolean lacksLinks;

    private final LinkGraph.Context context;
    private final LinkGraph graph;
    private final Marks neighbours;
    private final Marks links;
    private final int mostNames;
    private final Set<Reached> crowds = new HashSet<>();
    private final Set<Reached> readInPass = new HashSet<>();
    private Set<Reached> queued = new LinkedHashSet<>();
    private Set<Reached> pass = Set.of();
    private int queuedByEvents;

    Overflow(LinkGraph.Context context, LinkGraph graph, Image image) {
        this.context = context;
        this.graph = graph;
        var limits = context.limits();
        mostNames = Math.clamp(limits.maxBytes() / BYTES_FOR_A_NAME, limits.waveReads(), MOST_NAMES);
        neighbours = new Marks(limits, BYTES_FOR_A_NEIGHBOUR, () -> roomBeside(Level.LINKED), image.neighbours);
        links = new Marks(limits, BYTES_FOR_A_LINK, () -> roomBeside(Level.NEIGHBOUR), image.links);
        reads = new LevelReads(context, graph, 0, _ -> beginPass());
        newNeighbours = new RecentKeys(mostNames);
        lacksLinks = image.lacksLinks;
        image.unread.forEach(this::queue);
    }

    boolean mayHave(Level level, long key) {
        return marksOf(level).mayHave(key + LEVEL_SALT * level.ordinal());
    }

    /** Whether a neighbour that the graph has by name may have a transfer with a mule that was not kept. */
    boolean mayHaveLeg(long key) {
        return neighbours.mayHave(key - LEVEL_SALT);
    }

    void markLeg(long key) {
        neighbours.add(key - LEVEL_SALT);
    }

    void enter(Level level, Name name) {
        mark(level, name);
        if (level != Level.LINKED && !lacksLinks) {
            queue(new Reached(level, name));
        }
    }

    /** Runs the following of an event. Unlike reads, events cannot be made to rest, so too many end the reading of links. */
    void following(Runnable event) {
        int before = queued.size();
        event.run();
        queuedByEvents += queued.size() - before;
        if (queuedByEvents > mostNames) {
            lacksLinks = true;
            queued = Set.of();
        }
    }

    boolean isBehind() {
        return queued.size() + pass.size() > mostNames / BEHIND_DIVISOR;
    }

    /** The graph has brought all names that the positions through {@code entered} need. */
    void advance(long entered) {
        reads.advance(entered, 0, isBehind(), !isBehind() && reads.covered >= graph.floor);
        if (reads.backlog() == 0) {
            pass = Set.of();
        }
    }

    long bytes() {
        return neighbours.bytes() + links.bytes();
    }

    Image image() {
        return new Image(
                neighbours.image(),
                links.image(),
                Stream.concat(pass.stream(), queued.stream()).toList(),
                lacksLinks);
    }

    private Marks marksOf(Level level) {
        return level.isOptional() ? links : neighbours;
    }

    private long roomBeside(Level other) {
        long left =
                context.roomForAFilter() - graph.log.bytes() - marksOf(other).bytes();
        return Math.max(context.limits().maxBytes() / LEAST_ROOM_DIVISOR, left);
    }

    private void mark(Level level, Name name) {
        long key = context.keys().key(name);
        marksOf(level).add(key + LEVEL_SALT * level.ordinal());
        if (level == Level.NEIGHBOUR) {
            newNeighbours.add(key);
        }
    }

    /** To the stage, all that is queued is one entry. */
    private void queue(Reached reached) {
        if (queued.isEmpty()) {
            reads.queue(0);
        }
        queued.add(reached);
    }

    private void beginPass() {
        if (crowds.size() > mostNames) {
            crowds.clear();
        }
        readInPass.clear();
        pass = queued;
        queued = new LinkedHashSet<>();
        queuedByEvents = 0;
        pass.forEach(this::read);
    }

    private void read(Reached reached) {
        if (readInPass.size() > LONG_PASS_NAMES) {
            readInPass.clear();
        }
        if (!crowds.contains(reached) && readInPass.add(reached)) {
            read(reached, null);
        }
    }

    private void read(Reached reached, @Nullable Name from) {
        graph.readRelatives(reads, reads, reached.level, reached.name, from, found -> {
            var page = found.page();
            boolean isCrowd = page.next() != null || page.names().size() > CROWD;
            if (from == null && isCrowd && !crowds.add(reached)) {
                return;
            }
            for (var relative : page.names()) {
                reach(reached.level.outer(), relative);
                if (reached.level == Level.NEIGHBOUR) {
                    reach(Level.NEIGHBOUR_HOLDER, relative);
                }
            }
            if (page.next() != null) {
                reads.slowDown();
                read(reached, page.next());
            }
        });
    }

    private void reach(Level level, Name name) {
        mark(level, name);
        if (level != Level.LINKED) {
            read(new Reached(level, name));
        }
    }
}
