package ringwatch.check.mule;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.Reads;
import ringwatch.graph.Ref;
import ringwatch.graph.reference.ReferenceData.Width;
import ringwatch.ledger.SavedEvents;
import ringwatch.model.Event;
import ringwatch.model.Invariant;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Saved;

/**
 * One node's filters, lowest floor first, and the lock on all that the check keeps in memory.
 *
 * <p>There is mostly one. A filter only grows, so once it is wasteful another is built from a higher floor to replace it.
 * A check below every floor has one built from a lower floor. There are never more than three.
 */
final class Filters {
    private static final int MAX_FILTERS = 3;
    private static final String KEPT_WHOLE = "what is kept about mules is whole";

    /** A filter is replaced once its waste is this part of its size. */
    private static final int WASTE_DIVISOR = 4;

    private static final class Held {
        final Filter filter;
        long lastUsedNotice;

        Held(Filter filter, long notice) {
            this.filter = filter;
            this.lastUsedNotice = notice;
        }
    }

    private final Keys keys;
    private final Limits limits;
    private final BusyAccounts busy;
    private final Notices notices = new Notices(this);
    private final Hubs hubs;
    private final Census census;
    private final ExemptAccounts exempt = new ExemptAccounts();
    private final List<Held> held = new ArrayList<>();
    private boolean started;

    Filters(Keys keys, Limits limits) {
        this.keys = keys;
        this.limits = limits;
        this.hubs = new Hubs(keys, notices);
        this.census = new Census(keys, limits, notices, hubs, this::foresee);
        this.busy = new BusyAccounts(limits, notices);
        // A check may begin before the writer has said where this node starts. Until then this one covers nothing.
        held.add(new Held(new Filter(this, keys, limits, hubs, 0, 0), 0));
    }

    synchronized <T> T withBusy(Function<BusyAccounts, T> use) {
        return Invariant.whole(KEPT_WHOLE, () -> use.apply(busy));
    }

    /** Null if it is not kept. It may be used only under the lock. */
    synchronized @Nullable Hub hub(long key) {
        return hubs.find(key);
    }

    /** Runs a function under the lock, on the best filter for a position. It may not cover the position yet. */
    synchronized <T> T at(long position, Function<Filter, T> use) {
        return Invariant.whole(KEPT_WHOLE, () -> use.apply(bestFor(position)));
    }

    private Filter bestFor(long position) {
        Held best = null;
        for (var candidate : held) {
            if (candidate.filter.floor <= position && (best == null || candidate.filter.isBetterThan(best.filter))) {
                best = candidate;
            }
        }
        if (best == null) {
            makeRoom(0);
            best = build(Math.max(0, position - limits.lateness()), false);
            held.addFirst(best);
        }
        best.lastUsedNotice = notices.count();
        best.filter.standingBy = false;
        return best.filter;
    }

    /** The highest floor of a filter that serves the position, or will once it is built. */
    synchronized long highestFloor(long position) {
        return held.stream()
                .mapToLong(one -> one.filter.floor)
                .filter(floor -> floor <= position)
                .max()
                .orElse(0);
    }

    /** Counts the questions of a search that the filter led astray. */
    synchronized void onMisled(long position, int questions) {
        var newest = held.getLast().filter;
        if (newest.floor <= position) {
            newest.waste.onMisled(questions);
        }
    }

    synchronized void onPage(long key, BusyAccount.Unread asked, EdgePage page) {
        withBusy(accounts -> {
            accounts.onPage(key, asked, page);
            return page;
        });
    }

    /** False also if that is not known. */
    synchronized boolean isExemptAndNoMule(Name account, long key, long position) {
        return exempt.isKnownExempt(account, position)
                && at(position, filter -> filter.covers(Stage.MULES, position) && !filter.watches(key));
    }

    synchronized void onExemptRead(Name account, long since, long readAt) {
        exempt.onRead(account, since, readAt);
    }

    synchronized boolean isWarm() {
        return held.stream().anyMatch(one -> one.filter.isWarm());
    }

    synchronized long size() {
        return held.stream().mapToLong(one -> one.filter.contents.size()).sum();
    }

    /** The filter to store: the one that reaches furthest back of those that a start could use at once. */
    synchronized Optional<Filter.Image> image() {
        var filters = held.stream().map(one -> one.filter).toList();
        var chosen = filters.stream().filter(Filter::isWarm).findFirst().orElse(filters.getFirst());
        return started ? Optional.of(chosen.image()) : Optional.empty();
    }

    /** Comes before the first notice. Indexing a stored filter takes seconds, so that is done without the lock. */
    void start(long through, Optional<Filter.Image> stored) {
        var first = stored.map(image -> new Filter(this, keys, limits, hubs, image.mark(), new Tape(image.tape())))
                .orElseGet(
                        () -> new Filter(this, keys, limits, hubs, through, Math.max(0, through - limits.lateness())));
        synchronized (this) {
            exempt.onStart(through);
            held.clear();
            held.add(new Held(first, notices.count()));
            started = true;
        }
    }

    synchronized void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        boolean isFirst = !notices.hasBegun();
        notices.onAnnounced(through, events.size(), background);
        SavedEvents.sift(
                events,
                keys,
                (id, payer, payee) -> isFollowed(payer) || isFollowed(payee) || census.samples(id),
                this::follow);
        busy.makeRoom();
        held.forEach(one -> one.filter.onAnnounced(through, background));
        if (isFirst) {
            hubs.onStart();
        }
        census.goOn();
        hubs.readAhead();
        if (held.getLast().filter.isComplete()) {
            renew();
        }
    }

    private boolean isFollowed(long account) {
        for (var one : held) {
            if (one.filter.watches(account)) {
                return true;
            }
        }
        return busy.keeps(account) || hubs.find(account) != null;
    }

    private void foresee(Width wide) {
        held.forEach(one -> one.filter.foresee(wide.identifier(), wide.holders()));
    }

    private void follow(Saved saved) {
        if (!(saved.event() instanceof Event.Payment payment)) {
            exempt.onReference(saved.position(), saved.event());
            census.onReference(saved);
            held.forEach(one -> one.filter.onReference(saved.position(), saved.event()));
        } else if (payment.transfer().isLeg()) {
            var transfer = payment.transfer();
            long payer = keys.key(transfer.payer());
            long payee = keys.key(transfer.payee());
            long id = keys.key(transfer.id());
            busy.onLeg(payer, payee, Ref.of(saved.position(), keys.shard(id)));
            hubs.onLeg(payer, payee);
            census.onLeg(id, payer, payee);
            for (var one : held) {
                if (one.filter.watches(payer) || one.filter.watches(payee)) {
                    one.filter.onLeg(Ask.Leg.of(transfer, saved.position()));
                }
            }
        }
    }

    private void renew() {
        if (held.size() > 1 && notices.count() - held.getFirst().lastUsedNotice > limits.idleNotices()) {
            drop(0);
        }
        var newest = held.getLast().filter;
        long waste = newest.waste.weight() - limits.staleSlack();
        if (waste > 0 && waste > newest.contents.size() / WASTE_DIVISOR) {
            makeRoom(1);
            held.add(build(newest.waste.staleThrough(), true));
        }
    }

    private void makeRoom(int leastNeeded) {
        if (held.size() == MAX_FILTERS) {
            drop(leastNeeded);
        }
    }

    private void drop(int index) {
        var filter = held.remove(index).filter;
        filter.stages.stop();
        busy.forget(filter.contents.nearKeys);
        for (var crowd : filter.contents.crowds.all()) {
            busy.forget(crowd.keys);
            if (crowd.hub != null) {
                hubs.release(crowd.hub);
            }
        }
    }

    private Held build(long floor, boolean standingBy) {
        var filter = new Filter(this, keys, limits, hubs, notices.announced(), floor);
        filter.standingBy = standingBy;
        var newest = held.getLast().filter.contents;
        newest.crowds.all().stream()
                .filter(crowd -> !crowd.isHub())
                .forEach(crowd -> filter.foresee(newest.names.name(crowd.name), crowd.size()));
        filter.onAnnounced(notices.announced(), notices.background());
        return new Held(filter, notices.count());
    }
}
