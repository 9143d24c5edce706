package ringwatch.store.edges;

import java.util.ArrayDeque;
import java.util.Deque;
import ringwatch.store.Edges;

/** Takes the parts of some lists, which never change, and then goes through them in steps. A step that throws is taken again from its start. */
final class ListPass implements Source.Parts, Edges.Pass {
    private record Part(SortedEdges edges, int from, int to) {}

    private final long maxRef;
    private Deque<Part> unread = new ArrayDeque<>();

    ListPass(long maxRef) {
        this.maxRef = maxRef;
    }

    @Override
    public void accept(SortedEdges edges, int from, int to) {
        unread.add(new Part(edges, from, to));
    }

    @Override
    public boolean advance(int most, Edges.Visitor visitor) {
        var rest = new ArrayDeque<>(unread);
        for (int left = most; left > 0 && !rest.isEmpty(); ) {
            var part = rest.remove();
            var edges = part.edges;
            int end = part.from + Math.min(left, part.to - part.from);
            for (int i = part.from; i < end; i++) {
                if (edges.ref(i) <= maxRef) {
                    visitor.visit(edges.other(i), edges.amount(i), edges.time(i), edges.ref(i));
                }
            }
            left -= end - part.from;
            if (end < part.to) {
                rest.addFirst(new Part(edges, end, part.to));
            }
        }
        unread = rest;
        return !unread.isEmpty();
    }
}
