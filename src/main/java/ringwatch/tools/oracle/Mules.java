package ringwatch.tools.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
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
        stale |= everFlagged.add(account);
    }

    void onLeg(Leg leg) {
        if (everFlagged.contains(leg.payer)) {
            putBeside(leg.payer, leg.payee);
        }
        if (everFlagged.contains(leg.payee)) {
            putBeside(leg.payee, leg.payer);
        }
    }

    void onLinksChanged() {
        stale = true;
    }

    /** Whether some path of one or two steps leads from the payee to a mule, and passes a test. */
    boolean isNear(Leg subject, BiPredicate<List<Account>, List<Step>> test) {
        var payee = subject.payee;
        long position = subject.position;
        if (payee.isMule(position) || payee.isExempt(position)) {
            return false;
        }
        refresh();
        return endsAtMule(List.of(payee), List.of(), subject, test)
                || everNeighbours(payee)
                        .filter(middle -> everBeside.containsKey(middle) && !middle.isExempt(position))
                        .distinct()
                        .anyMatch(middle -> steps(payee, middle, subject)
                                .anyMatch(first -> endsAtMule(List.of(payee, middle), List.of(first), subject, test)));
    }

    /** Each way in which the legs and links, in order and with none left over, make the steps along a path of accounts. */
    Stream<List<Step>> readings(List<Account> path, List<Leg> legs, List<String> links, long position) {
        if (path.size() == 1) {
            return legs.isEmpty() && links.isEmpty() ? Stream.of(List.of()) : Stream.empty();
        }
        var byLeg = legs.stream()
                .limit(1)
                .filter(leg -> joins(leg, path.get(0), path.get(1)))
                .flatMap(leg -> readings(rest(path), rest(legs), links, position)
                        .map(more -> Mules.<Step>both(List.of(leg), more)));
        var byLink = customers.links(path.get(0), path.get(1), position).stream()
                .filter(link -> links.indexOf(link.name()) == 0)
                .flatMap(link -> readings(rest(path), legs, rest(links), position)
                        .map(more -> Mules.<Step>both(List.of(link), more)));
        return Stream.concat(byLeg, byLink);
    }

    private boolean endsAtMule(
            List<Account> path, List<Step> steps, Leg subject, BiPredicate<List<Account>, List<Step>> test) {
        return everBeside.getOrDefault(path.getLast(), Set.of()).stream()
                .filter(mule -> mule.isMule(subject.position))
                .anyMatch(mule -> steps(path.getLast(), mule, subject)
                        .anyMatch(last -> test.test(both(path, List.of(mule)), both(steps, List.of(last)))));
    }

    private Stream<Step> steps(Account one, Account other, Leg subject) {
        return one.equals(other)
                ? Stream.empty()
                : Stream.concat(
                        Stream.concat(payments(one, other), payments(other, one))
                                .filter(subject::sees),
                        customers.links(one, other, subject.position).stream());
    }

    private static Stream<Leg> payments(Account payer, Account payee) {
        var paid = payer.paid.all();
        var received = payee.received.all();
        return (paid.size() < received.size() ? paid : received).stream().filter(leg -> joins(leg, payer, payee));
    }

    private static boolean joins(Leg leg, Account one, Account other) {
        return (leg.payer.equals(one) && leg.payee.equals(other)) || (leg.payer.equals(other) && leg.payee.equals(one));
    }

    private synchronized void refresh() {
        if (stale) {
            for (var mule : everFlagged) {
                everNeighbours(mule).forEach(other -> putBeside(mule, other));
            }
            stale = false;
        }
    }

    private void putBeside(Account mule, Account other) {
        everBeside.computeIfAbsent(other, _ -> new HashSet<>()).add(mule);
    }

    private Stream<Account> everNeighbours(Account account) {
        var payees = account.paid.all().stream().map(leg -> leg.payee);
        var payers = account.received.all().stream().map(leg -> leg.payer);
        var linked = account.row.ever().stream()
                .flatMap(row -> Stream.ofNullable(row.customer()))
                .flatMap(customer -> customers.everLinked(customer).stream());
        return Stream.concat(linked, Stream.concat(payees, payers));
    }

    private static <T> List<T> both(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static <T> List<T> rest(List<T> list) {
        return new ArrayList<>(list.subList(1, list.size()));
    }
}
