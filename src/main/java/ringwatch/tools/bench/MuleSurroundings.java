package ringwatch.tools.bench;

import static java.util.stream.Collectors.toSet;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * Gathers everything one step from a mule or from one of some payees. Any way of two steps between the two lies within
 * that.
 */
final class MuleSurroundings {
    private final Meridian meridian;
    private final List<Long> payees;
    private final LongSet centres = new LongOpenHashSet();
    private final LongSet serials = new LongOpenHashSet();

    MuleSurroundings(Meridian meridian, List<Long> payees) {
        this.meridian = meridian;
        this.payees = payees;
        var exempt = new LongOpenHashSet(meridian.exemptAccounts().toArray());
        meridian.mules().forEach(centres::add);
        payees.stream()
                .mapToLong(Long::longValue)
                .filter(payee -> !exempt.contains(payee))
                .forEach(centres::add);
    }

    /** Any thread may offer. */
    void offer(long serial, Leg leg) {
        if (centres.contains(leg.payer()) || centres.contains(leg.payee())) {
            synchronized (serials) {
                serials.add(serial);
            }
        }
    }

    LongSet serials() {
        return serials;
    }

    /** The countries, the mules, the flags of the legs' accounts, and the account rows and identifiers that could link a centre to another account. */
    List<Event> referenceData(Set<Name> accountsOfLegs) {
        var centreRows = Stream.concat(centres.longStream().boxed(), payees.stream())
                .filter(account -> account < meridian.size(Part.ACCOUNTS))
                .map(account -> (Event.Account) meridian.event(Part.ACCOUNTS, account))
                .toList();
        Set<Name> customers = centreRows.stream()
                .map(row -> Objects.requireNonNull(row.customer()))
                .collect(toSet());
        var held = identifiers(row -> customers.contains(row.customer())).stream()
                .map(Event.Identifier::identifier)
                .collect(toSet());
        var shared = identifiers(row -> held.contains(row.identifier()));
        shared.forEach(row -> customers.add(row.customer()));

        var events = new ArrayList<Event>(shared);
        events.addAll(all(Part.ACCOUNTS, Event.Account.class, row -> customers.contains(row.customer())));
        events.addAll(all(
                Part.FLAGS,
                Event.Flagged.class,
                row -> row.flag() == Flag.MULE || accountsOfLegs.contains(row.subject())));
        events.addAll(meridian.events(Part.HIGH_RISK).toList());
        return events;
    }

    private List<Event.Identifier> identifiers(Predicate<Event.Identifier> wanted) {
        return all(Part.IDENTIFIERS, Event.Identifier.class, wanted);
    }

    private <T> List<T> all(Part part, Class<T> type, Predicate<T> wanted) {
        return meridian.events(part).parallel().map(type::cast).filter(wanted).toList();
    }
}
