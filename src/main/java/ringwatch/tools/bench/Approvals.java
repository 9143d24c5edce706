package ringwatch.tools.bench;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.tools.audit.Excerpt;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Sample;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Part;

/**
 * Checks a sample of a run's approvals without asking the cluster, and at any scale in little memory. A few passes over
 * the generated history and this run's transfers gather what lies around each one, and the oracle judges it on that.
 *
 * <p>It knows nothing of other runs and clients. More transfers can only add reasons, so a fault that it finds is real.
 */
final class Approvals {
    /**
     * How many approvals were checked.
     *
     * @param exhaustive those for which every leg that could matter was gathered
     */
    record Checked(int sampled, int exhaustive) {
        static final Checked NONE = new Checked(0, 0);
    }

    /** A serial is an index of history or, counting down from -1, a turn of this run. */
    interface LegVisitor {
        void visit(long serial, Leg leg);
    }

    private record Subject(int turn, Leg leg, Walk forward, Walk backward) {
        List<Walk> walks() {
            return List.of(forward, backward);
        }
    }

    /** Of a walk that was stopped, only the nearest legs go to the oracle. */
    private static final int LEGS_OF_A_WIDE_WALK = 500;

    private final Answers answers;
    private final List<Subject> subjects;

    Approvals(Answers answers, int sampleSize) {
        this.answers = answers;
        var sample = new Sample<Integer>(sampleSize);
        answers.decided().filter(turn -> answers.reasons(turn) == 0).forEach(sample::offer);
        subjects = sample.items().stream().map(this::subject).toList();
    }

    Checked check(Rules rules, Faults wrong) {
        if (subjects.isEmpty()) {
            return new Checked(0, 0);
        }
        var mules = new MuleSurroundings(
                answers.meridian,
                subjects.stream().map(subject -> subject.leg.payee()).toList());
        forEveryLeg(mules::offer);
        for (int step = 1; step < Rules.MAX_LEGS; step++) {
            stepAllWalks();
        }
        var serials = new LongOpenHashSet(mules.serials());
        subjects.forEach(subject -> gather(subject, serials));
        var excerpt = excerpt(rules, mules, serials);
        subjects.parallelStream().forEach(subject -> {
            var reasons = excerpt.reasons(answers.position(subject.turn));
            wrong.unless(reasons.isEmpty(), () -> answers.describe(subject.turn) + " was approved despite " + reasons);
        });
        return new Checked(subjects.size(), (int) subjects.stream()
                .filter(subject -> !subject.walks().stream().allMatch(Walk::isTooWide))
                .count());
    }

    private Subject subject(int turn) {
        var leg = answers.meridian.liveLeg(answers.schedule.liveIndex(turn));
        return new Subject(turn, leg, new Walk(leg, true), new Walk(leg, false));
    }

    private void stepAllWalks() {
        var byPayer = new Long2ObjectOpenHashMap<List<Walk.Opening>>();
        var byPayee = new Long2ObjectOpenHashMap<List<Walk.Opening>>();
        for (var subject : subjects) {
            for (var walk : subject.walks()) {
                walk.takeOpenings()
                        .forEach(opening -> (walk.forward ? byPayer : byPayee)
                                .computeIfAbsent(opening.account(), _ -> new ArrayList<>())
                                .add(opening));
            }
        }
        if (!byPayer.isEmpty() || !byPayee.isEmpty()) {
            forEveryLeg((serial, leg) -> {
                byPayer.getOrDefault(leg.payer(), List.of()).forEach(opening -> opening.offer(serial, leg));
                byPayee.getOrDefault(leg.payee(), List.of()).forEach(opening -> opening.offer(serial, leg));
            });
        }
    }

    /** Either walk, if it was not stopped, holds every ring. The backward one's first legs also hold any chain. */
    private static void gather(Subject subject, LongSet serials) {
        var smallest = subject.walks().stream()
                .min(Comparator.comparingInt(walk -> walk.serials().length))
                .orElseThrow();
        serials.add(-1L - subject.turn);
        for (var walk : subject.walks()) {
            Arrays.stream(walk.serials())
                    .limit(walk.equals(smallest) && !walk.isTooWide() ? Long.MAX_VALUE : LEGS_OF_A_WIDE_WALK)
                    .forEach(serials::add);
        }
    }

    private Excerpt excerpt(Rules rules, MuleSurroundings mules, LongSet serials) {
        var history = serials.longStream()
                .filter(serial -> serial >= 0)
                .mapToObj(serial -> answers.meridian.event(Part.HISTORY, serial))
                .toList();
        var live = serials.longStream()
                .filter(serial -> serial < 0)
                .mapToObj(serial -> answers.saved((int) (-1 - serial)))
                .toList();
        var accounts = Stream.concat(history.stream(), live.stream().map(Saved::event))
                .map(event -> ((Event.Payment) event).transfer())
                .flatMap(transfer -> Stream.of(transfer.payer(), transfer.payee()))
                .collect(Collectors.toSet());
        var background = new ArrayList<>(mules.referenceData(accounts));
        background.addAll(history);
        return new Excerpt(rules, background, live);
    }

    private void forEveryLeg(LegVisitor visitor) {
        var meridian = answers.meridian;
        LongStream.range(0, meridian.size(Part.HISTORY))
                .parallel()
                .forEach(index -> visitor.visit(index, meridian.historyLeg(index)));
        answers.decided()
                .parallel()
                .forEach(turn -> visitor.visit(-1L - turn, meridian.liveLeg(answers.schedule.liveIndex(turn))));
    }
}
