package ringwatch.check.mule;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.model.Flag;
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

    /** Leads in the mules' circle, and in those of their neighbours. No list is empty. */
    record Known(List<NameList> ofMules, List<NameList> ofNeighbours, Coverage coverage) {
        List<NameList> all() {
            return Stream.concat(ofMules.stream(), ofNeighbours.stream()).toList();
        }

        int size() {
            return all().stream().mapToInt(NameList::size).sum();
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
        return filters.at(position, filter -> {
            var contents = filter.contents;
            int number = contents.names.find(customer);
            if (contents.has(Role.KIN, number) || contents.crowds.ofCustomer.size(number) > 0) {
                return true;
            }
            return goal == Goal.NEAR
                    ? contents.has(Role.LINKED_CUSTOMER, number)
                            || contents.crowds.hasLiveHub(position)
                            || !filter.covers(Stage.ACCOUNTS, position)
                    : !filter.coversKin(position);
        });
    }

    boolean mayMeet(Name account, Goal goal) {
        return filters.at(
                position,
                filter -> !filter.covers(Stage.toKnow(goal), position)
                        || filter.mayReach(keys.key(account), goal, position));
    }

    /** The customer's accounts that may meet the goal. */
    Known accountsOf(Name customer, Goal goal) {
        return filters.at(position, filter -> known(filter, goal, Circle::members, customer));
    }

    /** The identifier's holders with an account that may meet the goal. */
    Known holdersOf(Name identifier, Goal goal) {
        return filters.at(position, filter -> {
            int number = filter.contents.names.find(identifier);
            if (position <= filter.stages.announced()
                    && filter.contents.isSetFrom(Flag.EXEMPT_IDENTIFIER, number, position)) {
                return new Known(List.of(), List.of(), Coverage.WHOLE);
            }
            var crowd = filter.contents.crowds.ofWide(number);
            var coverage = coverage(filter, goal);
            if (coverage == Coverage.NEVER && crowd != null) {
                coverage = filter.coversHolders(crowd, position) ? Coverage.WHOLE : Coverage.NOT_YET;
            }
            var known = known(filter, goal, Circle::holders, identifier);
            return new Known(known.ofMules, known.ofNeighbours, coverage);
        });
    }

    /** The same for an identifier that has proved to be wide, whose holders are never left to the search to list. */
    Known holdersOfWide(Name identifier, Goal goal) {
        return filters.at(position, filter -> {
            if (coverage(filter, goal) == Coverage.NEVER) {
                filter.readCrowd(identifier);
            }
            return holdersOf(identifier, goal);
        });
    }

    /** The path, or one a step longer, if the filter knows for certain that it ends at a mule at this position. */
    Optional<Path> complete(Path path) {
        return filters.at(position, filter -> {
            if (position > filter.stages.announced()) {
                return Optional.empty();
            }
            int end = filter.contents.names.find(path.end());
            if (filter.contents.isSetFrom(Flag.MULE, end, position)) {
                return Optional.of(path);
            }
            return path.goal() == Goal.MULE ? byWitness(filter.contents, path, end) : Optional.empty();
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

    private Optional<Path> byWitness(Contents contents, Path path, int middle) {
        var exempt = contents.flag(Flag.EXEMPT_ACCOUNT, middle);
        return Optional.ofNullable(contents.witness(middle))
                .filter(_ -> exempt != null && exempt.isClearFrom(position))
                .filter(leg -> leg.position() <= position && leg.position() > forgottenThrough)
                .filter(leg -> contents.isSetFrom(Flag.MULE, leg.mule(), position))
                .map(leg -> path.by(leg.transfer(), leg.position(), contents.names.name(leg.mule())));
    }

    private Known known(Filter filter, Goal goal, Function<Circle, Relation> relation, Name owner) {
        var contents = filter.contents;
        int number = contents.names.find(owner);
        if (number == 0) {
            return new Known(List.of(), List.of(), coverage(filter, goal));
        }
        Function<Stream<Circle>, List<NameList>> lists = circles -> circles.map(relation)
                .filter(links -> links.size(number) > 0)
                .map(links -> new NameList(filters, contents.names, links, number))
                .toList();
        var ofNeighbours = goal == Goal.NEAR
                ? lists.apply(Stream.concat(
                        Stream.of(contents.neighbourCircle),
                        filter.liveCrowds(position).stream().map(crowd -> crowd.circle)))
                : List.<NameList>of();
        return new Known(lists.apply(Stream.of(contents.muleCircle)), ofNeighbours, coverage(filter, goal));
    }

    private Coverage coverage(Filter filter, Goal goal) {
        if (goal == Goal.NEAR && filter.contents.crowds.hasLiveHub(position)) {
            return Coverage.NEVER;
        }
        return filter.covers(goal == Goal.NEAR ? Stage.LINKS : Stage.MULES, position)
                ? Coverage.WHOLE
                : Coverage.NOT_YET;
    }
}
