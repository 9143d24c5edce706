package ringwatch.sim;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.RecentLegs;

/** A real check, which throws on one transfer for as long as a bug is planted. {@code toil} and {@code answering} spend its time, and {@code ending} may put off its end. */
record BuggyCheck(
        Check real,
        Supplier<@Nullable Bug> planted,
        Runnable toil,
        Runnable answering,
        Consumer<Runnable> ending,
        Consumer<Seen> observer)
        implements Check {
    enum Place {
        AT_THE_START,
        AFTER_AN_ANSWER,
        IN_THE_SLOW_LANE,
        IN_ANSWERING
    }

    record Bug(Name transfer, Place place, Runnable thrower) {}

    @WireId(900)
    record Probe(boolean fails) implements Question<Boolean> {}

    @Override
    public void serve(Answers answers) {
        real.serve(new Answers() {
            @Override
            public <A, Q extends Question<A>> void serve(Class<Q> kind, Class<A> answerKind, Handler<Q, A> handler) {
                answers.serve(kind, answerKind, (shard, question) -> {
                    answering.run();
                    return handler.answer(shard, question);
                });
            }
        });
        answers.serve(Probe.class, Boolean.class, (_, probe) -> {
            var bug = planted.get();
            if (probe.fails && bug != null) {
                bug.thrower.run();
            }
            return true;
        });
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> then) {
        judge(subject, reads, _ -> {}, then);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Reason> onWeak, Consumer<Optional<Evidence>> then) {
        toil.run();
        judgeBy(subject, reads, then, done -> real.judge(subject, reads, observed(subject, onWeak), done));
    }

    @Override
    public @Nullable HeadStart headStart(Subject atBase, Reads asOfBase) {
        var start = real.headStart(atBase, asOfBase);
        if (start == null) {
            return null;
        }
        toil.run();
        return new HeadStart() {
            @Override
            public void onSaved(long position, RecentLegs recent, Reads reads) {
                start.onSaved(position, recent, reads);
            }

            @Override
            public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> then) {
                judge(subject, reads, _ -> {}, then);
            }

            @Override
            public void judge(
                    Subject subject, Reads reads, Consumer<Reason> onWeak, Consumer<Optional<Evidence>> then) {
                judgeBy(subject, reads, then, done -> start.judge(subject, reads, observed(subject, onWeak), done));
            }
        };
    }

    /** Its searches have ended when it has a result, or lacks only a weak finding's evidence. */
    private <T> Consumer<T> observed(Subject subject, Consumer<T> then) {
        var seen = then.andThen(_ -> observer.accept(
                new Seen.CheckEnded(subject.position(), real.getClass().getSimpleName())));
        return result -> ending.accept(() -> seen.accept(result));
    }

    private void judgeBy(
            Subject subject,
            Reads reads,
            Consumer<Optional<Evidence>> then,
            Consumer<Consumer<Optional<Evidence>>> work) {
        var done = observed(subject, then);
        var bug = planted.get();
        if (bug == null || !bug.transfer.equals(subject.transfer().id())) {
            work.accept(done);
            return;
        }
        switch (bug.place) {
            case AT_THE_START -> bug.thrower.run();
            case AFTER_AN_ANSWER -> reads.ask(0, new Probe(false), _ -> bug.thrower.run());
            case IN_THE_SLOW_LANE -> reads.slowly(_ -> bug.thrower.run());
            case IN_ANSWERING -> reads.ask(0, new Probe(true), _ -> work.accept(done));
        }
    }

    @Override
    public void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        real.onAnnounced(through, events, background);
    }

    @Override
    public void onSaved(List<Saved> events) {
        real.onSaved(events);
    }

    @Override
    public void onNotice(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        real.onNotice(through, events, background);
    }

    @Override
    public void onForgot(Cutoff cutoff, Consumer<Consumer<Reads>> background) {
        real.onForgot(cutoff, background);
    }

    @Override
    public boolean isWarm() {
        return real.isWarm();
    }
}
