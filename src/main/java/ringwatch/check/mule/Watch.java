package ringwatch.check.mule;

import ringwatch.check.mule.Ask.Leg;
import ringwatch.graph.reference.FlagState;
import ringwatch.model.Event;
import ringwatch.model.Flag;
import ringwatch.model.Name;

/** Keeps a filter current, by picking out the events that concern a name in it. */
final class Watch {
    private final Limits limits;
    private final Contents contents;
    private final NameTable names;
    private final Growth growth;
    private final Waste waste;

    /** How many holders each identifier has got while it was watched. */
    private final KeyMap newHolders = new KeyMap();

    Watch(Limits limits, Contents contents, Growth growth, Waste waste) {
        this.limits = limits;
        this.contents = contents;
        this.names = contents.names;
        this.growth = growth;
        this.waste = waste;
    }

    void onLeg(Leg leg) {
        onLegOf(names.find(leg.payer()), leg);
        onLegOf(names.find(leg.payee()), leg);
    }

    void onReference(long position, Event event) {
        switch (event) {
            case Event.Account row -> onRow(row);
            case Event.Identifier identifier -> onIdentifier(identifier);
            case Event.Flagged flagged -> onFlag(flagged, new FlagState(!flagged.remove(), position));
            // Once the graph has turned over, about as much is stale as is not.
            case Event.Forgot(var cutoff) ->
                waste.onForgot(cutoff.edges(), cutoff.edges() > contents.floor ? contents.size() : 0);
            default -> {}
        }
        waste.settle(position);
    }

    private void onLegOf(int account, Leg leg) {
        if (contents.has(Role.MULE, account)) {
            growth.addLeg(account, leg);
        }
    }

    private void onRow(Event.Account row) {
        int account = names.find(row.account());
        boolean isMule = contents.has(Role.MULE, account);
        boolean isNeighbour = contents.has(Role.NEIGHBOUR, account);
        waste.addStale(isMule || isNeighbour ? 1 : 0);
        var customer = row.customer();
        if (customer == null) {
            return;
        }
        if (isMule) {
            growth.addCustomerOfMule(account, customer);
        }
        if (isNeighbour) {
            growth.addCustomerOfNeighbour(account, customer);
        }
        int owner = names.find(customer);
        if (owner != 0) {
            onAccountOf(owner, row.account());
        }
    }

    private void onAccountOf(int customer, Name account) {
        if (contents.has(Role.KIN, customer)) {
            growth.enter(Role.NEIGHBOUR, account);
        }
        if (contents.has(Role.LINKED_CUSTOMER, customer)) {
            growth.addLinked(account);
        }
        contents.crowds
                .ofCustomer
                .items(customer)
                .forEach(crowd -> growth.addMember(contents.circle(crowd), customer, names.add(account)));
    }

    private void onIdentifier(Event.Identifier event) {
        int customer = names.find(event.customer());
        if (event.remove()) {
            waste.addStale(customer == 0 ? 0 : 1);
            return;
        } else if (customer != 0) {
            onIdentifierOf(customer, event.identifier());
        }
        int identifier = names.find(event.identifier());
        if (isWatched(identifier) && !contents.isAlwaysSet(Flag.EXEMPT_IDENTIFIER, identifier)) {
            onHolder(identifier, event.customer());
        }
    }

    private void onIdentifierOf(int customer, Name identifier) {
        if (contents.has(Role.MULES_CUSTOMER, customer)) {
            growth.addIdentifier(contents.muleCircle, customer, identifier);
        }
        if (contents.has(Role.NEIGHBOURS_CUSTOMER, customer)) {
            growth.addIdentifier(contents.neighbourCircle, customer, identifier);
        }
        contents.crowds
                .ofCustomer
                .items(customer)
                .forEach(crowd -> growth.addIdentifier(contents.circle(crowd), customer, identifier));
    }

    private void onHolder(int identifier, Name customer) {
        if (newHolders.add(identifier, 1) == limits.crowdHolders()) {
            growth.addWide(identifier);
        }
        var crowd = contents.crowds.ofWide(identifier);
        if (crowd != null) {
            growth.addToCrowd(crowd.circle.number(), customer);
            return;
        }
        if (contents.has(Role.MULES_IDENTIFIER, identifier)) {
            growth.enter(Role.KIN, customer);
        }
        if (contents.has(Role.IDENTIFIER, identifier)) {
            growth.enter(Role.LINKED_CUSTOMER, customer);
        }
    }

    private void onFlag(Event.Flagged event, FlagState state) {
        int subject = event.flag() == Flag.MULE && state.set()
                ? growth.addMule(event.subject())
                : names.find(event.subject());
        boolean matters = switch (event.flag()) {
            case MULE -> contents.has(Role.MULE, subject);
            case EXEMPT_ACCOUNT -> contents.has(Role.NEIGHBOUR, subject);
            case EXEMPT_IDENTIFIER -> isWatched(subject);
        };
        if (matters) {
            growth.noteFlag(event.flag(), subject, state);
        }
    }

    private boolean isWatched(int identifier) {
        return contents.has(Role.IDENTIFIER, identifier) || contents.has(Role.MULES_IDENTIFIER, identifier);
    }
}
