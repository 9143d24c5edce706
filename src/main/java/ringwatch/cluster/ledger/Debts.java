package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of each owed check by position: a byte for each transfer of a {@link Block}, and the blocks in order. Blocks are
 * dropped as they are settled. The few checks that outlast their block's are copied out, so that they do not pin its bytes.
 */
final class Debts {
    static final byte UNDECIDED = 0;
    static final byte HAS_ROW = 1;
    static final byte SETTLED = 2;

    /** About a second's entries. */
    private static final int TIDY_EVERY_PAGES = 256;

    /** A block with fewer owed than one in this many is not worth keeping. */
    private static final int SPARSE = 8;

    /** The states of one block's transfers. */
    static final class Page {
        final Block block;

        /** Needed only to replay what 0.1.0 wrote, and to know the checks that have no deadline. */
        final BatchId batch;

        private final byte[] states;
        private long[] rowMicros = {};
        private int[] rowBits = {};
        private int owed;
        private int undecided;

        private Page(Block block, BatchId batch) {
            this.block = block;
            this.batch = batch;
            states = new byte[block.size()];
            owed = states.length;
            undecided = states.length;
        }

        long firstPosition() {
            return block.firstPosition();
        }

        long lastPosition() {
            return block.firstPosition() + states.length - 1;
        }

        byte state(long position) {
            return states[block.indexOf(position)];
        }

        long rowMicros(long position) {
            return rowMicros[block.indexOf(position)];
        }

        int rowBits(long position) {
            return rowBits[block.indexOf(position)];
        }

        boolean canTimeOut() {
            return undecided > 0 && !batch.equals(BatchId.INHERITED);
        }

        /** It must be undecided. */
        void giveRow(long position, int bits, long atMicros) {
            if (rowMicros.length == 0) {
                rowMicros = new long[states.length];
                rowBits = new int[states.length];
            }
            rowBits[block.indexOf(position)] = bits;
            rowMicros[block.indexOf(position)] = atMicros;
            states[block.indexOf(position)] = HAS_ROW;
            undecided--;
        }
    }

    /** Gets a check that is owed. */
    interface Visitor {
        void visit(Page page, long position);
    }

    private List<Page> pages = new ArrayList<>();

    /** Of each page, so that a search loads no page but the one that it finds. */
    private final LongArrayList lastPositions = new LongArrayList();

    private int size;
    private int added;
    private int lastFound;

    /** No page before these is owed anything, or can time out. */
    private int firstOwed;

    private int firstUndecided;

    int size() {
        return size;
    }

    /** Its positions must be above all so far. */
    Page add(Block block, BatchId batch) {
        if (++added % TIDY_EVERY_PAGES == 0) {
            tidy();
        }
        var page = new Page(block, batch);
        pages.add(page);
        lastPositions.add(page.lastPosition());
        size += page.owed;
        return page;
    }

    /** The page that owes a position. */
    @Nullable
    Page find(long position) {
        int at = indexFrom(position);
        var page = at < pages.size() ? pages.get(at) : null;
        return page != null && page.firstPosition() <= position && page.state(position) != SETTLED ? page : null;
    }

    /** It must be owed. */
    void settle(Page page, long position) {
        page.undecided -= page.state(position) == UNDECIDED ? 1 : 0;
        page.states[page.block.indexOf(position)] = SETTLED;
        page.owed--;
        size--;
    }

    /** Or {@link Long#MAX_VALUE} if none is owed. */
    long oldest() {
        while (firstOwed < pages.size() && pages.get(firstOwed).owed == 0) {
            firstOwed++;
        }
        if (firstOwed == pages.size()) {
            return Long.MAX_VALUE;
        }
        var page = pages.get(firstOwed);
        long position = page.firstPosition();
        while (page.state(position) == SETTLED) {
            position++;
        }
        return position;
    }

    /** Of those that can time out, or {@link Long#MAX_VALUE}. */
    long oldestUndecided() {
        while (firstUndecided < pages.size() && !pages.get(firstUndecided).canTimeOut()) {
            firstUndecided++;
        }
        if (firstUndecided == pages.size()) {
            return Long.MAX_VALUE;
        }
        var page = pages.get(firstUndecided);
        long position = page.firstPosition();
        while (page.state(position) != UNDECIDED) {
            position++;
        }
        return position;
    }

    /** Visits what is owed from one position through another, in order. */
    void forEach(long from, long through, Visitor visitor) {
        for (int at = indexFrom(from); at < pages.size() && pages.get(at).firstPosition() <= through; at++) {
            visit(pages.get(at), from, through, visitor);
        }
    }

    private static void visit(Page page, long from, long through, Visitor visitor) {
        long last = page.owed == 0 ? 0 : Math.min(through, page.lastPosition());
        for (long position = Math.max(from, page.firstPosition()); position <= last; position++) {
            if (page.state(position) != SETTLED) {
                visitor.visit(page, position);
            }
        }
    }

    /** Of the first page that ends at or above a position. Verdicts come in runs, so that is usually the last one found. */
    private int indexFrom(long position) {
        long[] lasts = lastPositions.elements();
        if (lastFound >= pages.size()
                || lasts[lastFound] < position
                || (lastFound > 0 && lasts[lastFound - 1] >= position)) {
            int found = Arrays.binarySearch(lasts, 0, pages.size(), position);
            lastFound = found < 0 ? -found - 1 : found;
        }
        return lastFound;
    }

    private void tidy() {
        var kept = new ArrayList<Page>();
        for (var page : pages) {
            if (page.owed * SPARSE >= page.states.length) {
                kept.add(page);
            } else {
                visit(page, 0, Long.MAX_VALUE, (_, position) -> kept.add(copyOut(page, position)));
            }
        }
        pages = kept;
        lastPositions.clear();
        kept.forEach(page -> lastPositions.add(page.lastPosition()));
        firstOwed = 0;
        firstUndecided = 0;
    }

    private static Page copyOut(Page page, long position) {
        var single = new Page(Block.of(page.block.subject(position)), page.batch);
        if (page.state(position) == HAS_ROW) {
            single.giveRow(position, page.rowBits(position), page.rowMicros(position));
        }
        return single;
    }
}
