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

    /** The first {@code open} are not exhausted. */
    private final Source.Accounts[] sources;

    /** Where each stands, with the top bit flipped, so that they compare with a sign. */
    private final long[] accounts;

    /** The first {@code present} are the indexes of those that stand at the current account, rising. */
    private final int[] standing;

    private int open;
    private int present;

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
        accounts = new long[sources.size()];
        standing = new int[accounts.length];
        open = accounts.length;
        for (int i = open - 1; i >= 0; i--) {
            noteAccount(i);
        }
        findPresent();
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
        for (int i = 0; i < present; i++) {
            sources[standing[i]].parts(direction, parts);
        }
    }

    private boolean nextAccount() {
        for (; present > 0; present--) {
            sources[standing[present - 1]].advance();
            noteAccount(standing[present - 1]);
        }
        long lowest = Long.MAX_VALUE;
        for (int i = 0; i < open; i++) {
            lowest = Math.min(lowest, accounts[i]);
        }
        if (open > 0) {
            account = lowest ^ Long.MIN_VALUE;
            findPresent();
        }
        return open > 0;
    }

    private void noteAccount(int source) {
        if (sources[source].exhausted()) {
            sources[source] = sources[--open];
            accounts[source] = accounts[open];
        } else {
            accounts[source] = sources[source].account() ^ Long.MIN_VALUE;
        }
    }

    private void findPresent() {
        for (int i = 0; i < open; i++) {
            // Which sources have an account is as good as random, so this does not branch on it.
            standing[present] = i;
            present += accounts[i] == (account ^ Long.MIN_VALUE) ? 1 : 0;
        }
    }

    private static boolean precedes(Head one, Head other) {
        return one.sortKey < other.sortKey || (one.sortKey == other.sortKey && one.ref < other.ref);
    }
}
