package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;

/** Positions follow the order of acknowledgements and of a request's lines, and stamps follow positions. */
final class PositionsKeepOrder implements Checker {
    private final Witness witness;
    private final Map<Name, Long> acknowledgedBeforeSending = new HashMap<>();
    private final Map<Name, Integer> timesSent = new HashMap<>();
    private final List<List<Name>> requests = new ArrayList<>();
    private long highestAcknowledged;

    PositionsKeepOrder(Witness witness) {
        this.witness = witness;
    }

    @Override
    public void on(Seen seen) {
        switch (seen) {
            case Seen.Sent sent -> onSent(sent.events());
            case Seen.Answered(var _, var _, var _, var _, Outcome.Decided(var row, boolean _)) ->
                onAcknowledged(row.position());
            case Seen.Answered(var _, var _, var _, var _, Outcome.Undecided(long position)) ->
                onAcknowledged(position);
            case Seen.Receipted(var _, var events, var _, Receipt.Stored(long first)) ->
                onAcknowledged(first + events.size() - 1);
            default -> {}
        }
    }

    @Override
    public void atEnd() {
        witness.firsts.forEach((id, first) -> require(
                first.position() > acknowledgedBeforeSending.getOrDefault(id, 0L),
                "A transfer comes after all that was acknowledged before it was sent",
                first));
        for (var request : requests) {
            var positions = request.stream()
                    .filter(id -> timesSent.getOrDefault(id, 0) == 1)
                    .flatMap(id -> witness.first(id).stream())
                    .map(Witness.First::position);
            require(rises(positions.toList()), "A request's transfers are saved in its order", request);
        }
        var stamps = witness.byPosition.values().stream()
                .map(Witness.First::transfer)
                .filter(Transfer::stamped)
                .map(Transfer::timeMicros);
        require(rises(stamps.toList()), "Stamps rise with position");
        require(rises(witness.saved.stream().map(Saved::position).toList()), "Positions are unique");
    }

    private void onSent(List<Event> events) {
        var ids = new ArrayList<Name>();
        for (var event : events) {
            if (event instanceof Event.Payment payment) {
                ids.add(payment.transfer().id());
                acknowledgedBeforeSending.putIfAbsent(ids.getLast(), highestAcknowledged);
                timesSent.merge(ids.getLast(), 1, Integer::sum);
            }
        }
        requests.add(ids);
    }

    private void onAcknowledged(long position) {
        highestAcknowledged = Math.max(highestAcknowledged, position);
    }

    private static boolean rises(List<Long> numbers) {
        return IntStream.range(1, numbers.size()).allMatch(i -> numbers.get(i - 1) < numbers.get(i));
    }
}
