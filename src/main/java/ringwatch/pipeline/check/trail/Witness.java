package ringwatch.pipeline.check.trail;

import java.util.Comparator;
import java.util.List;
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
        return IntStream.range(0, legs.size())
                .filter(i -> !meet(legs.get(i), legs.get((i + 1) % legs.size())))
                .mapToObj(i -> legs.get(i).payee())
                .toList();
    }

    List<Name> payers() {
        return legs.stream().map(Transfer::payer).toList();
    }

    Evidence asRing() {
        var inTimeOrder = new Witness(
                legs.stream()
                        .sorted(Comparator.comparingLong(Transfer::timeMicros))
                        .toList(),
                position);
        return inTimeOrder.evidence(Reason.RING, inTimeOrder.payers());
    }

    Evidence asFlow() {
        var accounts = Stream.concat(payers().stream(), Stream.of(legs.getLast().payee()));
        return evidence(Reason.HIGH_RISK_FLOW, accounts.toList());
    }

    private Evidence evidence(Reason kind, List<Name> accounts) {
        return new Evidence(kind, legs.stream().map(Transfer::id).toList(), accounts, List.of(), position);
    }

    static boolean meet(Transfer leg, Transfer next) {
        return leg.payee().equals(next.payer());
    }
}
