package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;

/**
 * The transfers behind what a search found, as a path with the judged transfer last. Times and amounts are exact in the
 * search, and accounts with different keys differ, so all that is left to confirm is that the legs meet by name.
 */
record Witness(List<Transfer> legs, long position) {
    boolean isPath() {
        return IntStream.range(1, legs.size()).allMatch(i -> meet(legs.get(i - 1), legs.get(i)));
    }

    boolean isRing() {
        return gapsInRing().isEmpty();
    }

    /** The payees that only share a key with the next leg's payer. */
    List<Name> gapsInRing() {
        var gaps = new ArrayList<Name>(0);
        for (int i = 0; i < legs.size(); i++) {
            if (!meet(legs.get(i), legs.get((i + 1) % legs.size()))) {
                gaps.add(legs.get(i).payee());
            }
        }
        return gaps;
    }

    List<Name> payers() {
        return each(Transfer::payer);
    }

    Evidence asRing() {
        var sorted = new ArrayList<>(legs);
        sorted.sort(Comparator.comparingLong(Transfer::timeMicros));
        var inTimeOrder = new Witness(sorted, position);
        return inTimeOrder.evidence(Reason.RING, inTimeOrder.payers());
    }

    Evidence asFlow() {
        var accounts = Stream.concat(payers().stream(), Stream.of(legs.getLast().payee()));
        return evidence(Reason.HIGH_RISK_FLOW, accounts.toList());
    }

    private Evidence evidence(Reason kind, List<Name> accounts) {
        return new Evidence(kind, each(Transfer::id), accounts, List.of(), position);
    }

    /** One transfer in eight closes a ring, which is too often for streams. */
    private List<Name> each(Function<Transfer, Name> name) {
        var names = new Name[legs.size()];
        Arrays.setAll(names, i -> name.apply(legs.get(i)));
        return List.of(names);
    }

    static boolean meet(Transfer leg, Transfer next) {
        return leg.payee().equals(next.payer());
    }
}
