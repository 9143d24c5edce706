package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Legs;
import ringwatch.pipeline.check.grade.Period;
import ringwatch.pipeline.check.grade.Standing;
import ringwatch.store.Selection;

/**
 * Tells in one round whether what the ordinary search has found is strong itself, where a search for it would take a round for every
 * leg or two. If it is not, that shows nothing.
 */
final class Weighing {
    private final Keys keys;
    private final Subject subject;
    private final Agenda agenda;

    /** A path with the judged transfer last. */
    private final List<Leg> legs;

    private int busyAccounts;
    private boolean hasFailed;

    Weighing(Keys keys, Subject subject, Agenda agenda, List<Leg> found) {
        this.keys = keys;
        this.subject = subject;
        this.agenda = agenda;
        this.legs = Stream.concat(found.stream(), Stream.of(Leg.of(keys, subject.position(), subject.transfer())))
                .toList();
    }

    void asRing() {
        for (int i = 0; i < legs.size(); i++) {
            weighAccountBetween(legs.get(i), legs.get((i + 1) % legs.size()));
        }
        Strangers.ifPayerIsTrusted(keys, subject, agenda, () -> hasFailed = true);
        ifAllStand(witness -> {
            if (witness.isRing()) {
                agenda.finish(witness.asRing());
            }
        });
    }

    /** The ordinary search has traced it back as far as any leg leads. */
    void asChain() {
        var period = new Period(subject);
        for (int i = legs.size() - subject.policy().rules().flowMinLegs() + 1; i < legs.size(); i++) {
            var in = legs.get(i - 1);
            var out = legs.get(i);
            hasFailed |= !period.isRecent(in.timeMicros());
            if (hasFailed) {
                return;
            }
            agenda.ask(
                    keys.shard(out.payer()),
                    period.activity(out.payer(), out.amount()),
                    activity -> hasFailed |= period.unweighed(activity.edges()).isBusy(in.ref(), out.ref()));
        }
        ifAllStand(witness -> {
            if (witness.isPath()) {
                agenda.finish(witness.asFlow());
            }
        });
    }

    private void weighAccountBetween(Leg in, Leg out) {
        var rules = subject.policy().rules();
        int mostIfQuiet = QuietLegs.OWN_LEGS + rules.busyLimit();
        var between = new Activity(
                in.payee(),
                Activity.leastCountedAt(Math.min(in.amount(), out.amount())),
                Math.min(in.timeMicros(), out.timeMicros()),
                Math.max(in.timeMicros(), out.timeMicros()),
                Selection.Order.ANY,
                mostIfQuiet + 1,
                subject.forgottenThrough(),
                subject.position(),
                0);
        agenda.ask(keys.shard(in.payee()), between, activity -> {
            if (activity.edges().size() > mostIfQuiet) {
                hasFailed |= ++busyAccounts > 1 || between.maxTime() - between.minTime() > Rules.BUSY_SPAN_MICROS;
            }
        });
        if (rules.ringSkipsExempt()) {
            agenda.ask(
                    keys.shard(in.payee()),
                    ShardQuestions.ExemptAmong.only(in.payee(), subject.position()),
                    exempt -> hasFailed |= exempt.length > 0);
        }
    }

    /** Answers are used in the order of their questions, so all others are in by then. */
    private void ifAllStand(Consumer<Witness> then) {
        var others = legs.subList(0, legs.size() - 1).stream().map(Leg::ref).toList();
        new Legs(agenda, keys, subject).readAll(others, read -> {
            if (!hasFailed && read.stream().noneMatch(Standing::isUndone)) {
                var transfers = Stream.concat(read.stream().map(Standing::transfer), Stream.of(subject.transfer()));
                then.accept(new Witness(transfers.toList(), subject.position()));
            }
        });
    }
}
