package ringwatch.check.mule;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import ringwatch.check.mule.Stages.Stage;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Subject;

/** What the filter of a search's own node can tell it about one position. */
final class Guide {
    /** Whether a list of leads has all that there are. */
    enum Coverage {
        WHOLE,
        NOT_YET,
        /** A hub is a mule, and the links of its neighbours will not be read. */
        NEVER
    }

    /** Leads in the mules' circle, and in that of their neighbours. */
    record Known(List<Name> ofMules, List<Name> ofNeighbours, Coverage coverage) {
        int size() {
            return ofMules.size() + ofNeighbours.size();
        }
    }

    private final Keys keys;
    private final Filters filters;
    private final long position;
    private final long forgottenThrough;

    Guide(Keys keys, Filters filters, Subject subject) {
        this.keys = keys;
        this.filters = filters;
        this.position = subject.position();
        this.forgottenThrough = subject.forgottenThrough();
    }

    /** Whether the customer's accounts may be linked to an account that meets the goal. */
    boolean mayBeLinked(Name customer, Goal goal) {
        return filters.at(
                position,
                filter -> !filter.stages.covers(Stage.NEIGHBOURS, position)
                        || coverage(filter, goal) != Coverage.WHOLE
                        || filter.muleCircle.mayBeLinked(customer)
                        || (goal == Goal.NEAR && filter.neighbourCircle.mayBeLinked(customer)));
    }

    boolean mayMeet(Name account, Goal goal) {
        return filters.at(
                position,
                filter -> !filter.stages.covers(Stage.toKnow(goal), position)
                        || filter.nearKeys.mayReach(keys.key(account), goal));
    }

    /** The customer's accounts that may meet the goal. */
    Known accountsOf(Name customer, Goal goal) {
        return known(goal, circle -> circle.membersOf(customer));
    }

    /** The identifier's holders with an account that may meet the goal. */
    Known holdersOf(Name identifier, Goal goal) {
        return known(goal, circle -> circle.holdersOf(identifier));
    }

    /** The path, or one a step longer, if the filter knows for certain that it ends at a mule at this position. */
    Optional<Path> complete(Path path) {
        return filters.at(position, filter -> {
            if (position > filter.stages.announced()) {
                return Optional.empty();
            } else if (isSurelyMule(filter, path.end())) {
                return Optional.of(path);
            }
            return path.goal() == Goal.MULE ? byWitness(filter, path) : Optional.empty();
        });
    }

    Coverage coverage(Goal goal) {
        return filters.at(position, filter -> coverage(filter, goal));
    }

    /** Tells the filter now in use from one that replaces it. */
    long floor() {
        return filters.at(position, filter -> filter.floor);
    }

    long highestFloor() {
        return filters.highestFloor(position);
    }

    void onMisled(int questions) {
        filters.onMisled(position, questions);
    }

    private Optional<Path> byWitness(Filter filter, Path path) {
        var middle = filter.neighbours.get(path.end());
        if (middle == null || middle.exempt == null || !middle.exempt.isClearFrom(position)) {
            return Optional.empty();
        }
        var leg = middle.witness;
        var mule = leg == null ? null : leg.otherThan(path.end());
        return leg != null
                        && mule != null
                        && leg.position() <= position
                        && leg.position() > forgottenThrough
                        && isSurelyMule(filter, mule)
                ? Optional.of(path.by(leg, mule))
                : Optional.empty();
    }

    private boolean isSurelyMule(Filter filter, Name account) {
        var mule = filter.mules.get(account);
        return mule != null && mule.flag.isSetFrom(position);
    }

    private Known known(Goal goal, Function<Circle, List<Name>> leads) {
        return filters.at(
                position,
                filter -> new Known(
                        leads.apply(filter.muleCircle),
                        goal == Goal.NEAR ? leads.apply(filter.neighbourCircle) : List.of(),
                        coverage(filter, goal)));
    }

    private Coverage coverage(Filter filter, Goal goal) {
        if (goal == Goal.NEAR && filter.hasUnnamed()) {
            return Coverage.NEVER;
        }
        return filter.stages.covers(goal == Goal.NEAR ? Stage.LINKS : Stage.MULES, position)
                ? Coverage.WHOLE
                : Coverage.NOT_YET;
    }
}
