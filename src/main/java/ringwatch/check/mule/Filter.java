package ringwatch.check.mule;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.check.mule.Ask.Leg;
import ringwatch.check.mule.Stages.Stage;
import ringwatch.check.mule.Survey.Purpose;
import ringwatch.graph.reference.FlagState;
import ringwatch.model.Event;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/**
 * All that was a mule, or a step from one, at any position since a floor. Guarded by the lock of {@link Filters}.
 *
 * <p>Whatever enters is read once from its shard, as of a notice no older than its entry, and follows events from its
 * entry on. So no event falls between the two.
 */
final class Filter {
    static final class Mule {
        FlagState flag = FlagState.NEVER_SET;
        long edges;
    }

    /** An account that is a step from a mule. */
    static final class Neighbour {
        /** Null until it has been read. */
        @Nullable
        FlagState exempt;

        /** A transfer with a mule, which saves a search from finding one. */
        @Nullable
        Leg witness;
    }

    final long floor;
    final Stages stages;
    final Waste waste = new Waste();
    final NearKeys nearKeys = new NearKeys();
    final Map<Name, Mule> mules = new Object2ObjectOpenHashMap<>();
    final Map<Name, Neighbour> neighbours = new Object2ObjectOpenHashMap<>();
    final Circle muleCircle;
    final Circle neighbourCircle;

    private final Keys keys;
    private final Limits limits;
    private final Survey survey;

    /** The keys of the accounts that share a customer or an identifier with a neighbour. */
    private final KeyMap linkedAccounts = new KeyMap();

    private boolean hasUnnamed;
    private long forgottenThrough;

    Filter(Object lock, Keys keys, Limits limits, long floor) {
        this.keys = keys;
        this.limits = limits;
        this.floor = floor;
        this.stages = new Stages(lock, floor, limits.waveReads());
        this.survey = new Survey(keys, stages);
        this.muleCircle = new Circle(keys, floor, survey, waste, Stage.MULES, this::onLinkedToMule);
        this.neighbourCircle = new Circle(keys, floor, survey, waste, Stage.LINKS, this::onLinkedToNeighbour);
        survey.mules(this::addMule);
    }

    boolean isWarm() {
        return stages.covers(Stage.LINKS, floor);
    }

    /** Whether a hub is a mule. Its neighbours are known by key alone, so the neighbours' circle lacks them. */
    boolean hasUnnamed() {
        return hasUnnamed;
    }

    /** Whether the account is certainly no mule, and neither its customer nor an identifier leads towards one. */
    boolean isUnlinked(long key, long position) {
        return stages.covers(Stage.ACCOUNTS, position)
                && !hasUnnamed
                && !nearKeys.mayReach(key, Goal.NEAR)
                && linkedAccounts.get(key) == 0;
    }

    /** About how many reads it would take to build it again. */
    long size() {
        return stages.topicsRead() + nearKeys.arrivals().size();
    }

    /** Whether a transfer of this account could matter. */
    boolean watches(long key) {
        return nearKeys.mayReach(key, Goal.MULE);
    }

    void onLeg(Leg leg) {
        onLegFrom(leg.payer(), leg.payee(), leg);
        onLegFrom(leg.payee(), leg.payer(), leg);
    }

    void onReference(long position, Event event) {
        switch (event) {
            case Event.Account row -> onRow(row.account(), row.customer());
            case Event.Identifier identifier -> {
                muleCircle.onIdentifier(identifier);
                neighbourCircle.onIdentifier(identifier);
            }
            case Event.Flagged flagged -> onFlag(flagged, new FlagState(!flagged.remove(), position));
            case Event.Forgot(var cutoff) -> onForgot(cutoff.edges());
            default -> {}
        }
        waste.settle(position);
    }

    private void onLegFrom(Name account, Name other, Leg leg) {
        var mule = mules.get(account);
        if (mule != null && ++mule.edges > limits.hubEdges()) {
            addUnnamed(keys.key(other));
        } else if (mule != null) {
            addWitness(other, leg);
        }
    }

    /** Once the graph has turned over, about as much is stale as is not. */
    private void onForgot(long through) {
        forgottenThrough = through;
        waste.addStale(through > floor ? size() : 0);
    }

    private void onRow(Name account, @Nullable Name customer) {
        var neighbour = neighbours.get(account);
        waste.addStale(neighbour != null || mules.containsKey(account) ? 1 : 0);
        if (customer == null) {
            return;
        }
        if (mules.containsKey(account)) {
            muleCircle.addMember(account, customer);
        }
        if (neighbour != null && !isAlwaysExempt(neighbour)) {
            neighbourCircle.addMember(account, customer);
        }
        if (muleCircle.mayBeLinked(customer)) {
            addNeighbour(account);
        }
        if (neighbourCircle.mayBeLinked(customer)) {
            addLinked(account);
        }
    }

    private void onFlag(Event.Flagged event, FlagState state) {
        var subject = event.subject();
        switch (event.flag()) {
            case MULE -> {
                var mule = state.set() ? addMule(subject) : mules.get(subject);
                if (mule != null) {
                    noteFlag(mule, state);
                }
            }
            case EXEMPT_ACCOUNT -> {
                var neighbour = neighbours.get(subject);
                if (neighbour != null) {
                    noteExemption(subject, neighbour, state);
                    readNeighbour(Purpose.AFTER_EXEMPTION, subject, neighbour);
                }
            }
            case EXEMPT_IDENTIFIER -> {
                muleCircle.onExemption(subject, state);
                neighbourCircle.onExemption(subject, state);
            }
        }
    }

    private Mule addMule(Name account) {
        var mule = mules.computeIfAbsent(account, _ -> new Mule());
        nearKeys.addMule(keys.key(account));
        survey.stateOf(Stage.MULES, Purpose.FIRST, account, state -> {
            noteFlag(mule, state.mule());
            state.customers().forEach(customer -> muleCircle.addMember(account, customer));
        });
        survey.edgesOf(account, page -> onEdges(account, mule, page));
        return mule;
    }

    private void noteFlag(Mule mule, FlagState flag) {
        mule.flag = mule.flag.orNewer(flag);
        waste.addStale(flag.set() ? 0 : 1 + mule.edges);
    }

    private void addUnnamed(long key) {
        hasUnnamed = true;
        nearKeys.addUnnamed(key);
    }

    private void addWitness(Name account, Leg leg) {
        var neighbour = addNeighbour(account);
        var known = neighbour.witness == null || neighbour.witness.position() <= forgottenThrough
                ? null
                : mules.get(neighbour.witness.otherThan(account));
        if (known == null || !known.flag.set()) {
            neighbour.witness = leg;
        }
    }

    private Neighbour addNeighbour(Name account) {
        var neighbour = neighbours.get(account);
        if (neighbour == null) {
            neighbour = new Neighbour();
            neighbours.put(account, neighbour);
            nearKeys.addName(keys.key(account));
            readNeighbour(Purpose.FIRST, account, neighbour);
        }
        return neighbour;
    }

    private boolean isAlwaysExempt(Neighbour neighbour) {
        return neighbour.exempt != null && neighbour.exempt.isSetFrom(floor);
    }

    private void noteExemption(Name account, Neighbour neighbour, FlagState exempt) {
        boolean wasLeftOut = isAlwaysExempt(neighbour);
        neighbour.exempt = neighbour.exempt == null ? exempt : neighbour.exempt.orNewer(exempt);
        waste.onExemption(exempt, floor);
        if (wasLeftOut && !isAlwaysExempt(neighbour)) {
            nearKeys.addName(keys.key(account));
        } else if (!wasLeftOut && isAlwaysExempt(neighbour)) {
            nearKeys.removeName(keys.key(account));
        }
    }

    private void onLinkedToMule(Name customer) {
        survey.accountsOf(Stage.NEIGHBOURS, customer, this::addNeighbour);
    }

    private void onLinkedToNeighbour(Name customer) {
        survey.accountsOf(Stage.ACCOUNTS, customer, this::addLinked);
    }

    private void addLinked(Name account) {
        linkedAccounts.put(keys.key(account), 1);
    }

    private void readNeighbour(Purpose purpose, Name account, Neighbour neighbour) {
        survey.stateOf(Stage.LINKS, purpose, account, state -> {
            noteExemption(account, neighbour, state.exempt());
            if (!isAlwaysExempt(neighbour)) {
                state.customers().forEach(customer -> neighbourCircle.addMember(account, customer));
            }
        });
    }

    private void onEdges(Name account, Mule mule, EdgePage page) {
        mule.edges += page.others().length;
        waste.addStale(!mule.flag.set() && mule.flag.since() > 0 ? page.others().length : 0);
        if (page.refs().length == 0) {
            Arrays.stream(page.others()).forEach(this::addUnnamed);
        }
        for (long ref : page.refs()) {
            survey.legAt(ref, leg -> {
                var other = leg.otherThan(account);
                if (other != null) {
                    addWitness(other, leg);
                }
            });
        }
    }
}
