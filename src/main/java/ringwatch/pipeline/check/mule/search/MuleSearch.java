package ringwatch.pipeline.check.mule.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.AccountTable;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.Leg;
import ringwatch.pipeline.check.mule.filter.Level;
import ringwatch.pipeline.check.mule.filter.MuleNeighbours;
import ringwatch.pipeline.check.mule.hubs.Probe;
import ringwatch.store.Facts;
import ringwatch.store.Ref;
import ringwatch.store.TransferCache;
import ringwatch.store.reference.ReferenceData;

/**
 * Walks from one transfer's payee towards a mule. Flags and the transfers of mules come from memory, by name. Links are
 * only claims until their shards have confirmed them, which all do in one round once a path has reached a mule.
 */
public final class MuleSearch {
    @WireId(514)
    record LegAt(long position) implements Question<Leg> {}

    /** A search that costs no more questions than this was not misled. */
    private static final int FAIR_QUESTIONS_TO_FIND = 12;

    /** The first lead is nearly always good. A sketch lets exempt accounts through, so with one more are needed. */
    private static final int FIRST_LEADS = 1;

    private static final int FIRST_LEADS_WITH_HUBS = 32;

    private static final int CACHED_TRANSFERS = HeapBudget.CACHED_TRANSFERS.bound() / 4;

    private final Keys keys;
    private final Filters filters;
    private final Subject subject;
    private final long position;
    private final Consumer<Optional<Evidence>> done;
    private final Agenda agenda;
    private final Map<Claim, Boolean> confirmed = new HashMap<>(0);
    /** The leads that were read, and the accounts that they led to. */
    private final Set<Record> tried = new HashSet<>(0);

    /** The keys of neighbours to which no further transfer of the payee's is of use. */
    private final LongArrayList spent = new LongArrayList(0);

    /** For each key that keeps coming up though its account was tried, the hubs that may have another account behind it. */
    private final Map<Long, List<Unmasking>> masked = new LinkedHashMap<>(0);

    private @Nullable MuleNeighbours neighbours;
    private boolean hasListed;
    private int staleAccounts;

    private record Lead(Name from, long ref) {}

    private MuleSearch(
            Keys keys, Filters filters, Turns.Giver turns, Subject subject, Consumer<Optional<Evidence>> done) {
        this.agenda = new Agenda(turns, subject, this::finish);
        this.keys = keys;
        this.filters = filters;
        this.subject = subject;
        this.position = subject.position();
        this.done = done;
    }

    public static void serve(Answers answers, Keys keys, Facts facts) {
        var reference = new ReferenceData(keys, facts);
        answers.serve(Claim.Owned.class, Boolean.class, (_, claim) -> claim.holdsIn(reference));
        answers.serve(Claim.Held.class, Boolean.class, (_, claim) -> claim.holdsIn(reference));
        answers.serve(Claim.NotExempt.class, Boolean.class, (_, claim) -> claim.holdsIn(reference));
        var transfers = new TransferCache(facts, CACHED_TRANSFERS);
        answers.serve(LegAt.class, Leg.class, (shard, q) -> Leg.of(transfers.at(shard, q.position), q.position));
    }

    public static void judge(
            Keys keys,
            Filters filters,
            Turns.Giver turns,
            Subject subject,
            Reads reads,
            Consumer<Optional<Evidence>> done) {
        var payee = subject.transfer().payee();
        long key = keys.key(payee);
        // Half of all payees are exempt, and need no search.
        if (filters.hasFlags(subject.position())
                && filters.table().isExempt(payee, key, subject.position()) == AccountTable.Known.YES
                && !filters.table().isMule(payee, key, subject.position())) {
            done.accept(Optional.empty());
        } else {
            var search = new MuleSearch(keys, filters, turns, subject, done);
            search.begin();
            search.agenda.run(reads);
        }
    }

    /** Takes a path's last step, to an account at the level of mules or of neighbours. */
    void arrive(Path path, Level level, Name account) {
        if (path.accounts().contains(account)) {
            return;
        } else if (filters.table().isMule(account, position)) {
            confirm(path.to(account), agenda::finish);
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
                tried.clear();
                spent.clear();
                masked.clear();
                begin();
            } else if (awaited.equals(neighbours)) {
                var _ = filters.neighboursAt(position); // That keeps it in use.
                move.run();
            }
        });
    }

    private void begin() {
        var path = Path.from(subject.transfer().payee());
        if (!filters.hasFlags(position)) {
            agenda.pause(this::begin);
        } else if (filters.table().isMule(path.end(), position)) {
            agenda.finish(path);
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
        boolean areLinksKnown = Links.areKnown(near, Level.LINKED, position);
        stepToMule(path);
        if (subject.transfer().isLeg()) {
            agenda.add(() -> step(path, Level.NEIGHBOUR, Leg.of(subject.transfer(), position)));
        }
        links(false).follow(path, Level.LINKED, path.end(), null);
        agenda.add(() -> probe(path, null));
        if (!areLinksKnown && isWaitInVain()) {
            agenda.widen();
            agenda.add(() -> followAllLinks(path));
        } else if (!areLinksKnown) {
            agenda.defer(() -> followAllLinks(path));
        }
    }

    /** The few reads for a new neighbour take fewer rounds than listing the payee's links would. */
    private void followAllLinks(Path path) {
        if (Links.areKnown(neighbours(), Level.LINKED, position) || isWaitInVain()) {
            hasListed |= !Links.areKnown(neighbours(), Level.LINKED, position);
            links(true).follow(path, Level.LINKED, path.end(), null);
        } else {
            pause(() -> followAllLinks(path));
        }
    }

    private boolean isWaitInVain() {
        return !neighbours().hubs().isEmpty() || neighbours().filter().graph.isLagging();
    }

    /** A transfer with a mule itself is the best evidence, and needs no question. */
    private void stepToMule(Path path) {
        var legs = neighbours().filter().legs;
        long key = keys.key(path.end());
        var leg = legs.toMule(path.end(), key, subject.forgottenThrough(), position);
        if (leg != null) {
            arrive(path.by(leg), Level.MULE, leg.payee());
            return;
        }
        links(false).follow(path, Level.NEIGHBOUR, path.end(), null);
        for (var hub : neighbours().hubs()) {
            if (legs.mayTouch(hub, key)) {
                agenda.add(() -> confirm(path, sure -> probe(sure, hub.key)));
            }
        }
    }

    private void probe(Path path, @Nullable Long hub) {
        int leads = hub == null && !neighbours().hubs().isEmpty() ? FIRST_LEADS_WITH_HUBS : FIRST_LEADS;
        if (hub == null || tried.add(new Hop(path.end(), hub))) {
            ask(path, Probe.first(keys.key(path.end()), hub, subject, leads));
        }
    }

    private record Hop(Name from, long hub) {}

    private void ask(Path path, Probe probe) {
        agenda.ask(keys.shard(probe.account()), probe, leads -> {
            for (long ref : leads.refs()) {
                agenda.add(() -> read(path, probe.target() == null ? Level.NEIGHBOUR : Level.MULE, ref));
            }
            if (leads.beforeRef() != 0) {
                Runnable next = () -> ask(path, probe.after(leads, spent.toLongArray()));
                agenda.defer(probe.target() == null ? () -> unmaskThen(next) : next);
            }
        });
    }

    /** A page of the hubs' transfers goes before each page of the payee's, so the shorter of the two lists ends the search. */
    private void unmaskThen(Runnable next) {
        if (masked.isEmpty()) {
            next.run();
            return;
        }
        masked.values().forEach(hubs -> hubs.forEach(hub -> agenda.add(() -> hub.readOn(agenda))));
        agenda.defer(() -> {
            for (long key : List.copyOf(masked.keySet())) {
                if (Objects.requireNonNull(masked.get(key)).stream().allMatch(hub -> hub.hasOnly(tried::contains))
                        && spend(key)) {
                    masked.remove(key);
                }
            }
            next.run();
        });
    }

    private void read(Path path, Level level, long ref) {
        if (Ref.position(ref) == position) {
            step(path, level, Leg.of(subject.transfer(), position));
        } else if (level == Level.MULE || tried.add(new Lead(path.end(), ref))) {
            agenda.ask(Ref.idShard(ref), new LegAt(Ref.position(ref)), leg -> step(path, level, leg));
        }
    }

    private void step(Path path, Level level, Leg leg) {
        var other = leg.otherThan(path.end());
        if (other != null && (level == Level.MULE || isNewNeighbour(other))) {
            arrive(path.by(leg), level, other);
        }
    }

    private boolean isNewNeighbour(Name account) {
        long key = keys.key(account);
        if (!neighbours().everHas(key)) {
            return false;
        }
        boolean isNew = tried.add(account);
        var hubs = neighbours().hubsThatMayTouch(key);
        if (isNew && hubs.isEmpty()) {
            var _ = spend(key);
        } else if (!isNew && !hubs.isEmpty()) {
            masked.computeIfAbsent(
                    key,
                    _ -> hubs.stream()
                            .map(hub -> new Unmasking(keys, hub, key, subject))
                            .toList());
        }
        return isNew;
    }

    private boolean spend(long key) {
        return spent.size() < Probe.MOST_SPENT && neighbours().namesOnly(key, tried::contains) && spent.add(key);
    }

    private void unlessExempt(Path path, Consumer<Path> then) {
        switch (filters.table().isExempt(path.end(), keys.key(path.end()), position)) {
            case NO -> then.accept(path);
            case UNKNOWN -> then.accept(path.given(new Claim.NotExempt(path.end(), position)));
            case YES -> {}
        }
    }

    /** Asks in one round about all of a path's claims that are still open. */
    private void confirm(Path path, Consumer<Path> then) {
        if (path.claims().isEmpty()) {
            then.accept(path);
            return;
        } else if (!mayHold(path)) {
            return;
        }
        var open = path.claims().stream()
                .filter(claim -> !confirmed.containsKey(claim))
                .distinct()
                .toList();
        int[] unanswered = {open.size()};
        open.forEach(claim -> agenda.ask(keys.shard(claim.subject()), claim, holds -> {
            confirmed.put(claim, holds);
            if (--unanswered[0] == 0) {
                confirm(path, then);
            }
        }));
        if (open.isEmpty()) {
            then.accept(path);
        }
    }

    private Links links(boolean lists) {
        return new Links(this, keys, agenda, neighbours(), position, lists);
    }

    private MuleNeighbours neighbours() {
        return Objects.requireNonNull(neighbours);
    }

    private void finish(Optional<Path> found) {
        int wasted = agenda.cost() - (found.isPresent() ? FAIR_QUESTIONS_TO_FIND : 1) - (confirmed.isEmpty() ? 0 : 1);
        int misled = hasListed ? staleAccounts : wasted;
        if (neighbours != null && misled > 0) {
            neighbours.filter().onMisled(misled);
        }
        done.accept(found.map(Path::evidence));
    }
}
