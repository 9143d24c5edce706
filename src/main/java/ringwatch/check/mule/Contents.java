package ringwatch.check.mule;

import org.jspecify.annotations.Nullable;
import ringwatch.graph.reference.FlagState;
import ringwatch.model.Flag;
import ringwatch.model.Keys;

/**
 * What a filter holds: a tape, and tables of numbers that index it. The tables follow from the tape alone, so a filter is
 * stored by storing its tape. Only a hub's neighbours are not on it. Names are their numbers in {@link #names}, and 0 has no role and no flag.
 */
final class Contents {
    /** Hears which notes call for reads. */
    interface Listener {
        void onEntered(Note.Entered note, int address);

        /** The note would have been made now, had it not been there. */
        void onMetAgain(int address);
    }

    private static final int ROLES = Role.values().length;

    final long floor;
    final Tape tape;
    final NameTable names;
    final NearKeys nearKeys = new NearKeys(null);
    final Circle muleCircle = new Circle(Circle.MULES);
    final Circle neighbourCircle = new Circle(Circle.NEIGHBOURS);
    final Crowds crowds = new Crowds(this::liveUntil);

    private final Hubs hubs;
    private final Listener listener;

    // These three give the address of the newest note.
    private final KeyMap roles = new KeyMap();
    private final KeyMap flags = new KeyMap();
    private final KeyMap witnesses = new KeyMap();

    private final KeyMap witnessesOfMule = new KeyMap();
    private final KeyMap linkedAccounts = new KeyMap();
    private long size;

    Contents(Keys keys, long floor, Tape tape, Hubs hubs, Listener listener) {
        this.hubs = hubs;
        this.floor = floor;
        this.tape = tape;
        this.names = new NameTable(keys, tape);
        this.listener = listener;
    }

    /** Indexes what the tape holds already, or else begins it. */
    void open() {
        if (tape.end() == 0) {
            add(new Note.Entered(Role.START, 0, 0));
        } else {
            tape.forEach(this::apply);
        }
    }

    /** About how many reads it would take to build it again. */
    long size() {
        return size;
    }

    Circle circle(int number) {
        return switch (number) {
            case Circle.MULES -> muleCircle;
            case Circle.NEIGHBOURS -> neighbourCircle;
            default -> crowds.numbered(number).circle;
        };
    }

    boolean has(Role role, int name) {
        return name != 0 && roles.get(slot(role, 0, name)) != 0;
    }

    void enter(Role role, int name) {
        enter(role, 0, name);
    }

    void enter(Role role, int circle, int name) {
        int address = roles.get(slot(role, circle, name));
        if (address == 0) {
            add(new Note.Entered(role, circle, name));
        } else {
            listener.onMetAgain(address);
        }
    }

    /** Has the role's reads made once more, if the name has it. */
    void readAgain(Role role, int name) {
        if (has(role, name)) {
            add(tape.at(roles.get(slot(role, 0, name))));
        }
    }

    /** Null until a read or an event has told. From then on it is the newest. */
    @Nullable
    FlagState flag(Flag flag, int subject) {
        int address = flags.get(KeyMap.pair(flag.ordinal(), subject));
        return address == 0 ? null : ((Note.Flagged) tape.at(address)).state();
    }

    /** Whether the flag is known to be set at every position from this one on. */
    boolean isSetFrom(Flag flag, int subject, long position) {
        var state = flag(flag, subject);
        return state != null && state.isSetFrom(position);
    }

    boolean isAlwaysSet(Flag flag, int subject) {
        return isSetFrom(flag, subject, floor);
    }

    Note.@Nullable Witness witness(int account) {
        int address = witnesses.get(account);
        return address == 0 ? null : (Note.Witness) tape.at(address);
    }

    /** About how many accounts are neighbours by a transfer with this mule, leaving out its crowd. */
    int witnessesOf(int mule) {
        return witnessesOfMule.get(mule);
    }

    boolean isLinked(long key) {
        return linkedAccounts.get(key) != 0;
    }

    void add(Note note) {
        apply(note, tape.append(note));
    }

    private void apply(Note note, int address) {
        switch (note) {
            case Note.Named(var name) -> names.index(name, address);
            case Note.Entered entered -> onEntered(entered, address);
            case Note.Flagged flagged -> onFlagged(flagged, address);
            case Note.Witness witness -> {
                witnesses.put(witness.account(), address);
                witnessesOfMule.add(witness.mule(), 1);
                size++;
            }
            case Note.Member(int circle, int customer, int account) -> {
                addLink(circle, circle(circle).members(), customer, account);
                if (circle >= Circle.FIRST_CROWD) {
                    crowds.addHolder(circle, customer, names.key(account));
                }
            }
            case Note.Holder(int circle, int identifier, int customer) ->
                addLink(circle, circle(circle).holders(), identifier, customer);
            case Note.Linked(long key) -> linkedAccounts.put(key, 1);
        }
    }

    private void addLink(int circle, Relation relation, int owner, int item) {
        relation.add(owner, item);
        if (circle == Circle.MULES) {
            crowds.onFlagsChanged();
        }
    }

    private void onEntered(Note.Entered note, int address) {
        if (roles.put(slot(note.role(), note.circle(), note.name()), address) == 0) {
            switch (note.role()) {
                case MULE -> nearKeys.addMule(names.key(note.name()));
                case NEIGHBOUR -> nearKeys.addName(names.key(note.name()));
                case HUB -> crowds.add(note.name(), hubs.hold(names.key(note.name())));
                case WIDE -> crowds.add(note.name(), null);
                case CROWDS_CUSTOMER -> crowds.ofCustomer.add(note.name(), note.circle());
                default -> {}
            }
        }
        size += note.role().stages.size();
        listener.onEntered(note, address);
    }

    private void onFlagged(Note.Flagged note, int address) {
        boolean wasAlwaysSet = isAlwaysSet(note.flag(), note.subject());
        flags.put(KeyMap.pair(note.flag().ordinal(), note.subject()), address);
        if (note.flag() != Flag.EXEMPT_ACCOUNT) {
            crowds.onFlagsChanged();
        } else if (wasAlwaysSet && !note.state().isSetFrom(floor)) {
            nearKeys.addName(names.key(note.subject()));
        } else if (!wasAlwaysSet && note.state().isSetFrom(floor)) {
            nearKeys.removeName(names.key(note.subject()));
        }
    }

    private long liveUntil(Crowd crowd) {
        if (crowd.isHub()) {
            return muleUntil(crowd.name);
        }
        long heldByMule = muleCircle
                .holders()
                .items(crowd.name)
                .flatMap(muleCircle.members()::items)
                .mapToLong(this::muleUntil)
                .max()
                .orElse(0);
        var exempt = flag(Flag.EXEMPT_IDENTIFIER, crowd.name);
        return exempt != null && exempt.set() ? Math.min(heldByMule, exempt.since()) : heldByMule;
    }

    private long muleUntil(int mule) {
        var state = flag(Flag.MULE, mule);
        return state == null || state.set() ? Long.MAX_VALUE : state.since();
    }

    /** A customer enters each of its crowds, and any other name has a role once. */
    private static long slot(Role role, int circle, int name) {
        return KeyMap.pair(role == Role.CROWDS_CUSTOMER ? ROLES + circle : role.ordinal(), name);
    }
}
