package ringwatch.tools.dataset;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/**
 * Finds the identifiers that most customers share, since no list of fillers is whole. It counts as Misra and Gries do, so each
 * figure is short by at most one in 10,000 of the rows.
 */
final class SharedValues {
    private static final int COUNTERS = 10_000;

    /** More than a household has. */
    private static final int MANY = 10;

    private static final int NAMED = 5;

    private record Count(long customers, Name last) {}

    private final Map<Name, Count> counts = new HashMap<>();

    void add(List<Event> events) {
        for (var event : events) {
            if (event instanceof Event.Identifier link && !link.remove()) {
                add(link.identifier(), link.customer());
            }
        }
    }

    Optional<String> note() {
        var most = counts.entrySet().stream()
                .filter(shared -> shared.getValue().customers > MANY)
                .sorted(Comparator.comparingLong((Map.Entry<Name, Count> shared) -> -shared.getValue().customers)
                        .thenComparing(shared -> shared.getKey().toString()))
                .limit(NAMED)
                .map(shared -> BadInput.shown(shared.getKey().toString()) + " (" + shared.getValue().customers + ")")
                .collect(Collectors.joining(", "));
        return most.isEmpty()
                ? Optional.empty()
                : Optional.of("The identifiers that most customers share are " + most
                        + ". Each links them all. If one is a filler, flag it exempt");
    }

    private void add(Name identifier, Name customer) {
        var count = counts.get(identifier);
        if (count == null && counts.size() == COUNTERS) {
            counts.values().removeIf(other -> other.customers == 1);
            counts.replaceAll((_, other) -> new Count(other.customers - 1, other.last));
        } else if (count == null || !count.last.equals(customer)) {
            counts.put(identifier, new Count(count == null ? 1 : count.customers + 1, customer));
        }
    }
}
