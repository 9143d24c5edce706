package ringwatch.check.mule;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import ringwatch.check.mule.Ask.Leg;
import ringwatch.cluster.Reads;
import ringwatch.model.Event;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/**
 * All that was a mule, or a step from one, at any position since a floor. Guarded by the lock of {@link Filters}.
 *
 * <p>Whatever enters is read once from its shard, as of a notice no older than its entry, and follows events from its
 * entry on. So no event falls between the two.
 */
final class Filter implements Stages.Owner {
    /**
     * What a stored filter needs besides its tape.
     *
     * @param through it has followed the events through this position
     * @param doneBelow for each worker, where on the tape its unfinished reads begin
     */
    record Mark(long floor, long through, int[] doneBelow, Waste.Mark waste) {}

    record Image(Mark mark, Tape.Image tape) {}

    /** The most holders of wide identifiers that are read without any need yet. */
    private static final long MAX_FORESEEN = 2_000_000;

    final long floor;
    final Contents contents;
    final Stages stages;
    final Waste waste;

    /** Set while it is built to replace another. */
    boolean standingBy;

    private final Growth growth;
    private final Watch watch;
    private final Survey survey;
    private final int matchSteps;
    private final Set<Name> foreseen = new HashSet<>();
    private long foreseenHolders;
    private long followedThrough;
    private boolean warm;
    private boolean complete;

    /** An empty one, which has yet to read all. */
    Filter(Object lock, Keys keys, Limits limits, Hubs hubs, long through, long floor) {
        this(
                lock,
                keys,
                limits,
                hubs,
                new Mark(floor, through, new int[0], Waste.Mark.NONE),
                new Tape(limits.chunkBits()));
    }

    /** It must be given every event above the mark, and may be given earlier ones. */
    Filter(Object lock, Keys keys, Limits limits, Hubs hubs, Mark mark, Tape tape) {
        matchSteps = limits.pageEdges();
        floor = mark.floor;
        followedThrough = mark.through;
        waste = new Waste(mark.waste);
        stages = new Stages(lock, this, floor, limits.waveReads(), mark.doneBelow);
        contents = new Contents(keys, floor, tape, hubs, stages);
        growth = new Growth(keys, limits, contents, waste);
        watch = new Watch(limits, contents, growth, waste);
        survey = new Survey(keys, contents, growth, stages::add);
        contents.open();
    }

    Image image() {
        return new Image(new Mark(floor, followedThrough, stages.doneBelow(), waste.mark()), contents.tape.image());
    }

    @Override
    public void plan(Stage stage, int address) {
        survey.plan(stage, address);
    }

    @Override
    public int tapeEnd() {
        return contents.tape.end();
    }

    @Override
    public boolean isAwaited(int crowd, long position) {
        return contents.crowds.isLive(crowd, position) || contents.crowds.hasLiveHub(position);
    }

    @Override
    public boolean isStandingBy() {
        return standingBy;
    }

    /** Whether it has read all that checks wait for, once. */
    boolean isWarm() {
        warm = warm || covers(Stage.LINKS, floor);
        return warm;
    }

    /** Whether it has read all, once. */
    boolean isComplete() {
        complete = complete || covers(Stage.ACCOUNTS, floor);
        return complete;
    }

    /** For one with a higher floor than the other. */
    boolean isBetterThan(Filter other) {
        return isComplete() || (isWarm() && !other.isWarm());
    }

    boolean covers(Stage stage, long position) {
        return covers(stage, 0, position)
                && switch (stage) {
                    case MULES -> true;
                    case NEIGHBOURS, LINKS -> allLive(position, crowd -> covers(stage, crowd, position));
                    case ACCOUNTS -> coversWideCrowds(position) && covers(Stage.LINKS, position);
                };
    }

    /** Whether it knows all who share a customer or an identifier with a mule. */
    boolean coversKin(long position) {
        return covers(Stage.NEIGHBOURS, 0, position)
                && allLive(position, crowd -> crowd.isHub() || covers(Stage.NEIGHBOURS, crowd, position));
    }

    /** Whether a wait for the accounts that are a step from a mule would be long. */
    boolean lagsOnNeighbours(long position) {
        return stages.worker(Stage.NEIGHBOURS, 0).isLagging() || !allLive(position, crowd -> !lags(crowd));
    }

    /** Whether the goal cannot be told from the rest until a hub's sketch has come. */
    boolean awaitsHub(Goal goal, long position) {
        return goal == Goal.NEAR && !allLive(position, crowd -> !crowd.awaitsSketch());
    }

    boolean mayReach(long key, Goal goal, long position) {
        return contents.nearKeys.mayReach(key, goal)
                || (goal == Goal.NEAR && contents.crowds.isInLiveCrowd(key, position));
    }

    /** The crowds that may be a step from a mule. */
    List<Crowd> liveCrowds(long position) {
        var live = new ArrayList<>(contents.crowds.everLive());
        live.removeIf(crowd -> !crowd.isLive(position));
        return live;
    }

    /** Whether the account is certainly no mule, and neither its customer nor an identifier leads to the goal. */
    boolean isUnlinked(long key, Goal goal, long position) {
        if (contents.nearKeys.mayReach(key, Goal.NEAR) || contents.crowds.hasHolder(key)) {
            return false;
        }
        return goal == Goal.NEAR
                ? !contents.isLinked(key) && !contents.crowds.hasLiveHub(position) && covers(Stage.ACCOUNTS, position)
                : coversKin(position);
    }

    /** False also if that is not known. */
    boolean hasNoLegToMule(Name account, long key, long position) {
        return covers(Stage.NEIGHBOURS, position)
                && contents.witness(contents.names.find(account)) == null
                && !contents.crowds.isInLiveCrowd(key, position);
    }

    /** Whether a transfer of this account could matter. */
    boolean watches(long key) {
        return contents.nearKeys.mayReach(key, Goal.MULE);
    }

    void onLeg(Leg leg) {
        if (leg.position() > followedThrough) {
            watch.onLeg(leg);
        }
    }

    void onReference(long position, Event event) {
        if (position > followedThrough) {
            watch.onReference(position, event);
        }
    }

    /** One that was stored ahead of the node reads nothing, and so covers nothing, until the node has caught up with it. */
    void onAnnounced(long through, Consumer<Consumer<Reads>> background) {
        if (through >= followedThrough) {
            followedThrough = through;
            waste.settle(through);
            stages.onAnnounced(through, background);
        }
    }

    /** Reads an identifier's crowd before any flag calls for it, if there is room. */
    void foresee(Name identifier, long holders) {
        long held = contents.crowds.all().stream()
                .mapToLong(crowd -> crowd.isHub() ? 0 : crowd.size())
                .sum();
        if (contents.crowds.ofWide(contents.names.find(identifier)) == null
                && Math.max(held, foreseenHolders) + holders <= MAX_FORESEEN
                && foreseen.add(identifier)) {
            foreseenHolders += holders;
            contents.readAgain(Role.IDENTIFIER, contents.names.find(identifier));
            growth.enter(Role.IDENTIFIER, identifier);
            stages.wake();
        }
    }

    /** A search has met a wide identifier, whose holders it would otherwise have to list while a hub is a mule. */
    void readCrowd(Name identifier) {
        growth.addWide(growth.enter(Role.IDENTIFIER, identifier));
        stages.wake();
    }

    /** Whether it has all holders of a wide identifier who are a step from a mule, even from a hub. Each call works towards that. */
    boolean coversHolders(Crowd wide, long position) {
        return covers(Stage.NEIGHBOURS, wide, position)
                && covers(Stage.LINKS, position)
                && contents.crowds.matchHolders(position, matchSteps);
    }

    /** Whether the crowd's keys will grow only by arrivals. A filter that is ahead of its node ignores a hub's legs, but the sketch does not. */
    boolean isSteady(Crowd crowd) {
        return !crowd.awaitsSketch() && stages.announced() >= 0;
    }

    private boolean lags(Crowd crowd) {
        return stages.worker(Stage.NEIGHBOURS, crowd.circle.number()).isLagging();
    }

    private boolean coversWideCrowds(long position) {
        for (var crowd : contents.crowds.all()) {
            if (!crowd.isHub() && !covers(Stage.NEIGHBOURS, crowd, position)) {
                return false;
            }
        }
        return true;
    }

    private boolean allLive(long position, Predicate<Crowd> test) {
        for (var crowd : contents.crowds.everLive()) {
            if (crowd.isLive(position) && !test.test(crowd)) {
                return false;
            }
        }
        return true;
    }

    private boolean covers(Stage stage, Crowd crowd, long position) {
        return !crowd.awaitsSketch() && covers(stage, crowd.circle.number(), position);
    }

    private boolean covers(Stage stage, int circle, long position) {
        return position <= stages.worker(stage, circle).covered();
    }
}
