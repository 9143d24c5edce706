package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.write.Writes;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactStore;
import ringwatch.store.MemoryDisk;
import ringwatch.store.MemoryFacts;
import ringwatch.store.Transfers;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.store.reference.ReferenceData;

/**
 * All shards in one pair of stores, with checks running on them in the caller's thread. Each started check stands for
 * one node, and any of them may answer a question, so start only checks of one kind.
 */
public final class OneProcessGraph {
    private final Keys keys;
    private final EdgeStore edges;
    private final FactStore facts;
    private final List<Check> checks = new ArrayList<>();
    private final List<OneProcessReads.Node> nodes = new ArrayList<>();
    private final OneProcessReads reads;
    private final OneProcessReads background;
    private final List<Saved> unannounced = new ArrayList<>();
    private Policy policy = Policy.DEFAULT.inFormat(Formats.NEWEST);
    private long position;

    /** On stores in memory. */
    public OneProcessGraph(Keys keys, long seed) {
        this(keys, RunEdgeStore.open(new MemoryDisk(), keys, new byte[0]), new MemoryFacts(), seed);
    }

    public OneProcessGraph(Keys keys, EdgeStore edges, FactStore facts, long seed) {
        this.keys = keys;
        this.edges = edges;
        this.facts = facts;
        var random = new SplittableRandom(seed);
        this.reads = new OneProcessReads(nodes, random);
        this.background = new OneProcessReads(nodes, random);
    }

    public Keys keys() {
        return keys;
    }

    public EdgeStore edges() {
        return edges;
    }

    public FactStore facts() {
        return facts;
    }

    /** Carries the questions of checks, and counts them. */
    public OneProcessReads reads() {
        return reads;
    }

    /** Carries the background work of checks, which moves only while one is judged or when it is told to. */
    public OneProcessReads background() {
        return background;
    }

    /** Starts a node with this check, at the last saved position. */
    public <C extends Check> C start(C check) {
        return restart(check, List.of());
    }

    /** Starts a node from before the last saved events, and replays those with a round of background work between. */
    public <C extends Check> C restart(C check, List<Saved> replayed) {
        announce();
        serve(check::serve);
        checks.add(check);
        tell(check, position - replayed.size(), List.of());
        for (var saved : replayed) {
            background.runRound();
            tell(check, saved.position(), List.of(saved));
        }
        return check;
    }

    /** Gives a check a notice, as a node's front loop and then its writer do. */
    public void tell(Check check, long through, List<Saved> events) {
        check.onNotice(through, events, background::slowly);
        check.onAnnounced(through, events, background::slowly);
    }

    /** Starts a node that only answers questions. */
    public void serve(Consumer<Answers> server) {
        var node = new OneProcessReads.Node();
        server.accept(node);
        nodes.add(node);
    }

    /** Starts a node that holds no shard: it follows the notices and asks, but answers nothing. It cannot be stopped. */
    public <C extends Check> C startWithoutShards(C check) {
        announce();
        checks.add(check);
        tell(check, position, List.of());
        return check;
    }

    /** Takes a started check's node out of service. */
    public void stop(Check check) {
        nodes.remove(checks.indexOf(check));
        checks.remove(check);
    }

    /** Saves an event at the next position, and returns it there. A transfer's id must be new. */
    public Saved save(Event event) {
        var saved = new Saved(++position, event);
        if (event instanceof Event.Payment payment) {
            Writes.addEdges(keys, edges, position, payment.transfer(), _ -> true);
            facts.write(Transfers.factsOf(keys.shard(payment.transfer().id()), position, payment));
        } else if (event instanceof Event.Acted(var action)) {
            facts.write(Indexes.factsOf(keys, position, action));
        } else {
            facts.write(ReferenceData.factsOf(keys, saved));
        }
        policy = policy.after(saved);
        unannounced.add(saved);
        checks.forEach(check -> check.onSaved(List.of(saved)));
        return saved;
    }

    /** The transfer that was saved last, under the policy now in force. */
    public Subject subjectOf(Saved last) {
        return new Subject(last.position(), ((Event.Payment) last.event()).transfer(), policy);
    }

    /** Announces all that is saved. */
    public void announce() {
        announce(position);
    }

    /** Announces what is saved through a position. */
    public void announce(long through) {
        var covered = unannounced.subList(0, (int) Math.max(0, unannounced.size() - (position - through)));
        if (!covered.isEmpty()) {
            edges.announce(through, new long[0]);
            var events = List.copyOf(covered);
            covered.clear();
            Consumer<Consumer<Reads>> slowly = background::slowly;
            checks.forEach(check -> tell(check, through, events));
            if (policy.cutoff().since() >= events.getFirst().position()) {
                checks.forEach(check -> check.onForgot(policy.cutoff(), slowly));
            }
        }
    }

    /** Announces all that is saved, then runs a check to its end. Background work gets a round for each of its rounds. */
    public Optional<Evidence> judge(Check check, Subject subject) {
        announce();
        var verdicts = new ArrayList<Optional<Evidence>>();
        check.judge(subject, reads, verdicts::add);
        while (reads.runRound()) {
            background.runRound();
        }
        if (verdicts.size() != 1) {
            throw new AssertionError("The check gave " + verdicts.size() + " verdicts on " + subject);
        }
        return verdicts.getFirst();
    }

    /** Announces all that is saved, and moves its edges into fully merged runs. */
    public void checkpoint() {
        announce();
        var _ = edges.freeze().get();
        boolean merged = true;
        while (merged) {
            merged = edges.compact();
        }
        var _ = edges.freeze().get();
        edges.onCheckpointed();
    }

    /** Announces all that is saved, and runs background work until there is none. */
    public void settle() {
        announce();
        boolean busy = true;
        while (busy) {
            busy = background.runRound();
        }
    }
}
