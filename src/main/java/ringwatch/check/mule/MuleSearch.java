package ringwatch.check.mule;

import static ringwatch.cluster.Question.Lane.QUICK;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.check.mule.Ask.Leg;
import ringwatch.check.mule.Ask.Probe;
import ringwatch.check.mule.Ask.Probed;
import ringwatch.cluster.Reads;
import ringwatch.graph.Ref;
import ringwatch.model.Evidence;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Subject;

/** Walks from one transfer's payee towards a mule. Each step is confirmed by name, at the transfer's position. */
final class MuleSearch {
    /** A search that finds a mule with no more questions than this was not misled. */
    private static final int FAIR_QUESTIONS = 6;

    private record Visit(Name account, Goal goal, @Nullable Name customer) {}

    private record Lead(Name account, long ref) {}

    private final Keys keys;
    private final Guide guide;
    private final int misledQuestions;
    private final Subject subject;
    private final Consumer<Optional<Evidence>> done;
    private final Moves moves = new Moves(this::afterRound, this::finish);
    private final Links links;
    private final Set<Record> tried = new HashSet<>();

    /** That of the filter with which the search began, or above all while it waits for a better one. */
    private long floor;

    /** Whether the filter has covered the position all along. If not, a fresher one would have saved nothing. */
    private boolean wellGuided = true;

    private int reported;

    MuleSearch(Keys keys, Guide guide, int misledQuestions, Subject subject, Consumer<Optional<Evidence>> done) {
        this.keys = keys;
        this.guide = guide;
        this.misledQuestions = misledQuestions;
        this.subject = subject;
        this.done = done;
        this.links = new Links(keys, guide, moves, subject.position(), this::visit);
    }

    void start(Reads reads) {
        begin();
        moves.run(reads);
    }

    private void begin() {
        floor = guide.floor();
        var path = Path.from(subject.transfer().payee());
        probe(path, null, Probe.first(path.end(), path.goal(), subject.position()), true);
    }

    /** A crowd that is no longer near a mule is dear to refute one by one. A filter without it does that at once. */
    private void afterRound() {
        wellGuided &= guide.coverage(Goal.NEAR) == Guide.Coverage.WHOLE;
        if (moves.questions() > misledQuestions && guide.highestFloor() > floor) {
            floor = Long.MAX_VALUE;
            moves.clear();
            tried.clear();
            links.forgetTried();
            beginOnBestFilter();
        } else if (moves.questions() > misledQuestions && floor != Long.MAX_VALUE) {
            reportWaste();
        }
    }

    private void beginOnBestFilter() {
        if (guide.floor() == guide.highestFloor()) {
            begin();
        } else {
            moves.ask(keys.shard(subject.transfer().id()), new Ask.Pause(), _ -> beginOnBestFilter());
        }
    }

    private void reportWaste() {
        guide.onMisled(moves.questions() - reported);
        reported = moves.questions();
    }

    private void finish(Optional<Path> found) {
        if (wellGuided && moves.questions() > (found.isPresent() ? FAIR_QUESTIONS : 1)) {
            reportWaste();
        }
        done.accept(found.map(Path::evidence));
    }

    /** Goes on from the end of a path. If its last step is a link, that holds only if the end has this customer. */
    private void visit(Path path, @Nullable Name customer) {
        boolean repeats = path.accounts().indexOf(path.end()) < path.accounts().size() - 1;
        if (repeats || !tried.add(new Visit(path.end(), path.goal(), customer))) {
            return;
        }
        var known = customer == null ? guide.complete(path) : Optional.<Path>empty();
        known.ifPresentOrElse(
                moves::finish,
                () -> probe(path, customer, Probe.first(path.end(), path.goal(), subject.position()), true));
    }

    private void probe(Path path, @Nullable Name customer, Probe probe, boolean first) {
        moves.ask(keys.shard(path.end()), probe, answer -> {
            if (customer != null && !customer.equals(answer.customer())) {
                return;
            }
            if (answer.mule()) {
                moves.finish(path);
            } else if (path.goal() != Goal.NOTHING) {
                goOn(path, probe, answer, first);
            }
        });
    }

    private void goOn(Path path, Probe probe, Probed answer, boolean first) {
        if (first && path.goal() == Goal.MULE) {
            guide.complete(path).ifPresent(moves::finish);
        }
        for (long ref : answer.leads().refs()) {
            moves.add(() -> follow(path, ref));
        }
        var customer = answer.customer();
        if (first && customer != null) {
            moves.add(() -> links.follow(path, customer));
        }
        if (answer.leads().beforeRef() != 0 && Ref.position(answer.leads().beforeRef()) > subject.forgottenThrough()) {
            probe(path, null, probe.after(answer.leads()), false);
        }
    }

    private void follow(Path path, long ref) {
        if (Ref.position(ref) <= subject.forgottenThrough() || !tried.add(new Lead(path.end(), ref))) {
            return;
        }
        if (Ref.position(ref) == subject.position()) {
            step(path, Leg.of(subject.transfer(), subject.position()));
        } else {
            moves.ask(Ref.idShard(ref), new Ask.TransferAt(Ref.position(ref), QUICK), leg -> step(path, leg));
        }
    }

    private void step(Path path, Leg leg) {
        var other = leg.otherThan(path.end());
        if (other != null) {
            visit(path.by(leg.id(), leg.position(), other), null);
        }
    }
}
