package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import ringwatch.check.mule.Stages.Stage;
import ringwatch.check.mule.Survey.Purpose;
import ringwatch.graph.reference.FlagState;
import ringwatch.model.Event;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/**
 * Who is linked to a group of accounts, its members: their customers, those customers' identifiers, and the other
 * holders of the identifiers. It has every link that held at some position since the floor, and loses none.
 */
final class Circle {
    private final Keys keys;
    private final long floor;
    private final Survey survey;
    private final Waste waste;
    private final Stage customerStage;
    private final Stage holderStage;
    private final Consumer<Name> onLinked;
    private final NameLists membersByCustomer = new NameLists();
    private final NameLists customersByIdentifier = new NameLists();
    private final Map<Name, FlagState> exemptions = new HashMap<>();
    private final LongOpenHashSet linkedCustomers = new LongOpenHashSet();

    /** {@code onLinked} hears of each customer whose accounts are a step from a member, perhaps more than once. */
    Circle(Keys keys, long floor, Survey survey, Waste waste, Stage customerStage, Consumer<Name> onLinked) {
        this.keys = keys;
        this.floor = floor;
        this.survey = survey;
        this.waste = waste;
        this.customerStage = customerStage;
        this.holderStage = customerStage == Stage.MULES ? Stage.NEIGHBOURS : customerStage;
        this.onLinked = onLinked;
    }

    boolean mayBeLinked(Name customer) {
        return linkedCustomers.contains(keys.key(customer));
    }

    List<Name> membersOf(Name customer) {
        return membersByCustomer.get(customer);
    }

    /** The members' customers that hold an identifier. */
    List<Name> holdersOf(Name identifier) {
        return isAlwaysExempt(identifier) ? List.of() : customersByIdentifier.get(identifier);
    }

    void addMember(Name account, Name customer) {
        membersByCustomer.add(customer, account);
        link(customer);
        survey.identifiersOf(customerStage, customer, identifier -> addIdentifier(customer, identifier));
    }

    void onIdentifier(Event.Identifier event) {
        boolean ofMember = membersByCustomer.has(event.customer());
        if (ofMember && !event.remove()) {
            addIdentifier(event.customer(), event.identifier());
        }
        if (ofMember || event.remove()) {
            waste.addStale(mayBeLinked(event.customer()) ? 1 : 0);
        } else if (!holdersOf(event.identifier()).isEmpty()) {
            link(event.customer());
        }
    }

    void onExemption(Name identifier, FlagState exempt) {
        if (customersByIdentifier.has(identifier)) {
            noteExemption(identifier, exempt);
            // Said again after the floor, even "exempt" leaves the identifier in use here, so its holders are needed.
            readHolders(Purpose.AFTER_EXEMPTION, identifier);
        }
    }

    private void addIdentifier(Name customer, Name identifier) {
        customersByIdentifier.add(identifier, customer);
        readHolders(Purpose.FIRST, identifier);
    }

    private void link(Name customer) {
        linkedCustomers.add(keys.key(customer));
        onLinked.accept(customer);
    }

    private boolean isAlwaysExempt(Name identifier) {
        return exemptions.getOrDefault(identifier, FlagState.NEVER_SET).isSetFrom(floor);
    }

    private void noteExemption(Name identifier, FlagState exempt) {
        if (exempt.since() > 0) {
            exemptions.merge(identifier, exempt, FlagState::orNewer);
            waste.onExemption(exempt, floor);
        }
    }

    private void readHolders(Purpose purpose, Name identifier) {
        survey.holdersOf(holderStage, purpose, identifier, holders -> {
            noteExemption(identifier, holders.exempt());
            holders.page().names().forEach(this::link);
        });
    }
}
