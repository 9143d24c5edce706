package ringwatch.check.mule;

import java.util.List;
import java.util.stream.Stream;
import ringwatch.model.Evidence;
import ringwatch.model.Name;
import ringwatch.model.Reason;

/** Up to two steps from the payee, in the terms of {@link Evidence}, and what a next step would have to reach. */
record Path(Goal goal, List<Name> accounts, List<Name> transfers, List<String> links, long highestPosition) {
    static Path from(Name payee) {
        return new Path(Goal.NEAR, List.of(payee), List.of(), List.of(), 0);
    }

    Name end() {
        return accounts.getLast();
    }

    Path by(Name transfer, long position, Name account) {
        long highest = Math.max(highestPosition, position);
        return new Path(goal.afterStep(), with(accounts, account), with(transfers, transfer), links, highest);
    }

    Path by(String link, Name account) {
        return new Path(goal.afterStep(), with(accounts, account), transfers, with(links, link), highestPosition);
    }

    /** For a path that ends at a mule. */
    Evidence evidence() {
        var kind = accounts.size() == 1 ? Reason.MULE : Reason.NEAR_MULE;
        return new Evidence(kind, transfers, accounts, links, highestPosition);
    }

    private static <T> List<T> with(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
