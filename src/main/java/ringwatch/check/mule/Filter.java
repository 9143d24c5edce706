package ringwatch.check.mule;

import static ringwatch.cluster.Question.Lane.SLOW;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.check.mule.Ask.Leg;
import ringwatch.check.mule.Stages.Read;
import ringwatch.check.mule.Stages.Stage;
import ringwatch.check.mule.Stages.Topic;
import ringwatch.graph.Ref;
import ringwatch.graph.reference.AccountState;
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
    private enum Purpose {
        STATE,
        STATE_ONCE_NOT_EXEMPT,
        EDGES,
        ACCOUNTS
    }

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
    private boolean hasUnnamed;

    Filter(Object lock, Keys keys, Limits limits, long floor) {
        this.keys = keys;
        this.limits = limits;
        this.floor = floor;
        this.stages = new Stages(lock, floor, limits.waveReads());
        this.muleCircle = new Circle(keys, floor, stages, waste, Stage.MULES, this::onLinkedToMule);
        this.neighbourCircle = new Circle(keys, floor, stages, waste, Stage.LINKS, _ -> {});
        for (int shard = 0; shard < keys.shards(); shard++) {
            readMules(shard, null);
        }
    }

    boolean isWarm() {
        return stages.covers(Stage.LINKS, floor);
    }

    /** Whether a hub is a mule. Its neighbours are known by key alone, so the neighbours' circle lacks them. */
    boolean hasUnnamed() {
        return hasUnnamed;
    }

    /** About how many reads it would take to build it again. */
    long size() {
        return stages.topicsRead() + nearKeys.arrivals().size() + neighbourCircle.linkedCustomers();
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
            default -> {}
        }
    }

    private void onLegFrom(Name account, Name other, Leg leg) {
        var mule = mules.get(account);
        if (mule != null && ++mule.edges > limits.hubEdges()) {
            addUnnamed(keys.key(other));
        } else if (mule != null) {
            addWitness(other, leg);
        }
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
                    readNeighbour(Purpose.STATE_ONCE_NOT_EXEMPT, subject, neighbour);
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
        readState(Stage.MULES, Purpose.STATE, account, state -> {
            noteFlag(mule, state.mule());
            state.customers().forEach(customer -> muleCircle.addMember(account, customer));
        });
        readEdges(new Topic(Purpose.EDGES, account), account, mule, EdgePage.Cursor.START);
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
        var known = neighbour.witness == null ? null : mules.get(neighbour.witness.otherThan(account));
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
            readNeighbour(Purpose.STATE, account, neighbour);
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
        readAccounts(new Topic(Purpose.ACCOUNTS, customer), customer, null);
    }

    private void readMules(int shard, @Nullable Name from) {
        stages.add(Stage.MULES, new Read<>(null, shard, span -> new Ask.MulesOf(from, span), page -> {
            page.names().forEach(this::addMule);
            if (page.next() != null) {
                readMules(shard, page.next());
            }
        }));
    }

    private void readNeighbour(Purpose purpose, Name account, Neighbour neighbour) {
        readState(Stage.LINKS, purpose, account, state -> {
            noteExemption(account, neighbour, state.exempt());
            if (!isAlwaysExempt(neighbour)) {
                state.customers().forEach(customer -> neighbourCircle.addMember(account, customer));
            }
        });
    }

    private void readState(Stage stage, Purpose purpose, Name account, Consumer<AccountState> then) {
        stages.add(
                stage,
                new Read<>(
                        new Topic(purpose, account),
                        keys.shard(account),
                        span -> new Ask.StateOf(account, span),
                        then));
    }

    private void readAccounts(@Nullable Topic topic, Name customer, @Nullable Name from) {
        stages.add(
                Stage.NEIGHBOURS,
                new Read<>(
                        topic,
                        keys.shard(customer),
                        span -> new Ask.AccountsOf(customer, from, span.through(), SLOW),
                        page -> {
                            page.names().forEach(this::addNeighbour);
                            if (page.next() != null) {
                                readAccounts(null, customer, page.next());
                            }
                        }));
    }

    private void readEdges(@Nullable Topic topic, Name account, Mule mule, EdgePage.Cursor from) {
        long key = keys.key(account);
        stages.add(
                Stage.NEIGHBOURS,
                new Read<>(topic, keys.shard(key), span -> new Ask.EdgesOf(key, from, span.through()), page -> {
                    mule.edges += page.others().length;
                    waste.addStale(!mule.flag.set() && mule.flag.since() > 0 ? page.others().length : 0);
                    for (int i = 0; i < page.others().length; i++) {
                        if (page.refs().length == 0) {
                            addUnnamed(page.others()[i]);
                        } else {
                            readLeg(account, page.refs()[i]);
                        }
                    }
                    if (page.next() != null) {
                        readEdges(null, account, mule, page.next());
                    }
                }));
    }

    private void readLeg(Name mule, long ref) {
        stages.add(
                Stage.NEIGHBOURS,
                new Read<>(null, Ref.idShard(ref), _ -> new Ask.TransferAt(Ref.position(ref), SLOW), leg -> {
                    var other = leg.otherThan(mule);
                    if (other != null) {
                        addWitness(other, leg);
                    }
                }));
    }
}
