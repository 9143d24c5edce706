package ringwatch.pipeline.check.mule.filter;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A filter's entries and its overflow, at one moment. Files and peers take it as one log: the pages of the marks follow the full chunks,
 * and the rest of the overflow follows the tail, as entries and their length.
 */
record FilterImage(EntryLog.Image entries, Overflow.Image overflow) {
    // The kinds of those entries, after one for the unread names of each level. The key of the first two says which
    // marks they are of.
    private static final int TIER_PAGES = 9;
    private static final int LAST_KEYS = 10;
    private static final int LACKS_LINKS = 11;
    private static final int KINDS = 12;

    private static final int NEIGHBOURS = 0;
    private static final int LINKS = 1;

    private static final int ONE_CHUNK_BITS = 30;

    static FilterImage empty(int chunkBits) {
        return new FilterImage(
                EntryLog.Image.empty(chunkBits),
                new Overflow.Image(Marks.Image.EMPTY, Marks.Image.EMPTY, List.of(), false));
    }

    EntryLog.Image packed() {
        var chunks = new ArrayList<>(entries.chunks());
        var rest = new EntryLog(KINDS, ONE_CHUNK_BITS);
        append(overflow.neighbours(), NEIGHBOURS, chunks, rest);
        append(overflow.links(), LINKS, chunks, rest);
        rest.add(LACKS_LINKS, 0, overflow.lacksLinks() ? 1 : 0);
        overflow.unread().forEach(unread -> rest.add(unread.level().ordinal(), 0, 0, unread.name()));
        var tail = ByteBuffer.allocate(entries.tail().length + rest.end() + Integer.BYTES)
                .put(entries.tail())
                .put(rest.image().tail())
                .putInt(rest.end());
        return new EntryLog.Image(entries.chunkBits(), chunks, tail.array());
    }

    static FilterImage unpacked(EntryLog.Image packed) {
        byte[] tail = packed.tail();
        int end = tail.length - Integer.BYTES;
        int start = end - ByteBuffer.wrap(tail).getInt(end);
        var rest = new EntryLog(
                KINDS, new EntryLog.Image(ONE_CHUNK_BITS, List.of(), Arrays.copyOfRange(tail, start, end)));

        var chunks = new ArrayList<>(packed.chunks());
        var links = takeOff(LINKS, chunks, rest);
        var neighbours = takeOff(NEIGHBOURS, chunks, rest);
        return new FilterImage(
                new EntryLog.Image(packed.chunkBits(), chunks, Arrays.copyOf(tail, start)),
                new Overflow.Image(neighbours, links, unreadIn(rest), rest.number(rest.newest(LACKS_LINKS, 0)) != 0));
    }

    private static void append(Marks.Image marks, int which, List<byte[]> chunks, EntryLog rest) {
        for (var pages : marks.tiers()) {
            chunks.addAll(pages);
            rest.add(TIER_PAGES, which, pages.size());
        }
        rest.add(LAST_KEYS, which, marks.lastKeys());
    }

    private static Marks.Image takeOff(int which, List<byte[]> chunks, EntryLog rest) {
        var tiers = new ArrayList<List<byte[]>>();
        for (int entry = rest.newest(TIER_PAGES, which); entry != EntryLog.NONE; entry = rest.older(entry)) {
            var pages = chunks.subList(chunks.size() - (int) rest.number(entry), chunks.size());
            tiers.addFirst(List.copyOf(pages));
            pages.clear();
        }
        return new Marks.Image(tiers, rest.number(rest.newest(LAST_KEYS, which)));
    }

    private static List<Overflow.Reached> unreadIn(EntryLog rest) {
        var unread = new ArrayList<Overflow.Reached>();
        for (int entry = 0; entry < rest.end(); entry = rest.after(entry)) {
            if (rest.kind(entry) < TIER_PAGES) {
                unread.add(new Overflow.Reached(Level.of(rest.kind(entry)), rest.name(entry, 0)));
            }
        }
        return unread;
    }
}
