package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Legs;
import ringwatch.pipeline.check.grade.Standing;

/**
 * Looks for a ring that is strong by one measure. Its first {@link QuietWalk} reads only edges, and nearly always finds nothing or a ring that stands. If the
 * ring has an undone leg, the next walk reads every leg's transfer. If it has an account that no ring may pass, the next keeps off that.
 * If the payer is trusted, the next looks out for {@link Strangers}.
 */
final class StrongRingSearch {
    private final Keys keys;
    private final QuietReader reader;
    private final Calm calm;
    private final Subject subject;
    private final NearestLegs nearest;
    private final Agenda agenda;
    private final long maxTrails;
    private final Scope scope;

    /** The keys of exempt accounts, and those that two names have turned out to share. */
    private final LongSet barred = new LongArraySet();

    private boolean hasMetUndone;
    private Strangers strangers = new Strangers.Everywhere();

    private StrongRingSearch(
            QuietReader reader, Calm calm, Subject subject, NearestLegs nearest, Agenda agenda, long maxTrails) {
        this.nearest = nearest;
        this.keys = reader.keys();
        this.reader = reader;
        this.calm = calm;
        this.subject = subject;
        this.agenda = agenda;
        this.maxTrails = maxTrails;
        this.scope = Scope.of(subject, subject.policy().rules().ringWindowMicros(), barred, keys::key);
    }

    /** Searches by every measure that applies, in the same rounds. */
    static void begin(QuietReader reader, Subject subject, NearestLegs nearest, Agenda agenda, long maxTrails) {
        var measures = Calm.allFor(subject);
        for (var calm : measures) {
            new StrongRingSearch(reader, calm, subject, nearest, agenda, maxTrails / measures.size()).walk();
        }
    }

    private void walk() {
        if (!barred.contains(scope.payer()) && !barred.contains(scope.payee())) {
            new QuietWalk(
                            reader,
                            calm,
                            subject,
                            scope,
                            nearest,
                            agenda,
                            maxTrails,
                            hasMetUndone,
                            strangers,
                            this::confirm)
                    .begin();
        }
    }

    /** Its first questions go in one round, and their answers come in order. */
    private void confirm(Join join) {
        int barredBefore = barred.size();
        var legs = join.legs();
        if (subject.policy().rules().ringSkipsExempt()) {
            barIfExempt(scope.payer());
            legs.forEach(leg -> barIfExempt(leg.payer()));
        }
        var walkedWith = strangers;
        if (strangers instanceof Strangers.Everywhere) {
            Strangers.ifPayerIsTrusted(
                    keys, subject, agenda, () -> strangers = new Strangers.Asked(keys, subject.position()));
        }
        new Legs(agenda, keys, subject).readAll(legs.stream().map(Leg::ref).toList(), others -> {
            var ring = new ArrayList<>(others);
            ring.add(new Standing(subject.transfer(), false, false));
            finishOrWalkAgain(ring, barredBefore, !strangers.equals(walkedWith));
        });
    }

    private void finishOrWalkAgain(List<Standing> ring, int barredBefore, boolean mayBeAllTrusted) {
        var witness = new Witness(ring.stream().map(Standing::transfer).toList(), subject.position());
        witness.gapsInRing().forEach(account -> barred.add(keys.key(account)));
        boolean isUndone = ring.stream().anyMatch(Standing::isUndone);
        hasMetUndone |= isUndone;
        if (isUndone || mayBeAllTrusted || barred.size() > barredBefore) {
            walk();
        } else {
            agenda.finish(witness.asRing());
        }
    }

    private void barIfExempt(long account) {
        agenda.ask(
                keys.shard(account),
                ShardQuestions.ExemptAmong.only(account, subject.position()),
                exempt -> LongStream.of(exempt).forEach(barred::add));
    }
}
