package ringwatch.store;

import java.util.ArrayList;
import java.util.List;

/** Gathers a few of a band's edges, or all if it has no more. It is for counts that stop at a limit, and for one thread. */
public final class Selection {
    /** Which edges are wanted. Among those of one time, any will do. */
    public enum Order {
        EARLIEST,
        LATEST,
        ANY
    }

    private final Edges.Band band;
    private final Order order;
    private final int most;
    private final List<Edge> edges = new ArrayList<>();

    /** It wants at least one edge, and none at or below the forgotten position. */
    public Selection(Edges.Band band, Order order, int most, long forgottenThrough) {
        this.band = band.above(forgottenThrough);
        this.order = order;
        this.most = most;
    }

    public Edges.Band band() {
        return band;
    }

    /** The end from which edges are best offered. Forgotten ones lie at the early end, and those above a position at the late one. */
    public boolean readsEarliestFirst() {
        return order == Order.ANY ? band.forgottenThrough() == 0 : order == Order.EARLIEST;
    }

    /** Whether no further edge can change it. */
    public boolean isComplete() {
        return order == Order.ANY && edges.size() == most;
    }

    public boolean hasRoomAt(long timeMicros) {
        return edges.size() < most || comesBefore(timeMicros, edges.getLast());
    }

    /** Takes any edge of the band's list. */
    public void offer(long other, long amountMinor, long timeMicros, long ref) {
        if (amountMinor < band.minAmount()
                || amountMinor > band.maxAmount()
                || !band.spans(timeMicros, ref)
                || ref < band.minRef()
                || !hasRoomAt(timeMicros)) {
            return;
        }
        int place = edges.size();
        while (place > 0 && comesBefore(timeMicros, edges.get(place - 1))) {
            place--;
        }
        edges.add(place, new Edge(band.direction(), other, amountMinor, timeMicros, ref));
        if (edges.size() > most) {
            edges.removeLast();
        }
    }

    /** In its order. */
    public List<Edge> edges() {
        return edges;
    }

    private boolean comesBefore(long timeMicros, Edge other) {
        return switch (order) {
            case EARLIEST -> timeMicros < other.timeMicros();
            case LATEST -> timeMicros > other.timeMicros();
            case ANY -> false;
        };
    }
}
