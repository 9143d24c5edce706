package ringwatch.tools.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** Who holds which accounts and identifiers, at every position. */
final class Customers {
    private final Map<Name, Set<Account>> everOwned = new HashMap<>();
    private final Map<Name, Set<Name>> everHolders = new HashMap<>();
    private final Map<Name, Map<Name, Versioned<Boolean>>> identifiers = new HashMap<>();
    private final Map<Name, Versioned<Boolean>> exemptIdentifiers = new HashMap<>();

    void addOwner(Name customer, Account account) {
        everOwned.computeIfAbsent(customer, _ -> new HashSet<>()).add(account);
    }

    void add(long position, Event.Identifier event) {
        everHolders.computeIfAbsent(event.identifier(), _ -> new HashSet<>()).add(event.customer());
        identifiers
                .computeIfAbsent(event.customer(), _ -> new HashMap<>())
                .computeIfAbsent(event.identifier(), _ -> new Versioned<>())
                .set(position, !event.remove());
    }

    void exempt(long position, Name identifier, boolean exempt) {
        exemptIdentifiers.computeIfAbsent(identifier, _ -> new Versioned<>()).set(position, exempt);
    }

    /** Every link that puts two accounts one step apart. */
    List<Step.Link> links(Account one, Account other, long position) {
        var links = new ArrayList<Step.Link>();
        var first = one.customer(position);
        var second = other.customer(position);
        if (first.isPresent() && second.isPresent()) {
            if (first.equals(second)) {
                links.add(new Step.Link("customer:" + first.get(), 1));
            }
            for (var identifier : everHeld(first.get())) {
                if (holds(first.get(), identifier, position)
                        && holds(second.get(), identifier, position)
                        && !isSet(exemptIdentifiers, identifier, position)) {
                    links.add(new Step.Link(identifier.toString(), holders(identifier, position)));
                }
            }
        }
        return links;
    }

    /** At least the accounts that had a link to one of this customer's at any position. */
    Set<Account> everLinked(Name customer) {
        var linked = new HashSet<>(everOwned.getOrDefault(customer, Set.of()));
        for (var identifier : everHeld(customer)) {
            for (var holder : everHolders.getOrDefault(identifier, Set.of())) {
                linked.addAll(everOwned.getOrDefault(holder, Set.of()));
            }
        }
        return linked;
    }

    private long holders(Name identifier, long position) {
        return everHolders.getOrDefault(identifier, Set.of()).stream()
                .filter(customer -> holds(customer, identifier, position))
                .count();
    }

    private Set<Name> everHeld(Name customer) {
        return identifiers.getOrDefault(customer, Map.of()).keySet();
    }

    private boolean holds(Name customer, Name identifier, long position) {
        return isSet(identifiers.getOrDefault(customer, Map.of()), identifier, position);
    }

    private static boolean isSet(Map<Name, Versioned<Boolean>> switches, Name name, long position) {
        var timeline = switches.get(name);
        return timeline != null && timeline.at(position).orElse(false);
    }
}
