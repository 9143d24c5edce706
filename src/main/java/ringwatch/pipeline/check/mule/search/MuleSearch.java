package ringwatch.pipeline.check.mule.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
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
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Grading;
import ringwatch.pipeline.check.grade.Standing;
import ringwatch.pipeline.check.mule.filter.AccountTable;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.Leg;
import ringwatch.pipeline.check.mule.filter.Level;
import ringwatch.pipeline.check.mule.hubs.Probe;
import ringwatch.store.Edges;
import ringwatch.store.Facts;
import ringwatch.store.Ref;
import ringwatch.store.TransferCache;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.ReferenceData;

/** Looks for any path from one transfer's payee to a mule, and has it graded. The transfers of mules come from memory, as far as it keeps them. */
public final class MuleSearch extends PathSearch {
    @WireId(514)
    record LegAt(long position) implements Question<Leg> {}

    /** A search that costs no more questions than this was not misled. */
    private static final int FAIR_QUESTIONS_TO_FIND = 12;

    /** The first lead is nearly always good. A sketch lets exempt accounts through, so with one more are needed. */
    private static final int FIRST_LEADS = 1;

    private static final int FIRST_LEADS_WITH_HUBS = 32;

    private static final int CACHED_TRANSFERS = HeapBudget.CACHED_TRANSFERS.bound() / 4;

    private final Grading grading;

    /** The leads that were read, and the accounts that they led to. */
    private final Set<Record> tried = new HashSet<>(0);

    /** The keys of neighbours to which no further transfer of the payee's is of use. */
    private final LongArrayList spent = new LongArrayList(0);

    /** For each key that keeps coming up though its account was tried, the hubs that may have another account behind it. */
    private final Map<Long, List<Unmasking>> masked = new LinkedHashMap<>(0);

    private record Lead(Name from, long ref) {}

    private MuleSearch(
            Keys keys, Filters filters, Subject subject, @Nullable ShortLists lists, Agenda agenda, Grading grading) {
        super(keys, filters, subject, lists, agenda);
        this.grading = grading;
    }

    public static void serve(Answers answers, Keys keys, Edges edges, Facts facts) {
        var reference = new ReferenceData(keys, facts);
        answers.serve(Claim.Owned.class, Boolean.class, (_, claim) -> claim.holdsIn(reference));
        answers.serve(Claim.Held.class, Boolean.class, (_, claim) -> claim.holdsIn(reference));
        answers.serve(Claim.NotExempt.class, Boolean.class, (_, claim) -> claim.holdsIn(reference));
        answers.serve(StrongPathSearch.Holders.class, Names.class, (_, holders) -> holders.in(reference));
        answers.serve(ShortLists.Wanted.class, ShortLists.Found.class, (_, wanted) -> wanted.in(edges));
        Activity.serve(answers, edges);
        Standing.serve(answers, keys, facts);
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
        judge(keys, filters, turns, subject, null, reads, done);
    }

    /** It fetches the payee's edges if they are no more than so many. */
    public static @Nullable HeadStart headStart(
            Keys keys, Filters filters, Turns.Giver turns, int mostEdges, Subject atBase, Reads asOfBase) {
        if (isExempt(keys, filters, atBase)) {
            return null;
        }
        long payee = keys.key(atBase.transfer().payee());
        var early = new EarlyListing(
                payee, (subject, lists, reads, done) -> judge(keys, filters, turns, subject, lists, reads, done));
        var wanted = new ShortLists.Wanted(payee, Math.min(mostEdges, ShortLists.MOST_EDGES), atBase.position());
        asOfBase.ask(keys.shard(payee), wanted, early::onAnswer);
        return early;
    }

    /** Half of all payees are known to be exempt and no mules, and need no search. */
    private static boolean isExempt(Keys keys, Filters filters, Subject subject) {
        var payee = subject.transfer().payee();
        long key = keys.key(payee);
        return filters.hasFlags(subject.position())
                && filters.table().isExempt(payee, key, subject.position()) == AccountTable.Known.YES
                && !filters.table().isMule(payee, key, subject.position());
    }

    private static void judge(
            Keys keys,
            Filters filters,
            Turns.Giver turns,
            Subject subject,
            @Nullable ShortLists lists,
            Reads reads,
            Consumer<Optional<Evidence>> done) {
        if (isExempt(keys, filters, subject)) {
            done.accept(Optional.empty());
        } else {
            var grading = new Grading(
                    subject,
                    Reason.NEAR_MULE,
                    turns,
                    (_, agenda) -> new StrongPathSearch(keys, filters, subject, lists, agenda).begin(),
                    done);
            var search = new MuleSearch(keys, filters, subject, lists, new Agenda(turns, subject, null), grading);
            search.agenda.add(search::begin);
            search.agenda.start(reads, search::onEnded);
        }
    }

    /** The payee's own transfer that is not kept takes questions, so any other path would overtake it. */
    @Override
    void setOut(Path path) {
        tried.clear();
        spent.clear();
        masked.clear();
        long key = keys.key(path.end());
        var targets = targetsOf(key);
        if (targets.isEmpty() || legToMule(path.end(), key) != null) {
            super.setOut(path);
        } else {
            targets.forEach(target -> agenda.add(() -> probe(path, target)));
            agenda.otherwise(() -> super.setOut(path));
        }
    }

    @Override
    void addFirstSteps(Path path) {
        stepToMule(path);
        if (subject.transfer().isLeg()) {
            agenda.add(() -> step(path, Level.NEIGHBOUR, Leg.of(subject.transfer(), position)));
        }
        followKnownLinks(path, Level.LINKED);
        agenda.add(() -> probe(path, null));
        if (neighbours().isLikelyLinkedToHub(path.end(), position)) {
            // Both searches list the links, and one after the other would take too many rounds.
            agenda.add(() -> grading.beginStrongSearch(position, agenda.reads()));
        }
    }

    /** A transfer with a mule itself is the best evidence, and needs no question. */
    @Override
    void stepToMule(Path path) {
        long key = keys.key(path.end());
        var leg = legToMule(path.end(), key);
        if (leg != null) {
            arrive(path.by(leg), Level.MULE, leg.payee());
            return;
        }
        followKnownLinks(path, Level.NEIGHBOUR);
        targetsOf(key).forEach(target -> agenda.add(() -> confirm(path, sure -> probe(sure, target))));
    }

    /** What to probe an account for, to find its transfers with mules that the filter does not keep. */
    private List<Long> targetsOf(long key) {
        if (neighbours().mayHaveUnkeptLeg(key)) {
            return List.of(Probe.ANY_MULE);
        }
        var hubs = neighbours().hubsThatMayTouch(key);
        return hubs.isEmpty() ? List.of() : hubs.stream().map(hub -> hub.key).toList();
    }

    /** Claims nearly always hold, so the strong search need not wait for them. */
    @Override
    void arrive(Path path, Level level, Name account) {
        super.arrive(path, level, account);
        if (!path.claims().isEmpty() && filters.table().isMule(account, position)) {
            grading.beginStrongSearch(position, agenda.reads());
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
        var lists = listsOf(probe.account());
        if (lists == null) {
            agenda.ask(keys.shard(probe.account()), probe, leads -> follow(path, probe, leads));
        } else {
            agenda.chargeQuestion();
            follow(path, probe, probe.answerFrom(lists::forEach, neighbours()));
        }
    }

    private void follow(Path path, Probe probe, Probe.Leads leads) {
        if (leads.refs().length > 0) {
            grading.beginStrongSearch(position, agenda.reads());
        }
        for (long ref : leads.refs()) {
            agenda.add(() -> read(path, probe.target() == null ? Level.NEIGHBOUR : Level.MULE, ref));
        }
        if (leads.beforeRef() != 0) {
            Runnable next = () -> ask(path, probe.after(leads, spent.toLongArray()));
            agenda.defer(probe.target() == null ? () -> unmaskThen(next) : next);
        }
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

    private void onEnded(Optional<Evidence> found) {
        reportWaste(agenda.cost() - (found.isPresent() ? FAIR_QUESTIONS_TO_FIND : 1));
        grading.onOrdinarySearchEnded(found);
        grading.beginStrongSearch(position, agenda.reads());
    }
}
