package ringwatch.check.mule;

import ringwatch.check.mule.Ask.Leg;
import ringwatch.graph.reference.FlagState;
import ringwatch.model.Flag;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/** What each fact adds to a filter, whether an event or a read brought it. Saying a fact twice adds nothing. */
final class Growth {
    private final Keys keys;
    private final Limits limits;
    private final Contents contents;
    private final NameTable names;
    private final Waste waste;

    Growth(Keys keys, Limits limits, Contents contents, Waste waste) {
        this.keys = keys;
        this.limits = limits;
        this.contents = contents;
        this.names = contents.names;
        this.waste = waste;
    }

    int addMule(Name account) {
        return enter(Role.MULE, account);
    }

    /** A transfer, at one end of which may be the mule. */
    void addLeg(int mule, Leg leg) {
        var other = leg.otherThan(names.name(mule));
        var hub = contents.crowds.ofHub(mule);
        if (other != null && hub != null) {
            addHubKey(hub, keys.key(other));
        } else if (other != null) {
            addWitness(enter(Role.NEIGHBOUR, other), mule, leg);
        }
    }

    void addHub(int mule) {
        contents.enter(Role.HUB, contents.crowds.nextNumber(), mule);
    }

    void addCustomerOfMule(int mule, Name customer) {
        int number = enter(Role.MULES_CUSTOMER, customer);
        addMember(contents.muleCircle, number, mule);
        contents.enter(Role.KIN, number);
    }

    void addCustomerOfNeighbour(int neighbour, Name customer) {
        if (!contents.isAlwaysSet(Flag.EXEMPT_ACCOUNT, neighbour)) {
            int number = enter(Role.NEIGHBOURS_CUSTOMER, customer);
            addMember(contents.neighbourCircle, number, neighbour);
            contents.enter(Role.LINKED_CUSTOMER, number);
        }
    }

    void addMember(Circle circle, int customer, int account) {
        if (!circle.members().has(customer, account)) {
            contents.add(new Note.Member(circle.number(), customer, account));
        }
    }

    /** An identifier of a customer who has a member in the circle. */
    void addIdentifier(Circle circle, int customer, Name identifier) {
        int number = enter(circle.number() == Circle.MULES ? Role.MULES_IDENTIFIER : Role.IDENTIFIER, identifier);
        // Whoever holds a crowd's own identifier is as near to the mule as the crowd is, and needs no step through it.
        boolean makesTheCrowd =
                circle.number() >= Circle.FIRST_CROWD && contents.crowds.numbered(circle.number()).name == number;
        if (!makesTheCrowd && !circle.holders().has(number, customer)) {
            contents.add(new Note.Holder(circle.number(), number, customer));
        }
    }

    void addWide(int identifier) {
        contents.enter(Role.WIDE, contents.crowds.nextNumber(), identifier);
    }

    void addToCrowd(int circle, Name customer) {
        contents.enter(Role.CROWDS_CUSTOMER, circle, names.add(customer));
    }

    void addLinked(Name account) {
        long key = keys.key(account);
        if (!contents.isLinked(key)) {
            contents.add(new Note.Linked(key));
        }
    }

    int enter(Role role, Name name) {
        int number = names.add(name);
        contents.enter(role, number);
        return number;
    }

    /** Keeps the newer of this and what is known. */
    void noteFlag(Flag flag, int subject, FlagState state) {
        var known = contents.flag(flag, subject);
        if (known != null && state.since() <= known.since()) {
            return;
        }
        boolean wasLeftOut = contents.isAlwaysSet(flag, subject);
        contents.add(new Note.Flagged(flag, subject, state));
        if (flag == Flag.MULE) {
            var hub = contents.crowds.ofHub(subject);
            waste.addStale(state.set() ? 0 : 1 + contents.witnessesOf(subject) + (hub == null ? 0 : hub.size()));
        } else {
            waste.onExemption(state, contents.floor);
            if (wasLeftOut) {
                readPassedOver(flag, subject);
            }
        }
    }

    /** Said again after the floor, even "exempt" leaves the name in use here. */
    private void readPassedOver(Flag flag, int subject) {
        if (flag == Flag.EXEMPT_ACCOUNT) {
            contents.readAgain(Role.NEIGHBOUR, subject);
        } else {
            contents.readAgain(Role.MULES_IDENTIFIER, subject);
            contents.readAgain(Role.IDENTIFIER, subject);
            contents.readAgain(Role.WIDE, subject);
        }
    }

    private void addHubKey(Crowd hub, long key) {
        if (contents.crowds.addHubKey(hub, key) && isFormerMule(hub.name)) {
            waste.addStale(1);
        }
    }

    private void addWitness(int account, int mule, Leg leg) {
        var known = contents.witness(account);
        boolean isStale = known == null
                || known.position() <= waste.forgottenThrough()
                || (known.mule() != mule && isFormerMule(known.mule()));
        if (isStale) {
            contents.add(new Note.Witness(account, mule, leg.id(), leg.position()));
            waste.addStale(isFormerMule(mule) ? 1 : 0);
        }
        if (contents.witnessesOf(mule) > limits.hubEdges()) {
            addHub(mule);
        }
    }

    private boolean isFormerMule(int mule) {
        var state = contents.flag(Flag.MULE, mule);
        return state != null && !state.set();
    }
}
