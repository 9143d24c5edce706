package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges;
import ringwatch.store.Edges.Band;
import ringwatch.store.Edges.Slice;
import ringwatch.store.Ref;
import ringwatch.store.Selection;

/** What a store should answer, worked out from a plain list. */
record EdgeModel(List<Edge> edges) {
    record Edge(long account, Direction direction, long other, long amount, long time, long ref) {
        long position() {
            return Ref.position(ref);
        }

        void addTo(EdgeStore store) {
            addTo(store, false);
        }

        void addTo(EdgeStore store, boolean piles) {
            if (piles) {
                store.pile(account, direction, other, amount, time, ref);
            } else {
                store.add(account, direction, other, amount, time, ref);
            }
        }

        boolean isIn(Band band) {
            return amount >= band.minAmount()
                    && amount <= band.maxAmount()
                    && time >= band.minTime()
                    && time <= band.maxTime()
                    && ref >= band.minRef()
                    && (band.pastRef() == 0
                            || time != band.nearTime()
                            || (direction == Direction.OUT ? ref > band.pastRef() : ref < band.pastRef()));
        }
    }

    static Band whole(long account, Direction direction) {
        return new Band(account, direction, 0, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    static List<Edge> scan(Edges store, long account, Direction direction, long position) {
        var seen = new ArrayList<Edge>();
        store.scan(
                account,
                direction,
                position,
                (other, amount, time, ref) -> seen.add(new Edge(account, direction, other, amount, time, ref)));
        seen.sort(Comparator.comparingLong(Edge::ref));
        return seen;
    }

    static List<Edge> edgesOf(Band band, Slice slice) {
        var edges = new ArrayList<Edge>();
        var longs = slice.edges();
        for (int at = 0; at < longs.length; at += Slice.STRIDE) {
            edges.add(
                    new Edge(band.account(), band.direction(), longs[at], longs[at + 1], longs[at + 2], longs[at + 3]));
        }
        edges.sort(Comparator.comparingLong(Edge::ref));
        return edges;
    }

    List<Edge> list(long account, Direction direction, long position) {
        return edges.stream()
                .filter(edge -> edge.account() == account && edge.direction() == direction)
                .filter(edge -> edge.position() <= position)
                .toList();
    }

    void checkList(Edges store, long account, Direction direction, long position) {
        var expected = list(account, direction, position);
        assertThat(scan(store, account, direction, position)).isEqualTo(expected);
        assertThat(store.degree(account, direction)).isGreaterThanOrEqualTo(expected.size());
    }

    void checkSelections(Edges store, Band band, int most, long forgottenThrough, long position) {
        var inBand = list(band.account(), band.direction(), position).stream()
                .filter(edge -> edge.isIn(band) && edge.position() > forgottenThrough)
                .toList();
        var times = inBand.stream().map(Edge::time).sorted().toList();
        for (var order : Selection.Order.values()) {
            var given = store.select(new Selection(band, order, most, forgottenThrough), position).stream()
                    .map(edge -> new Edge(
                            band.account(),
                            edge.direction(),
                            edge.other(),
                            edge.amountMinor(),
                            edge.timeMicros(),
                            edge.ref()))
                    .toList();
            assertThat(given)
                    .doesNotHaveDuplicates()
                    .hasSize(Math.min(most, inBand.size()))
                    .allMatch(inBand::contains);
            if (order != Selection.Order.ANY) {
                assertThat(given.stream().map(Edge::time).toList())
                        .isEqualTo((order == Selection.Order.EARLIEST ? times : times.reversed())
                                .subList(0, given.size()));
            }
        }
    }

    /** The band's first two. */
    void checkSlices(Edges store, Band band, int limit, long position) {
        var first = checkSlice(store, band, limit, position);
        if (first.remaining() > 0) {
            checkSlice(store, band.beyond(first.cut()), limit, position);
        }
    }

    Slice checkSlice(Edges store, Band band, int limit, long position) {
        store.prefetch(List.of(band));
        var slice = store.slice(band, limit, position);
        boolean out = band.direction() == Direction.OUT;
        assertThat(IntStream.range(0, slice.edges().length / Slice.STRIDE)
                        .mapToLong(edge -> (out ? 1 : -1) * slice.edges()[edge * Slice.STRIDE + 2])
                        .toArray())
                .isSorted();
        var inBand = list(band.account(), band.direction(), position).stream()
                .filter(edge -> edge.isIn(band))
                .toList();
        var throughCut = inBand.stream()
                .filter(edge -> slice.cut().isPast(band.direction(), edge.time(), edge.ref()))
                .toList();
        var given = edgesOf(band, slice);
        Predicate<Edge> isWanted = edge -> band.unwanted() == Band.NOBODY || edge.other() != band.unwanted();
        assertThat(given)
                .isEqualTo(
                        throughCut.stream().filter(isWanted.or(given::contains)).toList());
        assertThat(slice.remaining())
                .isGreaterThanOrEqualTo(inBand.stream().filter(isWanted).count()
                        - throughCut.stream().filter(isWanted).count());
        if (slice.remaining() > 0) {
            assertThat(slice.cut().time()).isBetween(band.minTime(), band.maxTime());
        }
        assertThat(given).hasSizeLessThanOrEqualTo(limit);
        return slice;
    }
}
