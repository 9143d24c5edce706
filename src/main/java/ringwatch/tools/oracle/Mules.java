package ringwatch.tools.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Who is one or two steps from a mule. */
final class Mules {
    private final Customers customers;
    private final Set<Account> everFlagged = new HashSet<>();

    /** For each account, the sometime mules that were ever a step away. It only picks candidates for the exact test. */
    private final Map<Account, Set<Account>> everBeside = new HashMap<>();

    private boolean stale;

    Mules(Customers customers) {
        this.customers = customers;
    }

    void onFlagged(Account account) {
        everFlagged.add(account);
    }

    void onEvent() {
        stale = true;
    }

    boolean isNear(Leg subject) {
        var payee = subject.payee;
        long position = subject.position;
        if (payee.isMule(position) || payee.isExempt(position)) {
            return false;
        }
        refresh();
        return isBesideMule(payee, subject)
                || everNeighbours(payee)
                        .filter(everBeside::containsKey)
                        .distinct()
                        .anyMatch(middle -> !middle.isExempt(position)
                                && isBesideMule(middle, subject)
                                && isStep(payee, middle, subject));
    }

    /** Whether the legs and links, each in order and with none left over, make the steps along a path of accounts. */
    boolean makeSteps(List<Account> path, List<Leg> legs, List<String> links, long position) {
        if (path.size() == 1) {
            return legs.isEmpty() && links.isEmpty();
        }
        boolean byLeg = !legs.isEmpty() && joins(legs.getFirst(), path.get(0), path.get(1));
        boolean byLink = !links.isEmpty()
                && customers.links(path.get(0), path.get(1), position).contains(links.getFirst());
        return (byLeg && makeSteps(rest(path), rest(legs), links, position))
                || (byLink && makeSteps(rest(path), legs, rest(links), position));
    }

    private boolean isBesideMule(Account account, Leg subject) {
        return everBeside.getOrDefault(account, Set.of()).stream()
                .anyMatch(mule -> mule.isMule(subject.position) && isStep(account, mule, subject));
    }

    private boolean isStep(Account one, Account other, Leg subject) {
        return !one.equals(other)
                && (hasPaid(one, other, subject)
                        || hasPaid(other, one, subject)
                        || !customers.links(one, other, subject.position).isEmpty());
    }

    private static boolean hasPaid(Account payer, Account payee, Leg subject) {
        var paid = payer.paid.all();
        var received = payee.received.all();
        return (paid.size() < received.size() ? paid : received)
                .stream().anyMatch(leg -> subject.sees(leg) && joins(leg, payer, payee));
    }

    private static boolean joins(Leg leg, Account one, Account other) {
        return (leg.payer.equals(one) && leg.payee.equals(other)) || (leg.payer.equals(other) && leg.payee.equals(one));
    }

    private synchronized void refresh() {
        if (stale) {
            for (var mule : everFlagged) {
                everNeighbours(mule)
                        .forEach(other -> everBeside
                                .computeIfAbsent(other, _ -> new HashSet<>())
                                .add(mule));
            }
            stale = false;
        }
    }

    private Stream<Account> everNeighbours(Account account) {
        var payees = account.paid.all().stream().map(leg -> leg.payee);
        var payers = account.received.all().stream().map(leg -> leg.payer);
        var linked = account.row.ever().stream()
                .flatMap(row -> Stream.ofNullable(row.customer()))
                .flatMap(customer -> customers.everLinked(customer).stream());
        return Stream.concat(linked, Stream.concat(payees, payers));
    }

    private static <T> List<T> rest(List<T> list) {
        return new ArrayList<>(list.subList(1, list.size()));
    }
}
