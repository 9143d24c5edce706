package ringwatch.pipeline.check.mule.search;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.Leg;
import ringwatch.pipeline.check.mule.filter.Level;
import ringwatch.pipeline.check.mule.filter.MuleNeighbours;

/**
 * Walks from one transfer's payee towards a mule. Flags come from memory, by name. Links are only claims until their shards have
 * confirmed them, which all do in one round once a path has reached a mule. A subclass says which transfers make steps.
 */
abstract sealed class PathSearch permits MuleSearch, StrongPathSearch {
    final Keys keys;
    final Filters filters;
    final Subject subject;
    final long position;
    final Agenda agenda;
    private final @Nullable ShortLists payeeLists;
    private final Map<Claim, Boolean> confirmed = new HashMap<>(0);
    private @Nullable MuleNeighbours neighbours;
    private boolean hasListed;
    private int staleAccounts;

    /** The payee's lists, if it is given any, are as of the transfer's position. */
    PathSearch(Keys keys, Filters filters, Subject subject, @Nullable ShortLists payeeLists, Agenda agenda) {
        this.payeeLists = payeeLists;
        this.keys = keys;
        this.filters = filters;
        this.subject = subject;
        this.position = subject.position();
        this.agenda = agenda;
    }

    /** Adds the moves from a payee that is no mule and not exempt. It is called again if another filter takes over. */
    abstract void addFirstSteps(Path payee);

    /** Goes on from a neighbour that is no mule. */
    abstract void stepToMule(Path path);

    /** Runs the step if this search may use the identifier. */
    void throughIdentifier(Name identifier, Runnable step) {
        step.run();
    }

    /** Takes a path's last step, to an account at the level of mules or of neighbours. */
    void arrive(Path path, Level level, Name account) {
        if (path.accounts().contains(account)) {
            return;
        } else if (filters.table().isMule(account, position)) {
            confirm(path.to(account), sure -> agenda.finish(sure.evidence()));
        } else if (level == Level.NEIGHBOUR && neighbours().everHas(keys.key(account))) {
            unlessExempt(path.to(account), this::stepToMule);
        }
    }

    /** For an account in the filter. A former mule may have left a whole crowd there, which counts toward building another. */
    boolean isStillNear(Name account) {
        boolean isNear = neighbours().has(keys.key(account), subject.forgottenThrough(), position);
        staleAccounts += isNear ? 0 : 1;
        return isNear;
    }

    /** False once any of its claims has been refuted. */
    boolean mayHold(Path path) {
        return confirmed.isEmpty() || path.claims().stream().allMatch(claim -> confirmed.getOrDefault(claim, true));
    }

    /** Waits for the filter to read on. If it has been closed meanwhile, the search begins again with another. */
    void pause(Runnable move) {
        var awaited = neighbours();
        filters.hurry();
        agenda.pause(() -> {
            if (awaited.equals(neighbours) && awaited.isClosed()) {
                begin();
            } else if (awaited.equals(neighbours)) {
                var _ = filters.neighboursAt(position); // That keeps it in use.
                move.run();
            }
        });
    }

    void begin() {
        var path = Path.from(subject.transfer().payee());
        if (!filters.hasFlags(position)) {
            agenda.pause(this::begin);
        } else if (filters.table().isMule(path.end(), position)) {
            agenda.finish(path.evidence());
        } else {
            unlessExempt(path, assumed -> confirm(assumed, this::searchFrom));
        }
    }

    private void searchFrom(Path path) {
        var near = filters.neighboursAt(position);
        if (near == null) {
            agenda.pause(() -> searchFrom(path));
            return;
        }
        neighbours = near;
        setOut(path);
    }

    /** Adds all moves from the payee. It is called again if another filter takes over. */
    void setOut(Path path) {
        boolean areLinksKnown = areLinksKnown(path);
        addFirstSteps(path);
        if (!areLinksKnown && isWaitInVain(path)) {
            agenda.widen();
            agenda.add(() -> followAllLinks(path));
        } else if (!areLinksKnown) {
            agenda.defer(() -> followAllLinks(path));
        }
    }

    /** The few reads for a new neighbour take fewer rounds than listing the payee's links would. */
    private void followAllLinks(Path path) {
        if (areLinksKnown(path)) {
            followKnownLinks(path, Level.LINKED);
        } else if (isWaitInVain(path)) {
            hasListed = true;
            links(true).follow(path, Level.LINKED, path.end(), null);
        } else {
            pause(() -> followAllLinks(path));
        }
    }

    /** Whether the filter's entries have every link from the payee to a neighbour. A full one can only tell that there is none. */
    private boolean areLinksKnown(Path path) {
        var graph = neighbours().filter().graph;
        return graph.covers(Level.LINKED, position)
                && !neighbours().mayBeLinkedToHub(path.end(), position)
                && !(graph.isFull() && graph.mayHave(Level.LINKED, path.end()));
    }

    private boolean isWaitInVain(Path path) {
        var graph = neighbours().filter().graph;
        return neighbours().mayBeLinkedToHub(path.end(), position)
                || graph.covers(Level.LINKED, position)
                || graph.isLagging();
    }

    /** False only if the account has no transfer with a mule. */
    boolean mayTouchMule(Name account) {
        long key = keys.key(account);
        return legToMule(account, key) != null
                || neighbours().mayHaveUnkeptLeg(key)
                || !neighbours().hubsThatMayTouch(key).isEmpty();
    }

    /** From memory, so not with a hub. */
    @Nullable
    Leg legToMule(Name account, long key) {
        return neighbours().filter().legs.toMule(account, key, subject.forgottenThrough(), position);
    }

    void unlessExempt(Path path, Consumer<Path> then) {
        switch (filters.table().isExempt(path.end(), keys.key(path.end()), position)) {
            case NO -> then.accept(path);
            case UNKNOWN -> then.accept(path.given(new Claim.NotExempt(path.end(), position)));
            case YES -> {}
        }
    }

    /** Asks in one round about all of a path's claims that are still open. */
    void confirm(Path path, Consumer<Path> then) {
        if (path.claims().isEmpty()) {
            then.accept(path);
            return;
        } else if (!mayHold(path)) {
            return;
        }
        var open = path.claims().stream()
                .filter(claim -> !confirmed.containsKey(claim)
                        && !filters.claims().surelyHolds(claim.timeless(), claim.subject(), position))
                .distinct()
                .toList();
        int[] unanswered = {open.size()};
        open.forEach(claim -> agenda.ask(keys.shard(claim.subject()), claim, holds -> {
            confirmed.put(claim, holds);
            if (holds) {
                filters.claims().add(claim.timeless(), position);
            }
            if (--unanswered[0] == 0) {
                confirm(path, then);
            }
        }));
        if (open.isEmpty()) {
            then.accept(path);
        }
    }

    /** Follows the links that the filter has from the path's end, taken as an account at this level. */
    void followKnownLinks(Path path, Level level) {
        links(false).follow(path, level, path.end(), null);
    }

    private Links links(boolean lists) {
        return new Links(this, keys, agenda, neighbours(), position, lists);
    }

    /** Null if the account's shard must be asked. */
    @Nullable
    ShortLists listsOf(long account) {
        return payeeLists != null && account == keys.key(subject.transfer().payee()) ? payeeLists : null;
    }

    MuleNeighbours neighbours() {
        return Objects.requireNonNull(neighbours);
    }

    /** Tells the filter how many questions it caused in vain, which counts toward building another. */
    void reportWaste(long questions) {
        long misled = hasListed ? staleAccounts : questions - (confirmed.isEmpty() ? 0 : 1);
        if (neighbours != null && misled > 0) {
            neighbours.filter().onMisled(Math.clamp(misled, 0, Integer.MAX_VALUE));
        }
    }
}
