package ringwatch.tools.bench;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.tools.audit.Excerpt;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Records;
import ringwatch.tools.audit.Sample;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * Checks that no approval of a sample lacks a {@code pass_through}. A further part can take that finding away, so unlike
 * {@link Approvals} it needs all of a payer's parts. One pass over the generated transfers gives those that there may be. The cluster is
 * asked only whether those of other runs and clients are saved, and where.
 */
final class PassedOn {
    /** The finding is rare, and an approval costs little here. */
    static final int FOR_EACH_SEARCH = 25;

    /** Twice what the check looks at, since some may be unsaved. */
    private static final int MOST_CANDIDATES = 128;

    private static final int PARTS_OF_THE_AMOUNT = 50;

    /** An approval, and the indexes of the transfers that may be its parts. Any thread may add to them. */
    private static final class Subject {
        final int turn;
        final Leg leg;
        final LongArrayList history = new LongArrayList();
        final LongArrayList live = new LongArrayList();
        volatile boolean isGivenUp;

        Subject(int turn, Leg leg) {
            this.turn = turn;
            this.leg = leg;
        }

        synchronized void add(LongArrayList indexes, long index) {
            indexes.add(index);
            if (history.size() + live.size() > MOST_CANDIDATES) {
                isGivenUp = true;
            }
        }
    }

    private final Answers answers;
    private final Meridian meridian;
    private final Rules rules;
    private final List<Subject> subjects;
    private final Long2ObjectOpenHashMap<List<Subject>> byPayer = new Long2ObjectOpenHashMap<>();

    PassedOn(Answers answers, Rules rules, int sampleSize) {
        this.answers = answers;
        this.meridian = answers.meridian;
        this.rules = rules;
        var sample = new Sample<Integer>(sampleSize);
        answers.decided().filter(turn -> answers.reasons(turn) == 0).forEach(sample::offer);
        var exempt = new LongOpenHashSet(meridian.exemptAccounts().toArray());
        subjects = sample.items().stream()
                .map(turn -> new Subject(turn, meridian.liveLeg(answers.schedule.liveIndex(turn))))
                .filter(subject -> rules.passMinMinor() > 0 && !exempt.contains(subject.leg.payer()))
                .toList();
        subjects.forEach(subject -> byPayer.computeIfAbsent(subject.leg.payer(), _ -> new ArrayList<>())
                .add(subject));
    }

    /** Returns how many were judged. {@code saved} looks up a live transfer by its index. */
    int check(LongFunction<Optional<Saved>> saved, Faults wrong) {
        if (subjects.isEmpty()) {
            return 0;
        }
        gather();
        var judged = subjects.stream().filter(subject -> !subject.isGivenUp).toList();
        Records.checkEach(
                judged,
                subject -> wrong.unless(
                        !excerpt(subject, saved).passesThrough(answers.position(subject.turn)),
                        () -> answers.describe(subject.turn) + " was approved despite [pass_through]"));
        return judged.size();
    }

    private void gather() {
        LongStream.range(0, meridian.size(Part.HISTORY))
                .parallel()
                .forEach(index -> offer(meridian.historyLeg(index), subject -> subject.add(subject.history, index)));
        LongStream.range(0, answers.schedule.endBlock() * Meridian.BLOCK)
                .parallel()
                .filter(index -> meridian.firstSending(index) == index)
                .forEach(this::offerLive);
    }

    private void offerLive(long index) {
        var legs = answers.possibleLegs(index);
        if (legs.size() == 1) {
            offer(legs.getFirst(), subject -> subject.add(subject.live, index));
        } else {
            // Which bank sent it, and so its id in the cluster, is not known.
            legs.forEach(leg -> offer(leg, subject -> subject.isGivenUp = true));
        }
    }

    private void offer(Leg leg, Consumer<Subject> onPart) {
        if (leg.payer() != leg.payee()) {
            offerAt(leg.payer(), leg, onPart);
            offerAt(leg.payee(), leg, onPart);
        }
    }

    private void offerAt(long account, Leg leg, Consumer<Subject> onPart) {
        for (var subject : byPayer.getOrDefault(account, List.of())) {
            long before = subject.leg.timeMicros() - leg.timeMicros();
            if (!subject.isGivenUp
                    && before >= 0
                    && before <= rules.passWindowMicros()
                    && leg.amountMinor() >= subject.leg.amountMinor() / PARTS_OF_THE_AMOUNT) {
                onPart.accept(subject);
            }
        }
    }

    private Excerpt excerpt(Subject subject, LongFunction<Optional<Saved>> saved) {
        var history = subject.history
                .longStream()
                .mapToObj(index -> meridian.event(Part.HISTORY, index))
                .toList();
        var live = new ArrayList<>(List.of(answers.saved(subject.turn)));
        for (long index : subject.live) {
            int turn = answers.schedule.turn(index);
            (answers.isDecided(turn) ? Optional.of(answers.saved(turn)) : saved.apply(index)).ifPresent(live::add);
        }
        return new Excerpt(rules, history, live);
    }
}
