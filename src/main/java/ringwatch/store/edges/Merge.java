package ringwatch.store.edges;

import java.util.ArrayList;
import java.util.List;
import ringwatch.store.Direction;

/** Steps through the edges of some sources in the order of a run, each once, leaving out those outside a range of refs. */
final class Merge implements Source.Parts {
    /** A point in the order of a shard's edges. It means the same at every copy. */
    record Place(long account, Direction direction, long sortKey, long ref) {
        static final Place FIRST = new Place(0, Direction.OUT, 0, 0);

        static Place firstOf(long account, Direction direction) {
            return new Place(account, direction, 0, 0);
        }
    }

    /** What is left of one part of the current list. */
    private static final class Head {
        SortedEdges edges;
        int index;
        int end;
        long sortKey;
        long ref;

        Head(SortedEdges edges) {
            this.edges = edges;
        }
    }

    private final Source.Accounts[] sources;
    private final long minRef;
    private final long maxRef;

    /** The first {@code live} are in use, and the lowest of them is first. The rest wait to be used again. */
    private final List<Head> heads = new ArrayList<>();

    private int live;
    private long account;
    private Direction direction;

    Merge(List<? extends Source> sources, Place from, long minRef, long maxRef) {
        this(sources, Shard.EMPTY, from, minRef, maxRef);
    }

    /** Ends with the list in which it starts. */
    static Merge ofList(Shard shard, Place from, long minRef, long maxRef) {
        return new Merge(List.of(), shard, from, minRef, maxRef);
    }

    private Merge(List<? extends Source> sources, Shard firstList, Place from, long minRef, long maxRef) {
        this.sources = sources.stream()
                .map(source -> source.accountsFrom(from.account()))
                .toArray(Source.Accounts[]::new);
        this.minRef = minRef;
        this.maxRef = maxRef;
        account = from.account();
        direction = from.direction();
        Source.Parts fromThere = (edges, start, end) -> accept(edges, edges.seek(start, end, from.sortKey()), end);
        gather(fromThere);
        firstList.find(account, direction, maxRef, fromThere);
        while (live > 0 && sortKey() == from.sortKey() && ref() < from.ref()) {
            step();
        }
        fill();
    }

    boolean exhausted() {
        return live == 0;
    }

    long account() {
        return account;
    }

    Direction direction() {
        return direction;
    }

    long sortKey() {
        return heads.getFirst().sortKey;
    }

    long ref() {
        return heads.getFirst().ref;
    }

    long other() {
        return heads.getFirst().edges.other(heads.getFirst().index);
    }

    long amount() {
        return heads.getFirst().edges.amount(heads.getFirst().index);
    }

    Place place() {
        return new Place(account, direction, sortKey(), ref());
    }

    void advance() {
        long takenKey = sortKey();
        long takenRef = ref();
        do {
            step();
        } while (live > 0 && ref() == takenRef && sortKey() == takenKey);
        fill();
    }

    @Override
    public void accept(SortedEdges edges, int from, int to) {
        if (live == heads.size()) {
            heads.add(new Head(edges));
        }
        var head = heads.get(live);
        head.edges = edges;
        head.index = from;
        head.end = to;
        if (load(head)) {
            int at = live++;
            for (; at > 0 && precedes(head, heads.get(at - 1)); at--) {
                heads.set(at, heads.get(at - 1));
            }
            heads.set(at, head);
        }
    }

    /** Moves the lowest head on by one edge, and back to its place among the others. */
    private void step() {
        var head = heads.getFirst();
        head.index++;
        boolean more = load(head);
        int at = 0;
        for (; at + 1 < live && (!more || precedes(heads.get(at + 1), head)); at++) {
            heads.set(at, heads.get(at + 1));
        }
        if (at > 0) {
            heads.set(at, head);
        }
        if (!more) {
            live--;
        }
    }

    private boolean load(Head head) {
        for (; head.index < head.end; head.index++) {
            head.ref = head.edges.ref(head.index);
            if (head.ref >= minRef && head.ref <= maxRef) {
                head.sortKey = head.edges.sortKey(head.index);
                return true;
            }
        }
        return false;
    }

    /** Goes on to the next list with an edge, if the current one has none left. */
    private void fill() {
        while (live == 0 && (direction == Direction.OUT || nextAccount())) {
            direction = direction.opposite();
            gather(this);
        }
    }

    private void gather(Source.Parts parts) {
        for (var source : sources) {
            if (!source.exhausted() && source.account() == account) {
                source.parts(direction, parts);
            }
        }
    }

    private boolean nextAccount() {
        long previous = account;
        boolean found = false;
        for (var source : sources) {
            if (!source.exhausted() && source.account() == previous) {
                source.advance();
            }
            if (!source.exhausted() && (!found || Long.compareUnsigned(source.account(), account) < 0)) {
                account = source.account();
                found = true;
            }
        }
        return found;
    }

    private static boolean precedes(Head one, Head other) {
        return one.sortKey < other.sortKey || (one.sortKey == other.sortKey && one.ref < other.ref);
    }
}
