package ringwatch.pipeline.ingest;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Wishes;
import ringwatch.cluster.uplink.Outbox;

/**
 * Lets changes that contradict each other go one after another, in the order in which the log shows their wishes. Without that, newer
 * ones would keep spoiling the sign of life that one of them waits for. Only progress rests on this, so nothing of it is stored.
 * Owned by the front loop.
 */
public final class Turns {
    /** A turn ends by itself after this long, since its node or its author may be gone. */
    private static final long TURN_NANOS = Nanos.seconds(1);

    /** Less than a change waits. So however many places a dead node has left, those behind them come in time. */
    private static final long LONGEST_STAY_NANOS = Amendments.PATIENCE_NANOS - TURN_NANOS;

    /** Further ones go out of turn. */
    private static final int LONGEST_LINE = 1024;

    private record Key(long sender, long ticket) {}

    private static final class Place {
        final Key key;
        final Wishes wishes;
        final long joinedNanos;

        /** The last one ahead that contradicts it, or null once it has its turn. */
        @Nullable
        Key behind;

        long beganNanos;

        Place(Key key, Wishes wishes, long joinedNanos) {
            this.key = key;
            this.wishes = wishes;
            this.joinedNanos = joinedNanos;
        }

        boolean isOver(long nowNanos) {
            return nowNanos - joinedNanos >= LONGEST_STAY_NANOS
                    || (behind == null && nowNanos - beganNanos >= TURN_NANOS);
        }
    }

    private final Loop loop;
    private final Outbox outbox;
    private final LinkedHashMap<Key, Place> line = new LinkedHashMap<>();

    /** This node's own, by ticket. */
    private final Map<Long, Runnable> waiting = new HashMap<>();

    private long lastTicket;

    public Turns(Loop loop, Outbox outbox) {
        this.loop = loop;
        this.outbox = outbox;
    }

    boolean isContested(List<Event> events) {
        return !line.isEmpty() && lastAgainst(Wishes.of(events), null) != null;
    }

    /** Gives what ends the turn, or the wait for it. The events must set something. */
    Runnable await(List<Event> events, Runnable onTurn) {
        long ticket = ++lastTicket;
        waiting.put(ticket, onTurn);
        outbox.sendTurn(ticket, Wishes.of(events));
        return () -> {
            waiting.remove(ticket);
            outbox.sendTurn(ticket, Wishes.NONE);
        };
    }

    public void onLogged(Change.Turn turn) {
        outbox.onLapsed(turn.id());
        var key = new Key(turn.id().sender(), turn.ticket());
        if (turn.wishes().isEmpty()) {
            end(key);
        } else if (line.size() < LONGEST_LINE) {
            var place = new Place(key, turn.wishes(), loop.nowNanos());
            line.put(key, place);
            moveUp(place);
        } else {
            call(key);
        }
    }

    void tick() {
        line.values().stream()
                .filter(place -> place.isOver(loop.nowNanos()))
                .toList()
                .forEach(place -> {
                    call(place.key);
                    end(place.key);
                });
    }

    private void end(Key key) {
        line.remove(key);
        line.values().stream()
                .filter(place -> key.equals(place.behind))
                .toList()
                .forEach(this::moveUp);
    }

    private void moveUp(Place place) {
        place.behind = lastAgainst(place.wishes, place.key);
        if (place.behind == null) {
            place.beganNanos = loop.nowNanos();
            call(place.key);
        }
    }

    private @Nullable Key lastAgainst(Wishes wishes, @Nullable Key before) {
        return line.sequencedValues().reversed().stream()
                .dropWhile(place -> before != null && !place.key.equals(before))
                .filter(place -> !place.key.equals(before) && place.wishes.contradicts(wishes))
                .map(place -> place.key)
                .findFirst()
                .orElse(null);
    }

    private void call(Key key) {
        var onTurn = outbox.isOwn(key.sender) ? waiting.remove(key.ticket) : null;
        if (onTurn != null) {
            onTurn.run();
        }
    }
}
