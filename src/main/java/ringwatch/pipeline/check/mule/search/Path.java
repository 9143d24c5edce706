package ringwatch.pipeline.check.mule.search;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.check.mule.filter.Leg;

/**
 * Up to two steps from the payee, in the terms of {@link Evidence}, and the claims on which they rest. While it passes a
 * customer or an identifier, it has one more link than it has reached accounts by links.
 */
record Path(List<Name> accounts, List<Name> transfers, List<String> links, long highestPosition, List<Claim> claims) {
    static Path from(Name payee) {
        return new Path(List.of(payee), List.of(), List.of(), 0, List.of());
    }

    Name end() {
        return accounts.getLast();
    }

    Path by(Leg leg) {
        return new Path(accounts, with(transfers, leg.id()), links, Math.max(highestPosition, leg.position()), claims);
    }

    Path by(String link) {
        return new Path(accounts, transfers, with(links, link), highestPosition, claims);
    }

    Path to(Name account) {
        return new Path(with(accounts, account), transfers, links, highestPosition, claims);
    }

    Path given(Claim claim) {
        return new Path(accounts, transfers, links, highestPosition, with(claims, claim));
    }

    /** For a path that ends at a mule. */
    Evidence evidence() {
        var kind = accounts.size() == 1 ? Reason.MULE : Reason.NEAR_MULE;
        return new Evidence(kind, transfers, accounts, links, highestPosition);
    }

    private static <T> List<T> with(List<T> list, T last) {
        var longer = new ArrayList<T>(list.size() + 1);
        longer.addAll(list);
        longer.add(last);
        return longer;
    }
}
