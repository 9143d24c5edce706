package ringwatch.pipeline.check.pass;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Exemptions;
import ringwatch.pipeline.check.grade.Standing;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Facts;
import ringwatch.store.Ref;
import ringwatch.store.reference.ReferenceData;

/** Tells whether a transfer passes on money that its payer has just received. */
public final class PassCheck implements Check {
    private final Keys keys;
    private final Edges edges;
    private final Facts facts;
    private final Turns.Giver turns;
    private final Exemptions exemptions;
    private final Undoings undoings = new Undoings(HeapBudget.UNDOINGS.bound());

    /** The stores are this node's, for answering. */
    public PassCheck(Keys keys, Edges edges, Facts facts, Turns.Giver turns, Exemptions exemptions) {
        this.keys = keys;
        this.edges = edges;
        this.facts = facts;
        this.turns = turns;
        this.exemptions = exemptions;
    }

    @Override
    public void serve(Answers answers) {
        var reference = new ReferenceData(keys, facts);
        answers.serve(
                Screen.class,
                Screen.Result.class,
                (_, screen) -> screen.by(selection -> edges.select(selection, screen.through())));
        answers.serve(Receipts.class, Receipts.Found.class, (_, receipts) -> receipts.in(keys, edges, reference));
        Activity.serve(answers, edges);
        Standing.serve(answers, keys, facts);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        var screen = screenOf(subject, subject.position() - 1);
        if (screen == null) {
            done.accept(Optional.empty());
        } else {
            reads.ask(keys.shard(screen.payer()), screen, result -> goOn(subject, result, reads, done));
        }
    }

    @Override
    public @Nullable HeadStart headStart(Subject atBase, Reads reads) {
        var screen = screenOf(atBase, atBase.position());
        return screen == null ? null : new EarlyScreen(this, screen, keys.shard(screen.payer()), reads);
    }

    @Override
    public void onSaved(List<Saved> events) {
        undoings.onSaved(events);
    }

    void goOn(Subject subject, Screen.Result screened, Reads reads, Consumer<Optional<Evidence>> done) {
        if (screened.parts().isEmpty() || isRuledOut(subject, screened.parts())) {
            done.accept(Optional.empty());
        } else {
            var task = new Agenda.Task(
                    agenda -> new PassSearch(keys, subject, agenda, undoings, screened.parts()).begin(), () -> true);
            new Agenda(turns, subject, task).start(reads, done);
        }
    }

    /** Most parts pass the screen only in case some are undone or twins. If none is, their edges settle it, and no transfer need be read. */
    private boolean isRuledOut(Subject subject, List<Edge> parts) {
        var screen = Screen.of(keys, subject, subject.position() - 1);
        return !screen.mayHoldWithAll(parts)
                && !screen.mayHaveTwins(parts)
                && parts.stream().allMatch(part -> undoings.surelyStands(Ref.position(part.ref()), subject.position()));
    }

    /** Null if the finding cannot hold, whatever the payer's shard has. */
    private @Nullable Screen screenOf(Subject subject, long through) {
        var rules = subject.policy().rules();
        if (!rules.checks(Reason.PASS_THROUGH, subject.transfer().id())
                || rules.passMinMinor() == Rules.NO_AMOUNT
                || !subject.transfer().isLeg()) {
            return null;
        }
        var screen = Screen.of(keys, subject, through);
        return exemptions.isExempt(screen.payer(), through).orElse(false) ? null : screen;
    }
}
