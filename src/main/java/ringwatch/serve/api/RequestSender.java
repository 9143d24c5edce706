package ringwatch.serve.api;

import static ringwatch.client.Call.POSITION_HEADER;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.SenderView;

/** The other end of one request: whether she still waits, what she has seen, and what the answer shows her. Any thread may call. */
final class RequestSender {
    private static final long END_OF_LOG = -1;

    private final PositionHeader positions;
    private final LongSupplier lastPosition;
    private volatile long told = END_OF_LOG;
    private volatile boolean hasHungUp;

    RequestSender(PositionHeader positions, LongSupplier lastPosition) {
        this.positions = positions;
        this.lastPosition = lastPosition;
    }

    boolean isWaiting() {
        return !hasHungUp;
    }

    void onHungUp() {
        hasHungUp = true;
    }

    SenderView viewOf(@Nullable String header) {
        return header == null
                ? SenderView.NONE
                : SenderView.at(positions.positionOf(CaseRoutes.number(POSITION_HEADER, header, 0)));
    }

    long historyOf(long position, long alert) {
        return positions.historyOf(position, alert);
    }

    /** The answer is as of this position, and its header must vouch for no later change. */
    void tell(long position) {
        told = position;
    }

    String headerOfAnswer() {
        long position = told;
        return Long.toString(positions.of(position == END_OF_LOG ? lastPosition.getAsLong() : position));
    }
}
