package ringwatch.check.mule;

import static ringwatch.cluster.Question.Lane.SLOW;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.check.mule.Stages.Read;
import ringwatch.check.mule.Stages.Stage;
import ringwatch.check.mule.Stages.Topic;
import ringwatch.graph.reference.FlagState;
import ringwatch.model.Event;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/**
 * Who is linked to a group of accounts, its members: their customers, those customers' identifiers, and the other
 * holders of the identifiers. It has every link that held at some position since the floor, and loses none.
 */
final class Circle {
    private enum Purpose {
        IDENTIFIERS,
        HOLDERS,
        HOLDERS_ONCE_NOT_EXEMPT
    }

    private final Keys keys;
    private final long floor;
    private final Stages stages;
    private final Waste waste;
    private final Stage customerStage;
    private final Stage holderStage;
    private final Consumer<Name> onLinked;
    private final NameLists membersByCustomer = new NameLists();
    private final NameLists customersByIdentifier = new NameLists();
    private final Map<Name, FlagState> exemptions = new HashMap<>();
    private final LongOpenHashSet linkedCustomers = new LongOpenHashSet();

    /** {@code onLinked} hears of each customer whose accounts are a step from a member, perhaps more than once. */
    Circle(Keys keys, long floor, Stages stages, Waste waste, Stage customerStage, Consumer<Name> onLinked) {
        this.keys = keys;
        this.floor = floor;
        this.stages = stages;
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

    int linkedCustomers() {
        return linkedCustomers.size();
    }

    void addMember(Name account, Name customer) {
        membersByCustomer.add(customer, account);
        link(customer);
        readIdentifiers(new Topic(Purpose.IDENTIFIERS, customer), customer, null);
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
            readHolders(new Topic(Purpose.HOLDERS_ONCE_NOT_EXEMPT, identifier), identifier, null);
        }
    }

    private void addIdentifier(Name customer, Name identifier) {
        customersByIdentifier.add(identifier, customer);
        readHolders(new Topic(Purpose.HOLDERS, identifier), identifier, null);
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

    private void readIdentifiers(@Nullable Topic topic, Name customer, @Nullable Name from) {
        stages.add(
                customerStage,
                new Read<>(
                        topic,
                        keys.shard(customer),
                        span -> new Ask.IdentifiersOf(customer, from, span, SLOW),
                        page -> {
                            page.names().forEach(identifier -> addIdentifier(customer, identifier));
                            if (page.next() != null) {
                                readIdentifiers(null, customer, page.next());
                            }
                        }));
    }

    private void readHolders(@Nullable Topic topic, Name identifier, @Nullable Name from) {
        stages.add(
                holderStage,
                new Read<>(
                        topic,
                        keys.shard(identifier),
                        span -> new Ask.HoldersOf(identifier, from, span, SLOW),
                        holders -> {
                            noteExemption(identifier, holders.exempt());
                            holders.page().names().forEach(this::link);
                            if (holders.page().next() != null) {
                                readHolders(null, identifier, holders.page().next());
                            }
                        }));
    }
}
