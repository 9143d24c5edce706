package ringwatch.cluster.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/**
 * Bounds the times of payments that were dated later than they were saved, which a position alone cannot. They are grouped by payer and by
 * the size of their lead, so that one wrong date casts doubt on few accounts. There are about 4,000 groups at most.
 */
final class DatedAhead {
    private static final int PAYER_GROUPS = 256;

    /** The ledger does not see the rows of a parcel. */
    private static final int ANY_PAYER = PAYER_GROUPS;

    record Group(int payers, long firstPosition, long mostLeadMicros, long earliestMicros, long latestMicros) {
        private int slot() {
            return Long.numberOfLeadingZeros(mostLeadMicros) / 4 * (ANY_PAYER + 1) + payers;
        }

        private Group with(Group later) {
            return new Group(
                    payers,
                    firstPosition,
                    Math.max(mostLeadMicros, later.mostLeadMicros),
                    Math.min(earliestMicros, later.earliestMicros),
                    Math.max(latestMicros, later.latestMicros));
        }
    }

    private final Map<Integer, Group> groups = new TreeMap<>();

    DatedAhead(List<Group> state) {
        state.forEach(this::add);
    }

    void onSaved(Events events, long firstPosition, long wallMicros) {
        if (events instanceof Events.Parcelled handle) {
            long newest = handle.newestMicros();
            add(new Group(ANY_PAYER, firstPosition, newest - wallMicros, wallMicros, newest));
            return;
        }
        var mayBeLater = mayBeLater(events, wallMicros);
        for (int i = 0; i < events.size(); i++) {
            if (mayBeLater.test(i) && events.get(i) instanceof Event.Payment payment) {
                long time = payment.transfer().timeMicros();
                add(new Group(groupOf(payment.transfer().payer()), firstPosition + i, time - wallMicros, time, time));
            }
        }
    }

    /** No payment of these payers through a position, with a time in a range, was dated further ahead. */
    long mostLeadMicros(Stream<Name> payers, long through, long fromMicros, long untilMicros) {
        var wanted = payers.map(DatedAhead::groupOf).collect(Collectors.toSet());
        return groups.values().stream()
                .filter(group -> group.payers == ANY_PAYER || wanted.contains(group.payers))
                .filter(group -> group.firstPosition <= through)
                .filter(group -> group.latestMicros >= fromMicros && group.earliestMicros <= untilMicros)
                .mapToLong(Group::mostLeadMicros)
                .max()
                .orElse(0);
    }

    List<Group> state() {
        return List.copyOf(groups.values());
    }

    private void add(Group group) {
        if (group.mostLeadMicros > 0) {
            groups.merge(group.slot(), group, Group::with);
        }
    }

    /** Spares unpacking nearly all rows. A stamp is as good as the time of saving. */
    private static IntPredicate mayBeLater(Events events, long micros) {
        return switch (events) {
            case Events.Live live -> {
                long[] terms = LiveBatches.terms(live.packed(), live.offsets(), new long[live.size()]);
                yield row -> terms[2 * row + 1] > micros;
            }
            case Events.History history -> row -> history.times().get(row) > micros;
            case Events.Accounts _, Events.Identifiers _ -> _ -> false;
            default -> _ -> true;
        };
    }

    private static int groupOf(Name payer) {
        return Math.floorMod(Arrays.hashCode(payer.packed()), PAYER_GROUPS);
    }
}
